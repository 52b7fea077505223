package localcluster

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"

	"jubilee.example/jubilee/internal/topology"
	"jubilee.example/jubilee/internal/wait"
)

// Free ports are chosen below the ephemeral range. Within it, an outgoing connection could take the
// port of a killed node and prevent its restart.
const (
	minChosenPort = 10000
	maxChosenPort = 32767
	maxNodeCount  = 2000
)

// chooseAddresses returns count loopback addresses: consecutive from basePort, or free ones if it is 0.
func chooseAddresses(basePort, count int) (addresses []string, err error) {
	formatAddress := func(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
	if maxBasePort := math.MaxUint16 - count + 1; basePort < 0 || basePort > maxBasePort {
		return nil, fmt.Errorf("base port %d is outside the range 1 to %d for %d nodes", basePort, maxBasePort, count)
	}
	if basePort != 0 {
		for offset := range count {
			addresses = append(addresses, formatAddress(basePort+offset))
		}
		return addresses, nil
	}
	for _, offset := range rand.Perm(maxChosenPort - minChosenPort + 1) {
		address := formatAddress(minChosenPort + offset)
		if err = checkAddressFree(address); err == nil {
			if addresses = append(addresses, address); len(addresses) == count {
				return addresses, nil
			}
		}
	}
	return nil, fmt.Errorf("found %d of %d free ports from %d to %d: %w", len(addresses), count, minChosenPort, maxChosenPort, err)
}

func checkAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func waitUntilPortsFree(ctx context.Context, config *topology.Config) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	for _, node := range slices.Concat(config.Coordinators, config.StorageNodes) {
		address := node.GetListenAddress()
		if !topology.IsLoopback(address) {
			return fmt.Errorf("%w: listen address %s of a local cluster is not on loopback", ErrInvalidOptions, address)
		}
		if err := wait.ForSuccess(ctx, pollInterval, func() error { return checkAddressFree(address) }); err != nil {
			return fmt.Errorf("port is not available: %w", err)
		}
	}
	return nil
}
