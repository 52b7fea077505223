package agent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestVersionIndexEqualsScan(t *testing.T) {
	requireIndexEqualsScan(t, 2)
	requireIndexEqualsScan(t, 9) // G9 applies while the key has fewer versions, but still has its index.
}

func requireIndexEqualsScan(t *testing.T, minIndexedVersions int) {
	// The short CommitWindow lets commits reduce undecided versions (G9).
	h := newHarness(func(c *Config) { c.MinIndexedVersions, c.CommitWindow = minIndexedVersions, 50*time.Microsecond })
	random := rand.New(rand.NewPCG(1, 1))
	drawName := func() string { return fmt.Sprint(random.IntN(12)) }
	var prepared []transaction
	for next := t1; next < 1000; next++ {
		operations := []any{setField(drawName()), setField(drawName())}
		if random.IntN(30) == 0 {
			operations[0] = &record.Operation{Kind: record.Operation_PUT}
		}
		next.sendPrepare(operations...).run(h)
		prepared = append(prepared, next)
		for len(prepared) > 4+random.IntN(8) {
			index := random.IntN(len(prepared))
			prepared[index].sendCommit().run(h)
			prepared = slices.Delete(prepared, index, index+1)
		}
		h.advanceTime(10 * time.Microsecond)
		k, footprint := h.agent.findKey(testKey), item.NewNamesFootprint([]string{drawName(), drawName()}[random.IntN(2):])
		expected := slices.DeleteFunc(slices.Clone(k.undecided), func(v *version) bool { return !v.Footprint.Overlaps(&footprint) })
		require.True(t, slices.Equal(expected, slices.Collect(k.iterateOverlapping(&footprint))), "transaction %d", next)
		require.Equal(t, slices.ContainsFunc(k.undecided, func(v *version) bool { return v.Footprint.IsWhole() }), k.hasWholeUndecided())
	}
}
