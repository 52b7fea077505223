package jubilee_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

const closureWorkTime = 500 * time.Millisecond

// repeatCall runs call every 50 ms until the test ends.
func repeatCall(t *testing.T, call func(context.Context) error) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			assert.NoError(t, call(context.WithoutCancel(t.Context())))
		}
	})
}

// startListWriter returns the session that keeps incrementing "list".
func startListWriter(t *testing.T, client *jubilee.Client) *jubilee.Session {
	session := client.NewSession()
	repeatCall(t, func(ctx context.Context) error {
		_, err := session.Commit(ctx, newIncrement(uuid.Nil, "list"))
		return err
	})
	return session
}

// readListTwice runs work between two reads of a closure. The second must have at least the version that work returns.
func readListTwice(t *testing.T, session *jubilee.Session, work func(context.Context) jubilee.Version) (runCount int) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*closureWorkTime)
	defer cancel()
	_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		runCount++
		if _, err := snapshot.GetItem(ctx, "list"); err != nil {
			return err
		}
		time.Sleep(closureWorkTime)
		minVersion := work(ctx)
		list, err := snapshot.GetItem(ctx, "list")
		if err == nil {
			assert.GreaterOrEqual(t, list.Version, minVersion)
		}
		return err
	})
	assert.NoError(t, err)
	return runCount
}

func readVersion(ctx context.Context, session *jubilee.Session, key string) (jubilee.Version, error) {
	result, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	if err != nil {
		return 0, err
	}
	return result.Items[0].Version, nil
}

func TestClosureEndsWhileItsSessionPollsABusyKey(t *testing.T) {
	t.Parallel()
	for name, pollList := range map[string]func(ctx context.Context, session, other *jubilee.Session) (jubilee.Version, error){
		"read": func(ctx context.Context, session, _ *jubilee.Session) (jubilee.Version, error) {
			return readVersion(ctx, session, "list")
		},
		"commit": func(ctx context.Context, session, _ *jubilee.Session) (jubilee.Version, error) {
			result, err := session.Commit(ctx, newIncrement(uuid.Nil, "list"))
			return result.Version, err
		},
		"merge": func(_ context.Context, session, other *jubilee.Session) (jubilee.Version, error) {
			return 0, session.MergeToken(other.GetToken())
		},
		"closure": func(ctx context.Context, session, _ *jubilee.Session) (jubilee.Version, error) {
			var list jubilee.Item
			_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) (err error) {
				list, err = snapshot.GetItem(ctx, "list")
				return err
			})
			return list.Version, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := startCluster(t).Client
				session, other := client.NewSession(), startListWriter(t, client)
				var polledVersion atomic.Uint64
				repeatCall(t, func(ctx context.Context) error {
					startedAt := time.Now()
					version, err := pollList(ctx, session, other)
					polledVersion.Store(uint64(version))
					assert.Less(t, time.Since(startedAt), closureWorkTime*3/2, "a call waits for at most one run")
					return err
				})
				repeatCall(t, func(ctx context.Context) error {
					startedAt := time.Now()
					_, err := session.Commit(ctx, newIncrement(uuid.Nil, "unrelated"))
					assert.Less(t, time.Since(startedAt), closureWorkTime/4, "a call on other keys does not wait")
					return err
				})
				var closures sync.WaitGroup
				for range 5 {
					closures.Go(func() {
						assert.Equal(t, 2, readListTwice(t, session, func(context.Context) jubilee.Version { return jubilee.Version(polledVersion.Load()) }))
					})
					time.Sleep(closureWorkTime / 8)
				}
				closures.Wait()
			})
		})
	}
}

func TestDelayedCallReturnsBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).Client
		startListWriter(t, client)
		session, callCount := client.NewSession(), 0
		require.Equal(t, 4, readListTwice(t, session, func(context.Context) jubilee.Version {
			if callCount++; callCount > 3 {
				return 0
			}
			timeout := []time.Duration{time.Hour, closureWorkTime / 5}[callCount%2] // The lease ends the longer wait.
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			version, err := readVersion(ctx, session, "list")
			require.NoError(t, err)
			require.NoError(t, ctx.Err())
			return version
		}))
	})
}

func TestNestedCallRestartsOnlyARunThatIsOlderThanItsResult(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).Client
		startListWriter(t, client)
		session := client.NewSession()
		commitWrites(t, session, jubilee.PutValue("constant", nil))
		repeatCall(t, func(ctx context.Context) error {
			_, err := session.Commit(ctx, newIncrement(uuid.Nil, "card"))
			return err
		})
		countRuns := func(nestedSession *jubilee.Session, key string) int {
			var once sync.Once
			return readListTwice(t, session, func(ctx context.Context) jubilee.Version {
				once.Do(func() {
					_, err := readVersion(ctx, nestedSession, key)
					require.NoError(t, err)
				})
				return 0
			})
		}
		assert.Equal(t, 2, countRuns(session, "card"), "only the run that made the call restarts")
		assert.Equal(t, 1, countRuns(client.NewSession(), "card"), "another session")
		assert.Equal(t, 1, countRuns(session, "constant"), "an older write")
	})
}

// runClosureBesidePolls runs a closure that reads the busy list before and after workTime, while its session polls that with a short timeout.
func runClosureBesidePolls(t *testing.T, workTime, timeout time.Duration) error {
	client := startCluster(t).Client
	startListWriter(t, client)
	session := client.NewSession()
	repeatCall(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, closureWorkTime/5)
		defer cancel()
		_, err := readVersion(ctx, session, "list")
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		if _, err := snapshot.GetItem(ctx, "list"); err != nil {
			return err
		}
		time.Sleep(workTime)
		_, err := snapshot.GetItem(ctx, "list")
		return err
	})
	if err == nil {
		startedAt := time.Now()
		commitWrites(t, client.NewSession(), jubilee.AddCounter("list", "count", 1))
		assert.Less(t, time.Since(startedAt), 100*time.Millisecond, "the closure has released its lock")
	}
	return err
}

func TestClosureEndsWhileItsSessionPollsWithAShortTimeout(t *testing.T) {
	t.Parallel()
	for _, workTime := range []time.Duration{closureWorkTime, 2200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) { require.NoError(t, runClosureBesidePolls(t, workTime, 10*time.Second)) })
	}
}

func TestClosureLongerThanALeaseEndsWhileItsSessionPolls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		err := runClosureBesidePolls(t, 5*time.Second, time.Minute)
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		knownbug.ExpectFailure(t, "short-poll-starves-closure", func(t require.TestingT) { require.NoError(t, err) })
	})
}
