package writer

// CancelRequest cancels the operation that awaits the reply to requestID, if there is one.
func (w *Writer) CancelRequest(requestID uint64, cause error) {
	if r := w.requests[requestID]; r != nil {
		w.Cancel(r.task.operation, cause)
	}
}
