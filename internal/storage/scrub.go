package storage

import (
	"time"

	"jubilee.example/jubilee/kv"
)

const (
	// The scrubber reads one page, of at most scrubPageEntries and 4 MiB, every scrubPageTicks.
	scrubPageEntries = 8192
	scrubPageTicks   = 5
	scrubInterval    = 24 * time.Hour
	// verificationTimeout bounds the verification of table files that precedes each start. It is part
	// of the 5 s within which a restarted replica votes again.
	verificationTimeout = 1500 * time.Millisecond
)

// scrubEngine reads all keys after each start and then periodically, which verifies their checksums.
// A follower otherwise reads little, and would find corruption only when its copy is needed.
func (inc *incarnation) scrubEngine() error {
	for {
		for _, hosted := range inc.node.shards {
			r := hosted.replica.Load()
			for scan := (kv.ScanRequest{Limit: scrubPageEntries}); r != nil && r == hosted.replica.Load(); {
				page, err := r.applier.store.Scan(scan)
				if err != nil {
					return err
				}
				if !page.HasMore {
					break
				}
				scan.Start = page.Entries[len(page.Entries)-1].Key + "\x00"
				if !inc.awaitDelay(scrubPageTicks * inc.config.TickInterval) {
					return nil
				}
			}
		}
		if !inc.awaitDelay(scrubInterval) {
			return nil
		}
	}
}

// awaitDelay returns false if the incarnation ends before delay has passed.
func (inc *incarnation) awaitDelay(delay time.Duration) bool {
	select {
	case <-inc.lifetime.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
