package writerhost

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	timeQueryTimeout  = time.Second
	timeQueryInterval = time.Minute
)

// timeQuery is one measurement of the cluster time.
type timeQuery struct {
	operation writer.TimeQuery
	startedAt time.Duration
	done      chan struct{}
	// hasEstimate means that an earlier query succeeded.
	hasEstimate bool
}

// refreshTime starts a query if the last one failed or is old. It returns the channel to wait on
// for a first estimate, or nil.
func (h *Host) refreshTime() <-chan struct{} {
	h.timeMutex.Lock()
	defer h.timeMutex.Unlock()
	now, hasEstimate := h.getElapsed(), false
	if last := h.timeQuery; last != nil {
		select {
		case <-last.done:
		default:
			return last.getFirstEstimate()
		}
		if last.operation.Err == nil && now-last.startedAt < timeQueryInterval || now-last.startedAt < timeQueryTimeout {
			return nil
		}
		hasEstimate = last.hasEstimate || last.operation.Err == nil
	}
	query := &timeQuery{startedAt: now, done: make(chan struct{}), hasEstimate: hasEstimate}
	h.timeQuery = query
	h.chooseStripe().startOperation(&query.operation, writer.Call{Deadline: now + timeQueryTimeout, Done: func() { close(query.done) }})
	return query.getFirstEstimate()
}

func (q *timeQuery) getFirstEstimate() <-chan struct{} {
	if q.hasEstimate {
		return nil
	}
	return q.done
}

// NewID is writer.Writer.NewID. The caller keeps the ID, so a wrong local clock cannot be corrected
// afterwards: NewID first waits, for at most timeQueryTimeout, until the cluster time is known.
func (h *Host) NewID(ctx context.Context, homeKeys []string) (record.ID, error) {
	if h.isClosed.Load() {
		return record.ID{}, ErrClosed
	}
	if done := h.refreshTime(); done != nil {
		select {
		case <-done:
		case <-ctx.Done():
			return record.ID{}, ctx.Err()
		}
	}
	s := h.chooseStripe()
	s.mutex.Lock()
	defer s.unlockWriter()
	return s.writer.NewID(homeKeys...), nil
}
