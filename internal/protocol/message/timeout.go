package message

import (
	"math"
	"time"
)

// CanExpire reports whether request is useless once its caller has stopped waiting. The others finish a transaction or unblock one.
func CanExpire(request *Message) bool {
	switch request.Body.(type) {
	case *Message_Read, *Message_Prepare, *Message_Begin:
		return true
	}
	return false
}

// GetTimeout returns the time after which m may be dropped, or 0 if there is no limit.
func (m *Message) GetTimeout() time.Duration {
	if m.TimeoutMs == 0 || !CanExpire(m) {
		return 0
	}
	return time.Duration(m.TimeoutMs) * time.Millisecond
}

// EncodeTimeout returns the TimeoutMs for a positive timeout. It rounds up, so that no request expires before its call.
func EncodeTimeout(timeout time.Duration) uint32 {
	if timeout > math.MaxUint32*time.Millisecond {
		return 0
	}
	return uint32((timeout + time.Millisecond - 1) / time.Millisecond)
}

// CopyWithTimeout returns a copy of m that shares its body. m itself is immutable once it has been sent.
func (m *Message) CopyWithTimeout(timeout time.Duration) *Message {
	copied := m.CopyHeader()
	copied.TimeoutMs = EncodeTimeout(timeout)
	return copied
}

// CopyHeader returns a shallow copy of m.
func (m *Message) CopyHeader() *Message { return copyValue(m) }

// copyValue may copy a Message, whose mutex exists only for go vet.
func copyValue[T any](value *T) *T { return new(*value) }
