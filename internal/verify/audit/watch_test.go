package main

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/jubileetest"
)

// faultyWatchEndpoint passes the results of each watch through the filter that newFilter returns for it.
type faultyWatchEndpoint struct {
	libraryEndpoint
	newFilter func(observe func(reply)) func(reply)
}

func (e faultyWatchEndpoint) runWatch(ctx context.Context, body request, observe func(reply)) reply {
	return e.libraryEndpoint.runWatch(ctx, body, e.newFilter(observe))
}

// unconditionalWatchEndpoint ignores the conditions of a watch.
type unconditionalWatchEndpoint struct{ libraryEndpoint }

func (e unconditionalWatchEndpoint) runWatch(ctx context.Context, body request, observe func(reply)) reply {
	body.Conditions = nil
	return e.libraryEndpoint.runWatch(ctx, body, observe)
}

func keepFirstSnapshot(observe func(reply)) func(reply) {
	var once sync.Once
	return func(output reply) { once.Do(func() { observe(output) }) }
}

func repeatPreviousSnapshot(observe func(reply)) func(reply) {
	var previous *reply
	return func(output reply) {
		if observe(output); previous != nil {
			observe(*previous)
			observe(output)
		}
		previous = &output
	}
}

func TestWatchWorkloadDetectsPlantedFaults(t *testing.T) {
	for expectedKind, newEndpoint := range map[string]func(libraryEndpoint) endpoint{
		"":                func(e libraryEndpoint) endpoint { return e },
		"stale-watch":     func(e libraryEndpoint) endpoint { return faultyWatchEndpoint{e, keepFirstSnapshot} },
		"cycle":           func(e libraryEndpoint) endpoint { return faultyWatchEndpoint{e, repeatPreviousSnapshot} },
		"contractor-leak": func(e libraryEndpoint) endpoint { return unconditionalWatchEndpoint{e} },
	} {
		t.Run(expectedKind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, err := jubileetest.StartCluster(jubileetest.Options{})
				require.NoError(t, err)
				defer cluster.Close()
				library := libraryEndpoint{cluster.Client}
				load := &traffic{
					seed: 1, history: &history{lacksFinalReads: true}, setFamilies: newSetFamilies(),
					libraries: []libraryEndpoint{library}, endpoints: []endpoint{newEndpoint(library)},
				}
				trafficContext, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				var clients sync.WaitGroup
				for index := range 4 {
					clients.Go(func() { load.runWatchClient(t.Context(), trafficContext, index) })
				}
				clients.Wait()
				kinds := convertSlice(checkHistory(load.history, time.Hour), func(v violation) string { return v.Kind })
				if expectedKind == "" {
					require.Empty(t, kinds)
				} else {
					require.Contains(t, kinds, expectedKind)
				}
			})
		})
	}
}
