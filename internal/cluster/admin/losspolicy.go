package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/config/topology"
)

// journal/bug-bootstrap-discards-saved-data.md has the argument for these checks.

// LossPolicy says whether Bootstrap and AcceptLoss may give up saved writes.
type LossPolicy bool

const (
	// KeepWrites refuses a command that may give up a saved write.
	KeepWrites LossPolicy = false
	// DiscardWrites is the flag --discard-writes.
	DiscardWrites LossPolicy = true
)

const (
	discardRemedy = "If the data cannot be restored, first stop every host that you give up, " +
		"and keep it stopped until it can reach this cluster. Then repeat the command with --discard-writes"
	// maxListedEvidence bounds the length of a refusal in a large cluster.
	maxListedEvidence = 8
)

// checkBootstrapIsLossless refuses to start emptyShards unless every node states that it has no evidence of earlier writes.
// The caller's own requests explain the data of requestedShards. isNewCluster means that it has consumed a permit.
func (s *ClusterStatus) checkBootstrapIsLossless(emptyShards, requestedShards []int, isNewCluster bool) error {
	if len(emptyShards) == 0 {
		return nil
	}
	nodesByEvidence, lastStartTimeUs := map[string][]topology.NodeID{}, s.getLastStartTimeUs()
	var diskErr error
	for _, node := range s.Nodes {
		evidence := node.Status.GetDataEvidence()
		//mutation:discard.traces replace slices.Clone(evidence.GetTraces()) => []string{}
		descriptions := slices.Clone(evidence.GetTraces())
		switch {
		//mutation:discard.deadNode false
		case node.Status == nil:
			descriptions = append(descriptions, "unknown contents, since they do not answer")
		case node.Status.DiskError != "":
			diskErr = cmp.Or(diskErr, fmt.Errorf("node %d cannot read its disk: %s", node.ID, node.Status.DiskError))
		//mutation:discard.earlierNode false
		case evidence == nil && !isNewCluster:
			descriptions = append(descriptions, "unknown contents, since releases before 0.5.0 report no evidence")
		}
		//mutation:discard.knownCommit false predicate
		if slices.ContainsFunc(evidence.GetCommittedShards(), func(shard uint32) bool { return slices.Contains(emptyShards, int(shard)) }) {
			descriptions = append(descriptions, "a known commit of these shards")
		}
		if hasEarlierData(node, requestedShards, lastStartTimeUs) {
			descriptions = append(descriptions, "data of other shards")
		}
		for _, description := range descriptions {
			nodesByEvidence[description] = append(nodesByEvidence[description], node.ID)
		}
	}
	if len(nodesByEvidence) == 0 {
		//mutation:discard.diskError replace diskErr => nil
		return diskErr
	}
	var findings []string
	for _, description := range slices.Sorted(maps.Keys(nodesByEvidence)) {
		findings = append(findings, fmt.Sprintf("nodes %v have %s", nodesByEvidence[description], description))
	}
	return fmt.Errorf("%w: shards %s may have saved writes, which an empty start discards: %s. Check that the volumes are mounted, and each --data-dir. %s. "+
		"To restore a backup, run `jubilee restore --discard-writes` instead, which serves no empty cluster first",
		ErrRefused, formatShards(emptyShards), strings.Join(findings[:min(len(findings), maxListedEvidence)], "; "), discardRemedy)
}

// hasEarlierData reports whether node has a replica with data that neither this bootstrap nor an interrupted one has started.
func hasEarlierData(node NodeReport, requestedShards []int, lastStartTimeUs uint64) bool {
	for _, replica := range node.Status.GetReplicas() {
		// A generation is at least the time of its bootstrap. One after the start of all processes is of an interrupted command.
		//mutation:discard.otherShards false
		//mutation:discard.interrupted replace replica.Generation => 0
		if replica.LastIndex > 0 && replica.Generation <= lastStartTimeUs && !slices.Contains(requestedShards, int(replica.Shard)) {
			return true
		}
	}
	return false
}

// getLastStartTimeUs returns the Unix time at which the youngest process started.
func (s *ClusterStatus) getLastStartTimeUs() (startTimeUs uint64) {
	for _, node := range s.Nodes {
		startTimeUs = max(startTimeUs, uint64(max(node.Status.GetStartTimeNs(), 0)/1000))
	}
	return startTimeUs
}

// checkResumptionIsLossless refuses if a forced configuration of any of shards may lack a saved write.
func checkResumptionIsLossless(shards []ShardReport) error {
	var lossyShards []int
	var nodes []topology.NodeID
	for _, report := range shards {
		if outage := report.Outage; !outage.isLossless() {
			lossyShards, nodes = append(lossyShards, report.Shard), mergeNodes(nodes, outage.listLostNodes(), outage.partialNodes)
		}
	}
	if len(lossyShards) == 0 {
		return nil
	}
	return fmt.Errorf("%w: shards %s have data, and their last saved writes may have been only on the original disks of nodes %v. %s",
		ErrRefused, formatShards(lossyShards), nodes, discardRemedy)
}

// isLossless reports whether the survivors have every commit: each is on quorumSize replicas, and fewer are lost.
func (o *ShardOutage) isLossless() bool {
	//mutation:discard.lostCount true 1 of 3
	//mutation:discard.reportedLoss true 3 of 3
	//mutation:discard.intactCount true 2 of 3
	return len(o.listLostNodes()) < o.quorumSize && o.intactCount >= o.quorumSize && !o.isLossReported
}
