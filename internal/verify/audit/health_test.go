package main

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestAuditFailsOnAFalseHealthReport(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	i := startInjector(t, t.Output())
	i.cluster.binary = "true" // Every command succeeds.
	i.stopNodes(syscall.SIGKILL, i.cluster.storageNodes[1:2])
	require.NoError(t, i.err)
	requireFailure := func(expected string, compare func()) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		i.faultContext, i.err = ctx, nil
		compare()
		require.ErrorContains(t, i.err, expected)
	}
	requireFailure("commits fail without that node", func() { i.compareStoppabilityWithCommits(i.cluster.storageNodes[0]) })
	requireFailure("`status --check` has exit code 0", i.compareStatusWithCommits)
}
