package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestRequestWithANewTokenIsNotAnonymousBeforeTheReload(t *testing.T) {
	config := transporttest.NewCluster(t, 3, 3).Config
	tokens, err := credentials.LoadAPITokens(config)
	require.NoError(t, err)
	for _, step := range []credentials.Step{credentials.StepBegin, credentials.StepSwitch} {
		_, err = credentials.RotateAPIToken(config, step)
		require.NoError(t, err)
	}
	newToken, err := credentials.LoadAPIToken(config)
	require.NoError(t, err)
	require.True(t, (&admissionHandler{options: Options{APITokens: tokens}}).isAuthenticated("Bearer "+newToken))
}
