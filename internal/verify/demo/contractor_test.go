package demo

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/jubileetest"
)

func TestFinalStateRejectsEachDeviation(t *testing.T) {
	for expected, write := range map[string]jubilee.Write{
		"Carl is denied":      jubilee.SetField(accessListKey, contractor, nil),
		"Carl's board count":  jubilee.SetField(contractorBoardsKey, boardName, nil),
		"the removal applied": jubilee.AddCounter(accessListKey, removalCounter, 1),
		"the card":            jubilee.PutValue(cardKey, []byte(publicText)),
	} {
		t.Run(expected, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cluster, err := jubileetest.StartCluster(jubileetest.Options{})
			require.NoError(t, err)
			defer cluster.Close()
			board := newContractorCase([2]*jubilee.Client{cluster.Client, cluster.Client}, t.Logf)
			require.NoError(t, board.playCase(ctx))

			_, err = board.manager.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{write}})
			require.NoError(t, err)
			err = board.verifyFinalState(ctx)
			require.ErrorIs(t, err, bench.ErrViolation)
			require.ErrorContains(t, err, expected)
		})
	}
}
