package writer

// prefetchMode selects what the first read after a restart fetches besides its own selections (R5).
type prefetchMode uint8

const (
	// prefetchItems fetches the selections of the previous run, but a whole item in place of several pages.
	prefetchItems prefetchMode = iota
	prefetchSelections
	prefetchNothing
)

// isPrefetched reports whether the run of a closure could omit candidate.
func isPrefetched(candidate lookup) bool {
	return !candidate.isRequested && !candidate.isBoundedCounter
}

// finishOversized ends a read that has exceeded a limit on size or memory with err. If it includes selections that the
// run has not requested, the closure restarts instead, and prefetches less from then on.
func (r *Read) finishOversized(err error) {
	for _, candidate := range r.snapshot.lookups {
		if t := r.transaction; isPrefetched(candidate) {
			if t.prefetchMode, err = prefetchNothing, ErrRestart; candidate.isPagedItem {
				t.prefetchMode = prefetchSelections
				break
			}
		}
	}
	r.finishOperation(err)
}

// abandonBlockedPrefetch restarts a closure that prefetches the whole item of blockedKey, since its pages may be readable (R1).
func (r *Read) abandonBlockedPrefetch(blockedKey string) {
	for _, candidate := range r.snapshot.lookups {
		if candidate.isPagedItem && !candidate.isRequested && candidate.selection.Key == blockedKey {
			r.transaction.prefetchMode = prefetchSelections
			r.finishOperation(ErrRestart)
			return
		}
	}
}
