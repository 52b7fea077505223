package memory

import "sync"

// Account is the part of a Quota of an owner that may end with work in progress. It is safe for concurrent use.
type Account struct {
	*Quota
	mutex    sync.Mutex
	ownBytes int64
	isClosed bool
}

// AddBytes has no effect after Close.
func (a *Account) AddBytes(changeBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.ownBytes += changeBytes
		a.Quota.AddBytes(changeBytes)
	}
}

// Close returns all bytes of a to its Quota. It may be repeated.
func (a *Account) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.Quota.AddBytes(-a.ownBytes)
	a.ownBytes, a.isClosed = 0, true
}
