package admin

import (
	"fmt"
	"io"

	"jubilee.example/jubilee/internal/config/topology"
)

// ZoneReport is the part of a ClusterStatus that describes the zones.
type ZoneReport struct {
	// Names holds the zones of the active nodes.
	Names []string `json:"names"`
	// DependentShards holds the shards that the loss of one zone stops, or with two zones destroys.
	DependentShards []int `json:"dependent_shards"`
}

// describeZones reports no shard of an outside store, whose agent nodes need no majority.
func (c *Client) describeZones(current *topology.Placement) ZoneReport {
	report := ZoneReport{Names: topology.ListZones(current.GetTable()), DependentShards: []int{}}
	if c.cluster.Store == nil {
		report.DependentShards = topology.ListZoneDependentShards(current.GetTable())
	}
	return report
}

// CheckTolerance returns an error if any shard depends on one zone.
func (z ZoneReport) CheckTolerance() error {
	if len(z.DependentShards) == 0 {
		return nil
	}
	share := "a majority"
	if len(z.Names) < topology.MinTolerantZoneCount {
		share = "all"
	}
	return fmt.Errorf("shards %s have %s of their replicas in one zone", formatShards(z.DependentShards), share)
}

func (z ZoneReport) writeSummary(table io.Writer) {
	switch err := z.CheckTolerance(); {
	case len(z.Names) == 0:
	case err != nil:
		fmt.Fprintf(table, "zones\t%d; %s\n", len(z.Names), err)
	case len(z.Names) < topology.MinTolerantZoneCount:
		fmt.Fprintf(table, "zones\t%d; a majority survives the loss of a zone only with %d\n", len(z.Names), topology.MinTolerantZoneCount)
	default:
		fmt.Fprintf(table, "zones\t%d; no shard depends on one zone\n", len(z.Names))
	}
}
