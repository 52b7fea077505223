package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// restartClients replaces each library client once, at a random time in the period that begins at startTime.
// The new client has no connections and no cached state. Sessions follow it by their tokens.
func (r *runner) restartClients(ctx context.Context, startTime time.Time, period time.Duration) {
	var restarts sync.WaitGroup
	for _, library := range r.libraries {
		restarts.Go(func() {
			if wait.ForDuration(ctx, time.Until(startTime.Add(rand.N(period)))) == nil {
				r.restartClient(library)
			}
		})
	}
	if restarts.Wait(); ctx.Err() == nil {
		r.logf("restarted %d clients", len(r.libraries))
	}
}

// restartClient closes the previous client once its calls have reached their deadlines.
func (r *runner) restartClient(library *libraryDriver) {
	client, err := r.openClient()
	if err != nil {
		r.abort(err)
		return
	}
	previous := library.client.Swap(client)
	time.AfterFunc(r.options.Timeout+r.options.SlowWriterDelay, func() { _ = previous.Close() })
}

// followRestart returns c, or the caller that continues its session if its client has been replaced.
func (c *caller) followRestart() *caller {
	if current, isLibrary := c.session.(librarySession); isLibrary && current.client != current.driver.client.Load() {
		return c.handOff()
	}
	return c
}
