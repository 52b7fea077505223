package storage

import "time"

const (
	// Every scrubInterval, the scrubber verifies the files that nothing has verified for maxUnverifiedAge.
	scrubInterval    = time.Hour
	maxUnverifiedAge = 23 * time.Hour
	// verificationTimeout bounds the verification of table files that precedes each start. It is part
	// of the 5 s within which a restarted replica votes again.
	verificationTimeout = 1500 * time.Millisecond
)

// scrubEngine verifies the table files after each start and then periodically. A follower otherwise
// reads little, and would find corruption only when its copy is needed.
func (inc *incarnation) scrubEngine() error {
	for {
		if err := inc.engine.ScrubTables(inc.lifetime, maxUnverifiedAge); err != nil {
			return err
		}
		inc.hasUnverifiedFiles.Store(false)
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
