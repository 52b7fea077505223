package version

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var testFeature = Feature{Name: "the test feature", Version: Current}

func TestGatePermitsFeatureFromItsVersionOn(t *testing.T) {
	var gate Gate
	require.False(t, gate.PermitsFeature(testFeature))
	err := gate.CheckFeature(testFeature)
	require.ErrorIs(t, err, ErrNotFinalized)
	require.ErrorContains(t, err, "the test feature requires cluster version 5, but the cluster has version 4")
	require.ErrorContains(t, err, "jubilee upgrade finalize")

	gate.RaiseVersion(Current)
	gate.RaiseVersion(Previous)
	require.True(t, gate.PermitsFeature(testFeature))
	require.NoError(t, gate.CheckFeature(testFeature))
}

func TestNilGatePermitsEveryFeature(t *testing.T) {
	require.True(t, (*Gate)(nil).PermitsFeature(testFeature))
}
