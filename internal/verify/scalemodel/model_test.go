package main

import (
	"runtime"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func runSmallModel(t *testing.T, arguments string) *result {
	t.Helper()
	var settings options
	common := "--rate 1500 --shards 60 --clients 20 --keys 50000 --warm-up 400ms --cool-down 100ms "
	_, err := kong.Must(&settings, defaultVariables).Parse(strings.Fields(common + arguments))
	require.NoError(t, err)
	measured, err := runModel(settings)
	require.NoError(t, err)
	require.Zero(t, measured.FailedCalls)
	return measured
}

func TestResultIsIndependentOfThreadCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	sequential := runSmallModel(t, "")
	runtime.GOMAXPROCS(4)
	require.Equal(t, sequential, runSmallModel(t, ""))
}

func TestReadLatencyFollowsSlowdown(t *testing.T) {
	normalMs := runSmallModel(t, "").LatenciesMs["read"].P50
	require.InEpsilon(t, 2*normalMs, runSmallModel(t, "--slowdown 2").LatenciesMs["read"].P50, 0.25)
}

func TestTicketsLetSmallClientsReadInOneRound(t *testing.T) {
	require.Greater(t, runSmallModel(t, "--shards 30 --clients 200").ReadRoundPercents[0], 95.0)
	require.Less(t, runSmallModel(t, "--shards 30 --clients 200 --outage 1h").ReadRoundPercents[0], 60.0)
}

// At this rate, the estimates of round 1 need the long warm-up.
func TestRequiredOrdersContinueOnSlowAndStallingNodes(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const common = "--rate 1000 --shards 200 --hot-key-factor 9.5 --demand-per-ticket 0 --cycle 4ms --hop 12ms --warm-up 4s --duration 1s "
	normalCount := runSmallModel(t, common).PathCounts["N7 order required"]
	require.Greater(t, normalCount, 100.0)
	for _, fault := range []string{"--sequencer-queueing 100ms", "--stall 100ms"} {
		measured := runSmallModel(t, common+fault)
		require.Greater(t, measured.PathCounts["N7 order required"], 0.7*normalCount, fault)
		require.Zero(t, measured.PausesPerCommit, fault)
	}
}
