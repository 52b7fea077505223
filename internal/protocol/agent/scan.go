package agent

import (
	"time"

	"jubilee.example/jubilee/kv"
)

// scan visits a range of the store one page at a time (G8).
type scan struct {
	task
	scanner      *scanner
	request      kv.ScanRequest
	pageInterval time.Duration
	// visit handles one entry. It returns false to be called again when the scan is next woken.
	visit func(s *scan, entry kv.Entry) bool
	// finishPage, if set, runs after each page. It may change pageInterval.
	finishPage func(entries []kv.Entry)
	done       func()

	entries, unvisited []kv.Entry
	// hasPage reports that a page is in progress, and hasMore that another follows it.
	hasPage, hasMore bool
	// pins keeps the keys of the page in the cache, and deletionCount counts its CASes in flight.
	pins          map[string]*keyState
	deletionCount int
}

// scanner creates scans. A scan holds one page at a time, and releases its keys before it reads the next.
type scanner struct {
	*executionContext
	store     *storeQueue
	cache     *keyCache
	startLoad func(*keyState)
}

func (r *scanner) startScan(start, end string, pageInterval time.Duration, visit func(*scan, kv.Entry) bool, done func()) {
	s := r.newScan(start, end, visit, done)
	s.pageInterval = pageInterval
	s.readPage()
}

// newScan returns a scan that readPage starts.
func (r *scanner) newScan(start, end string, visit func(*scan, kv.Entry) bool, done func()) *scan {
	s := &scan{scanner: r, visit: visit, done: done}
	s.runner, s.request = s, kv.ScanRequest{Start: start, End: end, Limit: r.config.ScanPageSize}
	return s
}

func (s *scan) readPage() {
	s.scanner.store.scanPage(s.request, func(page kv.ScanResult) {
		s.unvisited, s.hasPage, s.hasMore = append([]kv.Entry(nil), page.Entries...), true, page.HasMore
		s.entries = page.Entries
		if page.HasMore {
			s.request.Start = page.Entries[len(page.Entries)-1].Key + "\x00"
		}
		s.scanner.wakeTask(&s.task)
	})
}

func (s *scan) makeProgress() {
	if !s.hasPage {
		return
	}
	remaining := s.unvisited[:0]
	for _, entry := range s.unvisited {
		if !s.visit(s, entry) {
			remaining = append(remaining, entry)
		}
	}
	s.unvisited = remaining
	if len(remaining) > 0 || s.deletionCount > 0 || s.scanner.err != nil {
		return
	}
	for _, k := range s.pins { // The order has no effect.
		k.pinCount--
	}
	if s.finishPage != nil {
		s.finishPage(s.entries)
	}
	s.hasPage, s.pins, s.entries = false, nil, nil
	//mutation:G8.pagination false
	if s.hasMore {
		s.scanner.scheduleAfter(s.pageInterval, s.readPage)
	} else if s.done != nil {
		s.done()
	}
}

// waitForKey returns the state of key if it is complete. Otherwise the scan is woken when it may be.
func (s *scan) waitForKey(key string) *keyState {
	k := s.pins[key]
	if k == nil {
		if s.pins == nil {
			s.pins = map[string]*keyState{}
		}
		k = s.scanner.cache.pinKey(key)
		s.pins[key] = k
	}
	if !k.isComplete() {
		k.addWaiter(&s.task)
		s.scanner.startLoad(k)
		return nil
	}
	return k
}

// deleteEntry deletes entry if it has not changed. The page ends only after the CAS.
func (s *scan) deleteEntry(entry kv.Entry, onMismatch func()) {
	s.deletionCount++
	s.scanner.store.writeRecord(entry.Key, entry.Version, nil, func(result kv.Result) {
		if result.Mismatch && onMismatch != nil {
			onMismatch()
		}
		s.deletionCount--
		s.scanner.wakeTask(&s.task)
	})
}
