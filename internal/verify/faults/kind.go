package faults

import (
	"fmt"
	"slices"
	"strings"
)

// Kind names a kind of fault.
type Kind string

// The faults of processes and disks.
const (
	// Kill ends a storage node with SIGKILL, and restarts it later.
	Kill Kind = "kill"
	// KillAll does so to all storage nodes at once.
	KillAll Kind = "kill-all"
	// KillCoordinator does so to a coordinator.
	KillCoordinator Kind = "kill-coordinator"
	// Pause suspends a storage node with SIGSTOP.
	Pause Kind = "pause"
	// Wipe restarts a storage node with an empty disk.
	Wipe Kind = "wipe"
	// OldDisk restarts a storage node with an earlier copy of its disk.
	OldDisk Kind = "old-disk"
)

// The faults of the network. They apply to whole messages.
const (
	// CutShard makes all replicas of one shard unreachable.
	CutShard Kind = "cut-shard"
	// Partition splits the storage nodes into two sides that cannot reach each other.
	Partition Kind = "partition"
	// OneWayPartition loses only what the first side sends to the second.
	OneWayPartition Kind = "one-way-partition"
	// Drop loses random messages.
	Drop Kind = "drop"
	// Delay holds back messages.
	Delay Kind = "delay"
	// Duplicate delivers random messages twice.
	Duplicate Kind = "duplicate"
	// Reorder lets later messages pass random ones.
	Reorder Kind = "reorder"
)

const allKindsName = "all"

var (
	processKinds = []Kind{Kill, KillAll, KillCoordinator, Pause, Wipe, OldDisk}
	networkKinds = []Kind{CutShard, Partition, OneWayPartition, Drop, Delay, Duplicate, Reorder}
)

// ListKinds returns every kind.
func ListKinds() []Kind { return slices.Concat(processKinds, networkKinds) }

// ParseKinds returns the distinct kinds that names select. The name "all" selects every kind.
func ParseKinds(names []string) ([]Kind, error) {
	for _, name := range names {
		if name != allKindsName && !slices.Contains(ListKinds(), Kind(name)) {
			return nil, fmt.Errorf("fault %q is not %s or one of %s", name, allKindsName, strings.Trim(fmt.Sprint(ListKinds()), "[]"))
		}
	}
	return slices.DeleteFunc(ListKinds(), func(kind Kind) bool {
		return !slices.Contains(names, allKindsName) && !slices.Contains(names, string(kind))
	}), nil
}
