package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// preparationTimeout exceeds two polls of the leases on the slowest supported store.
const preparationTimeout = 45 * time.Second

// StoreLossAcceptor is a Node that can be an agent node.
type StoreLossAcceptor interface {
	AcceptStoreLoss(ctx context.Context, request *adminpb.StoreLossAcceptance) error
}

// AcceptStoreLoss ends the halt of the agent nodes, so that they serve what their outside store holds now.
// Each must be halted and use the same copy of the store, or be unreachable and in stoppedNodes. With DiscardWrites, a missing shard starts empty.
func (c *Client) AcceptStoreLoss(ctx context.Context, stoppedNodes []topology.NodeID, policy LossPolicy) error {
	if c.cluster.Store == nil {
		return fmt.Errorf("%w: the cluster has no outside store", ErrRefused)
	}
	for _, id := range stoppedNodes {
		if _, err := c.cluster.GetStorageNode(id); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
	}
	reports, err := c.listHaltedAgents(ctx, stoppedNodes)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	executor := reports[0]
	for _, report := range reports {
		if getAcceptanceNumber(report.Status) > getAcceptanceNumber(executor.Status) {
			executor = report
		}
	}
	if err := c.sendAcceptance(ctx, executor, &adminpb.StoreLossAcceptance{RecreatesMissingShards: policy == DiscardWrites}); err != nil {
		return err
	}
	if executor.Status, err = c.GetNodeStatus(ctx, executor.ID, nil); err != nil {
		return err
	}
	for _, report := range reports {
		if err := c.waitUntilPrepared(ctx, report.ID, executor); err != nil {
			return err
		}
	}
	return c.sendAcceptance(ctx, executor, &adminpb.StoreLossAcceptance{IsCommit: true})
}

func getAcceptanceNumber(status *adminpb.NodeStatus) uint64 {
	return status.GetStoreHalt().GetAcceptanceNumber()
}

// listHaltedAgents returns at least one report. It gives agents that have just started the time to answer and to halt.
func (c *Client) listHaltedAgents(ctx context.Context, stoppedNodes []topology.NodeID) (reports []NodeReport, err error) {
	retryContext, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_ = repeatUntilSuccess(retryContext, func() error { // err has the cause, without the timeout.
		queryContext, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		_, reports = c.queryNodes(queryContext, nil, func(*adminpb.NodeStatus) {})
		reports, err = selectHaltedAgents(reports, stoppedNodes)
		return err
	})
	return reports, err
}

func selectHaltedAgents(reports []NodeReport, stoppedNodes []topology.NodeID) (halted []NodeReport, err error) {
	for _, report := range reports {
		switch halt := report.Status.GetStoreHalt(); {
		case halt.GetNeedsAcceptance():
			halted = append(halted, report)
		//mutation:lease.refuseRunningAgent true 1 of 2
		case report.Status == nil && slices.Contains(stoppedNodes, report.ID):
		case report.Status == nil:
			return nil, fmt.Errorf("agent node %d does not answer (%s); start it, or make sure that its process has ended and add its ID to the command",
				report.ID, report.Error)
		case halt == nil:
			return nil, fmt.Errorf("agent node %d runs an earlier release; upgrade it first", report.ID)
		case report.Status.StoreError != "":
			return nil, fmt.Errorf("agent node %d reports no loss, but: %s", report.ID, report.Status.StoreError)
		default:
			return nil, fmt.Errorf("agent node %d reports no loss; if another one does, they use different copies of the store", report.ID)
		}
	}
	if len(halted) == 0 {
		return nil, errors.New("no agent node is running")
	}
	return halted, nil
}

func (c *Client) waitUntilPrepared(ctx context.Context, node topology.NodeID, executor NodeReport) error {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	return repeatUntilSuccess(ctx, func() error {
		status, err := c.GetNodeStatus(ctx, node, nil)
		//mutation:lease.awaitPreparation false
		if err == nil && getAcceptanceNumber(status) != getAcceptanceNumber(executor.Status) {
			return fmt.Errorf("agent node %d does not read what node %d has written: it cannot reach the store, or uses another copy", node, executor.ID)
		}
		return err
	})
}

func (c *Client) sendAcceptance(ctx context.Context, executor NodeReport, acceptance *adminpb.StoreLossAcceptance) error {
	acceptance.ExpectedNumber = getAcceptanceNumber(executor.Status)
	request := &adminpb.Request{Body: &adminpb.Request_AcceptStoreLoss{AcceptStoreLoss: acceptance}}
	if _, err := c.sendRequest(ctx, executor.ID, request); err != nil {
		return fmt.Errorf("write the leases through agent node %d: %w", executor.ID, err)
	}
	return nil
}

// CheckNoAgentHalted fails even if other agents serve every shard: a halted one stops them once it reaches their store.
func (s *ClusterStatus) CheckNoAgentHalted() error {
	for _, report := range s.Nodes {
		if report.Status.GetStoreHalt().GetNeedsAcceptance() {
			return fmt.Errorf("agent node %d has halted: %s", report.ID, report.Status.StoreError)
		}
	}
	return nil
}
