package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// ApplyChange returns the next version of current, or current itself if change has no effect.
func ApplyChange(current *topology.Placement, change *topologypb.Change) (*topology.Placement, error) {
	table := proto.CloneOf(current.GetTable())
	var err error
	switch body := change.GetBody().(type) {
	case *topologypb.Change_AddNode_:
		err = addNode(table, body.AddNode)
	case *topologypb.Change_SetState_:
		err = setState(table, body.SetState.GetId(), body.SetState.GetState())
	case *topologypb.Change_SetAddress_:
		if _, err = current.GetNode(body.SetAddress.GetId()); err == nil {
			setAddress(topology.FindNode(table, body.SetAddress.GetId()), body.SetAddress)
		}
	case *topologypb.Change_SetSettings_:
		err = setSettings(table, body.SetSettings)
	case *topologypb.Change_SetLeaderPolicy_:
		err = setLeaderPolicy(table, body.SetLeaderPolicy.GetPolicy())
	case *topologypb.Change_AddCredential:
		err = access.AddCredential(table, body.AddCredential)
	case *topologypb.Change_RemoveCredential:
		access.RemoveCredential(table, body.RemoveCredential)
	default:
		err = errors.New("membership change has no known body")
	}
	if err != nil {
		return nil, err
	}
	if proto.Equal(table, current.GetTable()) {
		return current, nil
	}
	table.Version++
	return topology.NewPlacementFromTable(table)
}

func setSettings(table *topologypb.Table, request *topologypb.Change_SetSettings) error {
	previous := table.Settings
	replicaCount := int(*cmp.Or(request.ReplicaCount, new(uint32(topology.GetReplicaCount(table)))))
	table.Settings = &topologypb.Settings{
		DeadNodeTimeoutMs:     *cmp.Or(request.DeadNodeTimeoutMs, new(previous.GetDeadNodeTimeoutMs())),
		MaxMoves:              *cmp.Or(request.MaxMoves, new(previous.GetMaxMoves())),
		AssumesNoDiskRollback: *cmp.Or(request.AssumesNoDiskRollback, new(previous.GetAssumesNoDiskRollback())),
		ReplicaCount:          uint32(topology.EncodeReplicaCount(replicaCount)),
	}
	if err := topology.CheckReplicaCount("replica count", replicaCount); err != nil {
		return err
	}
	if activeCount := countActiveNodes(table); activeCount < replicaCount {
		return fmt.Errorf("the cluster has %d active nodes, below the replica count %d: add nodes first", activeCount, replicaCount)
	}
	return nil
}

func countActiveNodes(table *topologypb.Table) (activeCount int) {
	for _, node := range table.Nodes {
		if node.State == topologypb.Node_ACTIVE {
			activeCount++
		}
	}
	return activeCount
}

func addNode(table *topologypb.Table, request *topologypb.Change_AddNode) error {
	requested, replacedID := request.GetNode(), request.GetReplacedId()
	added := &topologypb.Node{Id: requested.GetId(), Address: requested.GetAddress(), ListenAddress: requested.GetListenAddress(), Zone: requested.GetZone()}
	replaced := topology.FindNode(table, replacedID)
	added.Zone = cmp.Or(added.Zone, replaced.GetZone())
	switch existing := topology.FindNode(table, added.Id); {
	case replacedID == added.Id && replacedID != 0:
		return fmt.Errorf("node %d cannot replace itself: to replace its disk, restart it with an empty directory", replacedID)
	case strings.ContainsFunc(requested.GetZone(), unicode.IsControl):
		return fmt.Errorf("zone %.300q has a control character", added.Zone)
	case existing == nil:
		table.Nodes = append(table.Nodes, added)
		slices.SortFunc(table.Nodes, func(a, b *topologypb.Node) int { return cmp.Compare(a.Id, b.Id) })
	case existing.State == topologypb.Node_REMOVED:
		return fmt.Errorf("id %d belongs to a removed node, and is never used again", added.Id)
	case existing.Address != added.Address || existing.Zone != added.Zone:
		return fmt.Errorf("node %d exists, with address %q and zone %q", added.Id, existing.Address, existing.Zone)
	case existing.State != topologypb.Node_ACTIVE:
		return fmt.Errorf("address %q belongs to node %d, which is %s: run `jubilee node activate %[2]d`, or add the address after that node has been removed",
			added.Address, added.Id, strings.ToLower(existing.State.String()))
	}
	if replacedID == 0 {
		return nil
	}
	if err := setState(table, replacedID, topologypb.Node_LEAVING); err != nil {
		return err
	}
	if replaced.State != topologypb.Node_REMOVED {
		replaced.Successor = added.Id
	}
	for _, node := range table.Nodes {
		if node.Successor == replacedID {
			node.Successor = added.Id
		}
	}
	return nil
}

func setAddress(node *topologypb.Node, request *topologypb.Change_SetAddress) {
	const maxFormerAddresses = 16
	former := slices.DeleteFunc(append(node.FormerAddresses, node.Address), func(address string) bool { return address == request.Address })
	node.FormerAddresses = former[max(0, len(former)-maxFormerAddresses):]
	node.Address, node.ListenAddress = request.Address, request.ListenAddress
}

func setState(table *topologypb.Table, id topology.NodeID, state topologypb.Node_State) error {
	node := topology.FindNode(table, id)
	switch {
	case node == nil:
		return fmt.Errorf("the cluster has no node with id %d", id)
	case state < topologypb.Node_ACTIVE || state > topologypb.Node_LEAVING:
		return fmt.Errorf("state %s cannot be requested", state)
	case node.State == topologypb.Node_REMOVED && state == topologypb.Node_LEAVING:
		return nil
	case node.State == topologypb.Node_REMOVED:
		return fmt.Errorf("node %d was removed from the cluster", id)
	}
	node.State, node.Successor = state, 0
	if activeCount, minCount := countActiveNodes(table), topology.GetReplicaCount(table); activeCount < minCount {
		return fmt.Errorf("without node %d the cluster has %d active nodes, below the minimum %d: add a node first", id, activeCount, minCount)
	}
	return nil
}
