package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In these seeds, a guard outlasts the status record of its commit.
func TestWriteAfterAnExpiredGuardFollowsItsCommit(t *testing.T) {
	for seed, profileName := range map[uint64]string{302458: "pages", 342191: "real-time", 793318: "pages", 814694: "delegation", 912282: "counters"} {
		report, err := Run(t.Context(), Options{FirstSeed: seed, SeedCount: 1, Profile: profileName})
		require.NoError(t, err)
		require.Empty(t, report.Violations, "seed %d", seed)
	}
}
