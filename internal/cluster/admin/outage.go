package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// minQuorumSize is that of three replicas.
const minQuorumSize = topology.DefaultReplicaCount/2 + 1

// ShardOutage names the nodes for which a shard without a leader waits.
type ShardOutage struct {
	// DownNodes have a replica, and do not answer or have a failed disk.
	DownNodes []topology.NodeID `json:"down_nodes"`
	// IncompleteNodes are voters that run, but have lost their data or may have an old copy of it.
	IncompleteNodes []topology.NodeID `json:"incomplete_nodes"`

	// connectedNodes lists the DownNodes that do not answer at their addresses, but from which other nodes receive frames.
	connectedNodes []topology.NodeID
	// diskErrorNodes lists the DownNodes that answer, and report a disk error.
	diskErrorNodes []topology.NodeID
	// copiedNodes lists the IncompleteNodes whose only defect is that their files are unconfirmed copies.
	copiedNodes []topology.NodeID
	// survivors lists the running nodes that have a replica or should have one, in the order of sortSurvivors.
	survivors []topology.NodeID
	// partialNodes lists the survivors whose replicas are empty, incomplete or unconfirmed copies. intactCount counts the other replicas.
	partialNodes []topology.NodeID
	intactCount  int
	// isLossReported means that a replica has found from the voters' reports that a commit may be missing.
	isLossReported bool
	// hasData means that the log of the first survivor is not empty.
	hasData bool
	// generation is the highest among the survivors. isConverged means that all their replicas have it.
	generation  uint64
	isConverged bool
	// quorumSize is that of generation, and the number of voters that AcceptLoss forces.
	quorumSize int
}

type nodeReplica struct {
	node topology.NodeID
	*adminpb.ReplicaStatus
}

func (r nodeReplica) getQuorumSize() int { return max(int(r.QuorumSize), minQuorumSize) }

// listRunningReplicas returns the nodes that are in service, and their replicas by shard.
func (s *ClusterStatus) listRunningReplicas() (isRunning map[topology.NodeID]bool, replicas [][]nodeReplica) {
	isRunning, replicas = map[topology.NodeID]bool{}, make([][]nodeReplica, len(s.Shards))
	for _, node := range s.Nodes {
		if isRunning[node.ID] = node.Status != nil && node.Status.DiskError == ""; !isRunning[node.ID] {
			continue
		}
		for _, replica := range node.Status.Replicas {
			if len(replica.Voters) > 0 { // An agent node has no Raft configuration.
				replicas[replica.Shard] = append(replicas[replica.Shard], nodeReplica{node.ID, replica})
			}
		}
	}
	return isRunning, replicas
}

// addOutages sets ShardReport.Outage.
func (s *ClusterStatus) addOutages(placement *topology.Placement) {
	isRunning, replicas := s.listRunningReplicas()
	isConnected, hasDiskError := map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	for _, node := range s.Nodes {
		for _, peer := range node.Status.GetConnectedNodes() {
			isConnected[peer] = true
		}
	}
	for _, node := range s.Nodes {
		isConnected[node.ID] = isConnected[node.ID] && node.Status == nil
		hasDiskError[node.ID] = node.Status.GetDiskError() != ""
	}
	for shard := range s.Shards {
		switch report, holders := &s.Shards[shard], placement.GetHolders(shard); {
		case report.Leader != 0:
		case len(replicas[shard]) > 0:
			report.Outage = findOutage(replicas[shard], holders, isRunning)
		case !slices.ContainsFunc(holders, func(node topology.NodeID) bool { return isRunning[node] }):
			report.Outage = &ShardOutage{DownNodes: mergeNodes(holders), IncompleteNodes: []topology.NodeID{}, isConverged: true}
		}
		if outage := s.Shards[shard].Outage; outage != nil {
			outage.connectedNodes = slices.DeleteFunc(slices.Clone(outage.DownNodes), func(node topology.NodeID) bool { return !isConnected[node] })
			outage.diskErrorNodes = slices.DeleteFunc(slices.Clone(outage.DownNodes), func(node topology.NodeID) bool { return !hasDiskError[node] })
		}
	}
}

// sortSurvivors puts the most recent logs first. But a quorum of complete voters precedes all other replicas: it holds
// every commit, and a voter that is left out could still form a quorum with a lost node.
func sortSurvivors(replicas []nodeReplica) {
	slices.SortStableFunc(replicas, func(a, b nodeReplica) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.LastTerm, a.LastTerm), cmp.Compare(b.LastIndex, a.LastIndex))
	})
	var completeVoters, others []nodeReplica
	for _, replica := range replicas {
		if replica.Generation == replicas[0].Generation && slices.Contains(replica.Voters, replica.node) && !replica.IsIncomplete && !replica.IsUnconfirmedCopy {
			completeVoters = append(completeVoters, replica)
		} else {
			others = append(others, replica)
		}
	}
	if len(completeVoters) >= replicas[0].getQuorumSize() {
		copy(replicas, append(completeVoters, others...))
	}
}

// findOutage returns nil if the running replicas can elect a leader by themselves. It reorders replicas.
func findOutage(replicas []nodeReplica, holders []topology.NodeID, isRunning map[topology.NodeID]bool) *ShardOutage {
	sortSurvivors(replicas)
	latest, isDown := replicas[0], func(node topology.NodeID) bool { return !isRunning[node] }
	outage := &ShardOutage{
		DownNodes: []topology.NodeID{}, IncompleteNodes: []topology.NodeID{}, quorumSize: latest.getQuorumSize(),
		hasData: latest.LastIndex > 0, generation: latest.Generation, isConverged: replicas[len(replicas)-1].Generation == latest.Generation,
	}
	isBlocked := slices.ContainsFunc(latest.Voters, isDown)
	for _, replica := range replicas {
		outage.addSurvivor(replica)
		if replica.Generation != latest.Generation || !slices.Contains(latest.Voters, replica.node) {
			continue
		}
		isBlocked = isBlocked || replica.IsQuorumIncomplete || (replica.IsAwaitingBootstrap && outage.hasData) || slices.ContainsFunc(replica.WaitingFor, isDown)
		if replica.IsIncomplete {
			outage.IncompleteNodes = append(outage.IncompleteNodes, replica.node)
		} else if replica.IsUnconfirmedCopy {
			outage.copiedNodes = mergeNodes(outage.copiedNodes, []topology.NodeID{replica.node})
		}
	}
	runningVoters := slices.DeleteFunc(slices.Clone(latest.Voters), isDown)
	isCommitLost := isKnownCommitLost(replicas, runningVoters)
	if !isBlocked && !isCommitLost {
		return nil
	}
	outage.IncompleteNodes = append(outage.IncompleteNodes, outage.copiedNodes...)
	// A quorum had the commit. If the voters that are down or incomplete are fewer, any other voter may have had it.
	if isCommitLost && len(latest.Voters)-len(runningVoters)+len(outage.IncompleteNodes) < max(len(latest.Voters)/2+1, outage.quorumSize) {
		outage.IncompleteNodes = runningVoters
	}
	slices.Sort(outage.IncompleteNodes)
	for _, node := range mergeNodes(latest.Voters, latest.Learners, holders) {
		if isDown(node) {
			outage.DownNodes = append(outage.DownNodes, node)
		} else if !slices.Contains(outage.survivors, node) {
			outage.survivors = append(outage.survivors, node)
		}
	}
	return outage
}

func (o *ShardOutage) addSurvivor(replica nodeReplica) {
	o.survivors, o.isLossReported = append(o.survivors, replica.node), o.isLossReported || replica.IsQuorumIncomplete
	//mutation:discard.copiedLearner false 3 of 3
	if replica.LastIndex == 0 || replica.IsIncomplete || replica.IsUnconfirmedCopy {
		o.partialNodes = append(o.partialNodes, replica.node)
	} else {
		o.intactCount++
	}
}

// isKnownCommitLost reports whether each of voters lacks a commit that its node has heard of.
func isKnownCommitLost(replicas []nodeReplica, voters []topology.NodeID) bool {
	return !slices.ContainsFunc(voters, func(voter topology.NodeID) bool {
		return !slices.ContainsFunc(replicas, func(replica nodeReplica) bool { return replica.node == voter && replica.LacksKnownCommit })
	})
}

// mergeNodes returns the union of lists in ascending order.
func mergeNodes(lists ...[]topology.NodeID) []topology.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (o *ShardOutage) listLostNodes() []topology.NodeID {
	return mergeNodes(o.DownNodes, o.IncompleteNodes)
}

// isResumable reports whether the survivors can continue without the lost nodes.
func (o *ShardOutage) isResumable() bool { return o.hasData && len(o.survivors) >= o.quorumSize }

// describeOutage states the cause and the remedies.
func (o *ShardOutage) describeOutage() string {
	if len(o.connectedNodes) > 0 {
		return o.describeMovedNodes()
	}
	var causes []string
	if len(o.DownNodes) > 0 {
		causes = append(causes, fmt.Sprintf("nodes %v are down", o.DownNodes))
	}
	isCopied := func(node topology.NodeID) bool { return slices.Contains(o.copiedNodes, node) }
	if lostNodes := slices.DeleteFunc(slices.Clone(o.IncompleteNodes), isCopied); len(lostNodes) > 0 && o.hasData {
		causes = append(causes, fmt.Sprintf("nodes %v have lost their data", lostNodes))
	}
	remedy := "Start them with their data"
	if len(o.copiedNodes) > 0 {
		causes = append(causes, fmt.Sprintf("nodes %v run on copied files, which may be old", o.copiedNodes))
		remedy = "Start them with their original data"
	}
	if len(o.diskErrorNodes) > 0 {
		remedy = fmt.Sprintf("Nodes %v report a disk error: add space or repair their disks, and keep their data", o.diskErrorNodes)
		if len(o.diskErrorNodes) < len(o.listLostNodes()) {
			remedy += ". Start the others with their data"
		}
	}
	if !o.hasData && len(causes) == 0 {
		return "no running node has data"
	} else if !o.hasData {
		return fmt.Sprintf("%s, and only they can have the data. %s", causes[0], remedy)
	}
	precondition := ""
	if !o.isResumable() {
		precondition = "start one with an empty data directory and "
	}
	if missingCount := o.quorumSize - len(o.survivors); missingCount > 1 {
		precondition = fmt.Sprintf("start %d with empty data directories and ", missingCount)
	}
	return fmt.Sprintf("%s. %s. If that is impossible, %s%s", strings.Join(causes, ", and "), remedy, precondition, o.describeLossCommand())
}

// describeMovedNodes cannot know whether connectedNodes have their data. It names accept-loss only if another node is down.
func (o *ShardOutage) describeMovedNodes() string {
	remedy := `follow "A lost majority" in docs/runbook.md`
	if o.hasData && len(o.connectedNodes) < len(o.listLostNodes()) {
		remedy = "and the others cannot start with theirs, " + o.describeLossCommand()
	}
	return fmt.Sprintf("nodes %v do not answer at their addresses, but nodes %v are running. If they have moved with their data, run `jubilee node set-address` for each. If they have lost it, %s",
		o.DownNodes, o.connectedNodes, remedy)
}

func (o *ShardOutage) describeLossCommand() string {
	arguments := []string{strings.Trim(fmt.Sprint(o.listLostNodes()), "[]")}
	for _, node := range o.connectedNodes {
		arguments = append(arguments, fmt.Sprintf("--new-address %d=HOST:PORT", node))
	}
	return fmt.Sprintf("run `jubilee node accept-loss %s`, which gives up the writes that only they held", strings.Join(arguments, " "))
}

// writeOutages writes one line for all shards with the same outage.
func (s *ClusterStatus) writeOutages(output io.Writer) {
	if len(s.unknownNodes) > 0 {
		fmt.Fprintf(output, "\nThe placement table may be outdated: %s.\n", s.describeUnknownNodes())
		return
	}
	var descriptions []string
	shards := map[string][]int{}
	for _, shard := range s.Shards {
		if shard.Outage == nil {
			continue
		}
		description := shard.Outage.describeOutage()
		if shards[description] = append(shards[description], shard.Shard); len(shards[description]) == 1 {
			descriptions = append(descriptions, description)
		}
	}
	for _, description := range descriptions {
		fmt.Fprintf(output, "\nShards %s wait: %s.\n", formatShards(shards[description]), description)
	}
}
