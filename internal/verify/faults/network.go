package faults

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func (in *injector) drawNetworkFault(kind Kind, random *rand.Rand) fault {
	var description string
	common := &adminpb.Faults{}
	// A message passes the hooks of its sender and of its receiver, unless one of them is a client.
	switch kind {
	case Partition, OneWayPartition:
		return in.drawPartition(kind, random)
	case CutShard:
		common.CutOffShards = []uint32{random.Uint32N(uint32(in.cluster.ShardCount))}
		description = fmt.Sprintf("shard %d", common.CutOffShards[0])
	case Drop:
		common.DropProbability = 0.005 + 0.1*random.Float64()
		description = fmt.Sprintf("probability %.3f", common.DropProbability)
	case Delay:
		common.DelayProbability, common.MaxDelayMs = 0.01+0.2*random.Float64(), 10<<random.IntN(7)
		description = fmt.Sprintf("probability %.3f, up to %d ms", common.DelayProbability, common.MaxDelayMs)
	case Duplicate:
		common.DuplicateProbability = 0.05 + 0.3*random.Float64()
		description = fmt.Sprintf("probability %.3f", common.DuplicateProbability)
	default:
		common.ReorderProbability = 0.05 + 0.3*random.Float64()
		description = fmt.Sprintf("probability %.3f", common.ReorderProbability)
	}
	settings := map[topology.NodeID]*adminpb.Faults{}
	for _, node := range in.cluster.StorageNodes {
		common.Seed = random.Uint64()
		settings[node.ID] = proto.CloneOf(common)
	}
	return in.newNetworkFault(description, settings)
}

// drawPartition blocks messages between two sides. Clients reach both, so that a deposed leader and
// its agent still receive requests. Each side has the rule, so it survives the restart of one node.
func (in *injector) drawPartition(kind Kind, random *rand.Rand) fault {
	var ids []topology.NodeID
	for _, index := range random.Perm(len(in.cluster.StorageNodes)) {
		ids = append(ids, in.cluster.StorageNodes[index].ID)
	}
	boundary := 1 + random.IntN(len(ids)-1)
	senders, receivers := ids[:boundary], ids[boundary:]
	senderFaults, receiverFaults := &adminpb.Faults{BlockedDestinations: receivers}, &adminpb.Faults{BlockedSources: senders}
	description := fmt.Sprintf("from nodes %v to nodes %v", senders, receivers)
	if kind == Partition {
		senderFaults.BlockedSources, receiverFaults.BlockedDestinations = receivers, senders
		description = fmt.Sprintf("between nodes %v and nodes %v", senders, receivers)
	}
	settings := map[topology.NodeID]*adminpb.Faults{}
	for _, id := range senders {
		settings[id] = senderFaults
	}
	for _, id := range receivers {
		settings[id] = receiverFaults
	}
	return in.newNetworkFault(description, settings)
}

func (in *injector) newNetworkFault(description string, settings map[topology.NodeID]*adminpb.Faults) fault {
	return fault{description: description, inject: func(ctx context.Context, hold func()) error {
		if err := SetNetworkFaults(ctx, in.cluster, settings); err != nil {
			return err
		}
		hold()
		return ClearNetworkFaults(ctx, in.cluster, settings)
	}}
}

// SetNetworkFaults sets the faults of each node in settings. It retries each node until it answers or ctx
// ends, because a concurrent fault may have killed or paused it.
func SetNetworkFaults(ctx context.Context, administrator Administrator, settings map[topology.NodeID]*adminpb.Faults) error {
	var group errgroup.Group
	for id, faults := range settings {
		group.Go(func() error {
			if err := retryCall(ctx, func(ctx context.Context) error { return administrator.SetFaults(ctx, id, faults) }); err != nil {
				return fmt.Errorf("set the network faults of storage node %d: %w", id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ClearNetworkFaults undoes SetNetworkFaults.
func ClearNetworkFaults(ctx context.Context, administrator Administrator, settings map[topology.NodeID]*adminpb.Faults) error {
	cleared := map[topology.NodeID]*adminpb.Faults{}
	for id := range settings {
		cleared[id] = nil
	}
	return SetNetworkFaults(ctx, administrator, cleared)
}
