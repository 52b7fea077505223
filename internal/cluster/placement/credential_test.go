package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestCredentialNeedsAFinalizedUpgrade(t *testing.T) {
	addition := &topologypb.Change{Body: &topologypb.Change_AddCredential{AddCredential: &topologypb.Credential{}}}
	require.ErrorContains(t, checkFeatures(&version.Gate{}, addition), "upgrade finalize")
}
