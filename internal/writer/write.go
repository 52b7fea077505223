package writer

// ValidateWrite checks write against the limits of one write, and returns the number of bytes that
// it adds to a request.
func ValidateWrite(write *Write) (byteCount int, err error) { return write.validate() }
