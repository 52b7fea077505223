package peergroup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/peergroup"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func createCluster(t *testing.T) *topology.Config {
	path, err := credentials.InitializeCluster(t.TempDir(), topology.NewConfig(3, time.Minute, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, nil))
	require.NoError(t, err)
	config, err := topology.Load(path)
	require.NoError(t, err)
	return config
}

// openGroups returns one process of a group for each of configs.
func openGroups(t *testing.T, configs ...*topology.Config) (groups []*peergroup.Group) {
	var addresses []string
	for range configs {
		addresses = append(addresses, transporttest.ReserveAddress(t))
	}
	for index, config := range configs {
		group, err := peergroup.Open(config, peergroup.Options{Addresses: addresses, Index: index, ConnectTimeout: time.Minute})
		require.NoError(t, err)
		groups = append(groups, group)
	}
	return groups
}

func TestExchangeDeliversEachMessageAndFailsWhenAPeerEnds(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	config := createCluster(t)
	var processes errgroup.Group
	for index, group := range openGroups(t, config, config, config) {
		processes.Go(func() error {
			defer group.Close()
			for round := range 3 {
				var outgoing, expected [][]byte
				for peer := range group.GetCount() {
					outgoing, expected = append(outgoing, fmt.Append(nil, round, index, peer)), append(expected, fmt.Append(nil, round, peer, index))
				}
				actual, err := group.Exchange(t.Context(), outgoing)
				if err != nil {
					return err
				}
				assert.Equal(t, expected, actual)
			}
			if index > 0 {
				_, err := group.Exchange(t.Context(), make([][]byte, group.GetCount()))
				assert.ErrorContains(t, err, "call process")
			}
			return nil
		})
	}
	require.NoError(t, processes.Wait())
}

func TestProcessOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	groups := openGroups(t, createCluster(t), createCluster(t))
	defer groups[0].Close()
	defer groups[1].Close()
	_, err := groups[0].Exchange(t.Context(), make([][]byte, 2))
	require.ErrorContains(t, err, "unknown authority")
}
