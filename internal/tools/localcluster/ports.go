package localcluster

import (
	"context"
	"fmt"
	"math"
	"slices"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
)

const maxNodeCount = 2000

// chooseAddresses returns count consecutive loopback addresses from basePort. If it is 0, it reserves free ones until Close.
func (c *Cluster) chooseAddresses(basePort, count int) (addresses []string, err error) {
	if maxBasePort := math.MaxUint16 - count + 1; basePort < 0 || basePort > maxBasePort {
		return nil, fmt.Errorf("base port %d is outside the range 1 to %d for %d nodes", basePort, maxBasePort, count)
	}
	if basePort == 0 {
		ctx, release := context.WithCancel(context.Background())
		c.portReleases = append(c.portReleases, release)
		if basePort, err = freeport.Reserve(ctx, count); err != nil {
			return nil, err
		}
	}
	for offset := range count {
		addresses = append(addresses, freeport.FormatAddress(basePort+offset))
	}
	return addresses, nil
}

func waitUntilPortsFree(ctx context.Context, config *topology.Config) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	for _, node := range slices.Concat(config.Coordinators, config.StorageNodes) {
		address := node.GetListenAddress()
		if !topology.IsLoopback(address) {
			return fmt.Errorf("%w: listen address %s of a local cluster is not on loopback", ErrInvalidOptions, address)
		}
		if err := wait.ForSuccess(ctx, pollInterval, func() error { return freeport.CheckAddress(address) }); err != nil {
			return fmt.Errorf("port is not available: %w", err)
		}
	}
	return nil
}
