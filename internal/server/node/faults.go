package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/network/transport"
)

// SetFaults implements admin.Node. Invalid faults change nothing.
func (n *Node) SetFaults(faults *adminpb.Faults) error {
	if !n.config.EnableFaultHooks {
		return errors.New("fault hooks are disabled: the node was started without --enable-fault-hooks")
	}
	if err := checkNodeIDs(n.GetPlacement(), slices.Concat(faults.GetBlockedDestinations(), faults.GetBlockedSources())); err != nil {
		return fmt.Errorf("blocked nodes: %w", err)
	}
	isCutOff := make([]bool, len(n.cutOffShards))
	for _, shard := range faults.GetCutOffShards() {
		if int(shard) >= len(isCutOff) {
			return fmt.Errorf("cut-off shard %d is not below the shard count %d", shard, len(isCutOff))
		}
		isCutOff[shard] = true
	}

	n.faultsMutex.Lock()
	defer n.faultsMutex.Unlock()
	err := n.transport.SetFaults(transport.Faults{
		DropProbability:            faults.GetDropProbability(),
		DuplicateProbability:       faults.GetDuplicateProbability(),
		ReorderProbability:         faults.GetReorderProbability(),
		DelayProbability:           faults.GetDelayProbability(),
		MaxDelay:                   time.Duration(faults.GetMaxDelayMs()) * time.Millisecond,
		Seed:                       faults.GetSeed(),
		BlockedDestinations:        faults.GetBlockedDestinations(),
		BlockedSources:             faults.GetBlockedSources(),
		BlocksSendingToClients:     faults.GetBlocksSendingToClients(),
		BlocksReceivingFromClients: faults.GetBlocksReceivingFromClients(),
	})
	if err != nil {
		return err
	}
	for shard := range isCutOff {
		n.cutOffShards[shard].Store(isCutOff[shard])
	}
	n.config.Logger.Warn("injected faults changed", "faults", faults.String())
	return nil
}
