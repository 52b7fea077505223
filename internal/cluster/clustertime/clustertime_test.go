package clustertime

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	startMs = 1_800_000_000_000
	hourMs  = 3_600_000
	yearMs  = 365 * 24 * hourMs
)

var clockErrorsMs = []int64{hourMs, -hourMs, yearMs, -yearMs}

// simulatedCluster has one true time, and an error of the system clock per node.
type simulatedCluster struct {
	elapsedMs  int64
	errorsMs   []int64
	estimators []*Estimator
}

func newSimulatedCluster(errorsMs ...int64) *simulatedCluster {
	c := &simulatedCluster{errorsMs: errorsMs}
	for index := range errorsMs {
		c.estimators = append(c.estimators, New(len(errorsMs), Clock{
			GetElapsedMs: func() int64 { return c.elapsedMs + int64(index)*12345 },
			GetSystemMs:  func() int64 { return startMs + c.elapsedMs + c.errorsMs[index] },
		}))
	}
	return c
}

func (c *simulatedCluster) sendEstimate(from, to int) {
	c.estimators[to].Observe(topology.NodeID(from+1), c.estimators[from].GetOwnEstimateMs())
}

// runSeconds lets every pair exchange estimates once a second, and checks after each message that
// no node has a cluster time with an error above maxErrorMs.
func (c *simulatedCluster) runSeconds(t *testing.T, count int, maxErrorMs float64) {
	for range count {
		c.elapsedMs += 1000
		for to, estimator := range c.estimators {
			for from := range c.estimators {
				if from != to {
					c.sendEstimate(from, to)
				}
				if actual := estimator.GetClusterTimeMs(); actual != 0 {
					require.InDelta(t, startMs+c.elapsedMs, actual, maxErrorMs)
				}
			}
			require.NotZero(t, estimator.GetClusterTimeMs())
		}
	}
}

func TestTimeIsUnknownWithoutRecentQuorum(t *testing.T) {
	for nodeCount, peerCount := range map[int]int{3: 1, 4: 2, 5: 2, 400: 2} {
		c := newSimulatedCluster(make([]int64, nodeCount)...)
		for peer := range peerCount {
			require.Zero(t, c.estimators[0].GetClusterTimeMs())
			c.sendEstimate(peer+1, 0)
		}
		require.EqualValues(t, startMs, c.estimators[0].GetClusterTimeMs())
		c.elapsedMs += sampleLifetimeMs + 1
		c.estimators[0].Update()
		require.Zero(t, c.estimators[0].GetClusterTimeMs())
	}
}

func TestOneWrongClockAtStartIsOutvoted(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6} {
		for _, errorMs := range clockErrorsMs {
			t.Run(fmt.Sprint(nodeCount, errorMs), func(t *testing.T) {
				errorsMs := make([]int64, nodeCount)
				errorsMs[0] = errorMs
				c := newSimulatedCluster(errorsMs...)
				c.runSeconds(t, 20, 0)
				c.errorsMs[0] = 0 // The peers confirm this step.
				c.runSeconds(t, 1, 0)
				require.Equal(t, startMs+c.elapsedMs, c.estimators[0].GetOwnEstimateMs())
			})
		}
	}
}

func TestStepOfEveryClockIsSlewed(t *testing.T) {
	const seconds = 600
	for _, errorMs := range clockErrorsMs {
		c := newSimulatedCluster(0, 0, 0)
		c.runSeconds(t, 2, 0)
		c.errorsMs = []int64{errorMs, errorMs, errorMs}
		c.runSeconds(t, seconds, seconds*1000/slewDivisor)
	}
}

func TestSmallCorrectionIsReached(t *testing.T) {
	c := newSimulatedCluster(2000, 2000, 2000)
	c.errorsMs = []int64{0, 0, 0}
	c.runSeconds(t, 2*slewDivisor+1, 2000)
	c.runSeconds(t, 1, 0)
}

func TestJumpOfTheMonotonicClockIsNeverReportedAsClusterTime(t *testing.T) {
	const systemMs = 1_800_000_000_000
	var elapsedMs int64
	estimator := New(3, Clock{GetElapsedMs: func() int64 { return elapsedMs }, GetSystemMs: func() int64 { return systemMs }})
	estimator.Observe(2, systemMs)
	elapsedMs += 25 * 3_600_000
	require.Zero(t, estimator.GetClusterTimeMs())
	estimator.Observe(2, systemMs)
	require.EqualValues(t, systemMs, estimator.GetClusterTimeMs())
}
