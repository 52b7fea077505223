package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func TestWorkloadsCommitAndDetectLostWrites(t *testing.T) {
	cluster := jubileetest.NewCluster(t, jubileetest.Options{Client: jubilee.Options{DefaultTimeout: time.Minute}})
	for name, definition := range definitions {
		t.Run(name, func(t *testing.T) {
			traffic := definition.newWorkload(newKeys(definition.keyCount))
			result, err := runWorkload(t.Context(), []*jubilee.Client{cluster.Client}, traffic, load{workerCount: 2}, 50*time.Millisecond)
			require.NoError(t, err)
			require.Empty(t, result.failureCounts)
			require.NotEmpty(t, result.commitLatencies)
			require.Error(t, traffic.checkItems(make([]jubilee.Item, definition.keyCount), countRange{2, 2}))
		})
	}
}
