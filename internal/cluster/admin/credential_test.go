package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestRefusalOfACredentialNamesTheOutsideStore(t *testing.T) {
	client := &Client{cluster: &topology.Config{Store: &topology.Store{}}}
	err := client.AddCredential(t.Context(), &topologypb.Credential{Name: "search"})
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "outside store has no service credentials")
}
