// Package timers checks the overlay of .ci/go-race. It is under testdata because a plain "go test -race" crashes on it.
package timers

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// A ticker that is overdue when it is read runs on the reader's thread, so 64 readers run timers of one bubble at once.
func TestDetectorSurvivesConcurrentTimersOfOneBubble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tickCount = 3000
		start := time.Now()
		var readers sync.WaitGroup
		for range 64 {
			readers.Go(func() {
				ticker := time.NewTicker(time.Second)
				defer ticker.Stop()
				for range tickCount {
					time.Sleep(2 * time.Second)
					<-ticker.C
				}
			})
		}
		readers.Wait()
		assert.Equal(t, 2*tickCount*time.Second, time.Since(start))
	})
}
