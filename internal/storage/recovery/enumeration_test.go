package recovery

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The enumeration starts from what really happened to each member, derives the reports, and compares each decision
// with those facts. It shares no code with the decision. Entry N of the log has term N.

// fault is what has happened to a member since it last acknowledged an entry.
type fault string

const (
	noFault      fault = "running"
	restart      fault = "restarted"
	noAnswer     fault = "silent"
	currentCopy  fault = "current copy"
	emptyDisk    fault = "empty"
	partialDisk  fault = "partly rebuilt"
	recordedLoss fault = "old with a sync record"
	oldCopy      fault = "old copy"
	oldImage     fault = "old image"
)

// configurationIndex is the entry of the configuration, which every member has acknowledged.
const configurationIndex = 1

type memberFacts struct {
	fault             fault
	acknowledgedIndex uint64
	// report is nil for noAnswer.
	report *Report
}

func (m memberFacts) String() string {
	return fmt.Sprintf("(%s after %d)", m.fault, m.acknowledgedIndex)
}

func newPosition(index uint64) Position { return Position{Index: index, Term: index} }

// newMemberFacts builds the report with the production State, from the disk that memberFault leaves.
func newMemberFacts(c *storagepb.Configuration, node uint64, memberFault fault, index uint64) memberFacts {
	state, lastIndex := State{IsCaughtUp: memberFault == noFault}, index-1
	switch memberFault {
	case noAnswer:
		return memberFacts{fault: memberFault, acknowledgedIndex: index}
	case noFault, restart, currentCopy:
		lastIndex = index
	case emptyDisk:
		lastIndex = 0
	}
	log := Log{Configuration: c, IsVoter: c.IsVoter(node), Term: lastIndex, Last: newPosition(lastIndex)}
	switch memberFault {
	case currentCopy, oldCopy:
		state.CopiedHistoryID, state.IsDiskVerified = &c.HistoryId, true
	case partialDisk:
		state.RebuildFloor, state.IsDiskVerified = newPosition(index), true
	case restart, oldImage: // The image includes the record directory.
		state.VerifyDisk(log, SyncRecord{Generation: c.Generation, Term: lastIndex, Last: log.Last, IsDetectionOnly: true})
	case recordedLoss:
		state.VerifyDisk(log, SyncRecord{Generation: c.Generation, Term: index, Last: newPosition(index)})
	}
	report := state.NewReport(log)
	report.Incarnations = slices.Repeat([]uint64{1}, len(c.Members))
	return memberFacts{fault: memberFault, acknowledgedIndex: index, report: report}
}

// scenario holds the facts of the members of a configuration. Member N has index N-1, and member 1 recovers.
type scenario struct {
	configuration *storagepb.Configuration
	members       []memberFacts
}

func newConfiguration(memberCount uint64, voters, outgoingVoters []uint64) *storagepb.Configuration {
	return newConfigurationOfCount(3, memberCount, voters, outgoingVoters)
}

func newConfigurationOfCount(replicaCount int, memberCount uint64, voters, outgoingVoters []uint64) *storagepb.Configuration {
	c := &storagepb.Configuration{
		Generation: 1, Voters: voters, OutgoingVoters: outgoingVoters,
		IsUnanimous: replicaCount == 5 && len(voters) == 3, IsOutgoingUnanimous: replicaCount == 5 && len(outgoingVoters) == 3,
		Position: storagepb.EncodePosition(newPosition(configurationIndex)),
	}
	for index := range memberCount {
		c.Members = append(c.Members, &storagepb.Member{Node: index + 1})
	}
	return c
}

// listScenarios yields every combination of faults and acknowledged indexes through maxIndex. It reuses the slice.
func listScenarios(c *storagepb.Configuration, maxIndex uint64) iter.Seq[scenario] {
	options := make([][]memberFacts, len(c.Members))
	for member := range options {
		faults := []fault{restart, currentCopy, emptyDisk, partialDisk, recordedLoss, oldCopy, oldImage}
		if member > 0 {
			faults = append(faults, noFault, noAnswer)
		}
		for _, memberFault := range faults {
			for index := uint64(configurationIndex + 1); index <= maxIndex; index++ {
				options[member] = append(options[member], newMemberFacts(c, uint64(member+1), memberFault, index))
			}
		}
	}
	return func(yield func(scenario) bool) {
		s := scenario{configuration: c, members: make([]memberFacts, len(options))}
		for number := 0; ; number++ {
			remainder := number
			for member, facts := range options {
				s.members[member], remainder = facts[remainder%len(facts)], remainder/len(facts)
			}
			if remainder > 0 || !yield(s) {
				return
			}
		}
	}
}

func (s scenario) newInput() *Input {
	input := &Input{
		Configuration: s.configuration, Node: 1, Local: s.members[0].report, Peers: make([]Peer, len(s.members)-1),
		HasReportTimeoutExpired: true, HasLearnerTimeoutExpired: true, IsPlacementConfirmed: true,
	}
	for index, member := range s.members[1:] {
		input.Peers[index] = Peer{Node: uint64(index + 2), Report: member.report}
	}
	return input
}

// getQuorumSize returns 3 for each side of a shard with five replicas.
func (s scenario) getQuorumSize(voters []uint64) int {
	if s.configuration.IsUnanimous || s.configuration.IsOutgoingUnanimous {
		return 3
	}
	return len(voters)/2 + 1
}

// findCommitIndex returns the last entry that a quorum of either side has acknowledged.
func (s scenario) findCommitIndex() (commitIndex uint64) {
	for _, voters := range [][]uint64{s.configuration.Voters, s.configuration.OutgoingVoters} {
		indexes := make([]uint64, 0, 8)
		for _, node := range voters {
			indexes = append(indexes, s.members[node-1].acknowledgedIndex)
		}
		if slices.Sort(indexes); len(indexes) > 0 {
			commitIndex = max(commitIndex, indexes[len(indexes)-s.getQuorumSize(voters)])
		}
	}
	return commitIndex
}

// countVoters returns how many voters have one of faults.
func (s scenario) countVoters(faults ...fault) (voterCount int) {
	for index, member := range s.members {
		if s.configuration.IsVoter(uint64(index+1)) && slices.Contains(faults, member.fault) {
			voterCount++
		}
	}
	return voterCount
}

// isProtected states the fault model: a minority of the replicas may lose data in any way, and any number may lose it
// in a way that they notice. An old copy counts as noticed beside an empty disk.
func (s scenario) isProtected(replicaCount int) bool {
	lossCount := s.countVoters(emptyDisk, partialDisk, recordedLoss, oldCopy, oldImage)
	areCopiesNoticed := s.countVoters(oldCopy) == 0 || s.countVoters(emptyDisk, partialDisk) > 0
	return lossCount <= replicaCount/2 || (s.countVoters(oldImage) == 0 && areCopiesNoticed)
}

// mustResume holds if every member answers, and no more disks are suspect than the replica count tolerates.
func (s scenario) mustResume(replicaCount int) bool {
	isExempt := func(member memberFacts) bool {
		// A leader of two voters sends a learner only committed entries.
		isImpossible := len(s.configuration.Voters) == 2 && member == s.members[2] && member.acknowledgedIndex > s.findCommitIndex()
		return member.fault == noAnswer || (isImpossible && !s.configuration.IsVoter(3))
	}
	return !slices.ContainsFunc(s.members, isExempt) &&
		s.countVoters(currentCopy, emptyDisk, partialDisk, recordedLoss, oldCopy, oldImage) <= replicaCount/2
}

var enumeratedConfigurations = map[string]struct {
	replicaCount           int
	memberCount, maxIndex  uint64
	voters, outgoingVoters []uint64
}{
	"three voters":        {3, 3, 4, []uint64{1, 2, 3}, nil},
	"two voters of three": {3, 3, 4, []uint64{1, 2}, nil},
	"demotion":            {3, 3, 4, []uint64{1, 2}, []uint64{1, 2, 3}},
	"own promotion":       {3, 3, 4, []uint64{1, 2, 3}, []uint64{2, 3}},
	"move":                {3, 4, 3, []uint64{1, 2, 4}, []uint64{1, 2, 3}},
	"own removal":         {3, 4, 3, []uint64{2, 3, 4}, []uint64{1, 2, 3}},
	"learner of three":    {3, 4, 3, []uint64{2, 3, 4}, nil},
	"learner of two":      {3, 3, 4, []uint64{2, 3}, nil},
	"five voters":         {5, 5, 3, []uint64{1, 2, 3, 4, 5}, nil},
	"learner of four":     {5, 5, 3, []uint64{2, 3, 4, 5}, nil},
	"four voters of five": {5, 4, 4, []uint64{1, 2, 3, 4}, nil},
	"three of five":       {5, 4, 4, []uint64{1, 2, 3}, nil},
	"second demotion":     {5, 4, 4, []uint64{1, 2, 3}, []uint64{1, 2, 3, 4}},
	"promotion to four":   {5, 4, 4, []uint64{1, 2, 3, 4}, []uint64{2, 3, 4}},
	"three to five":       {3, 5, 3, []uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3}},
}

func TestEveryDecisionKeepsTheCommittedEntries(t *testing.T) {
	for name, test := range enumeratedConfigurations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			actionCounts := map[Action]int{}
			c := newConfigurationOfCount(test.replicaCount, test.memberCount, test.voters, test.outgoingVoters)
			for s := range listScenarios(c, test.maxIndex) {
				decision := DecideRecovery(s.newInput())
				actionCounts[decision.Action]++
				if problem := s.checkDecision(decision, test.replicaCount); problem != "" {
					t.Fatalf("%s: members %v, decision %+v", problem, s.members, decision)
				}
			}
			t.Logf("decisions by action: %v", actionCounts)
			require.Len(t, actionCounts, 3, "expected Wait, Join and HaltLostQuorum")
		})
	}
}

// checkDecision returns the violated property, or an empty string.
func (s scenario) checkDecision(decision Decision, replicaCount int) string {
	// Raft itself refuses a candidate whose log ends before the local one.
	minElectedIndex := max(decision.Floor.Index, s.members[0].report.Last.Index)
	switch commitIndex := s.findCommitIndex(); {
	case decision.Action != Join && s.mustResume(replicaCount):
		return "the replica does not resume"
	case decision.Action != Join || !s.isProtected(replicaCount):
		return ""
	case minElectedIndex < commitIndex:
		return "the replica can vote for a log without a committed entry"
	case decision.Term < commitIndex:
		return "the replica can follow a deposed leader"
	default:
		return ""
	}
}

// isIntact reports whether the member runs on its own disk, and that has the entry at trustedIndex.
func (m memberFacts) isIntact(trustedIndex uint64) bool {
	return m.fault == noFault || (m.fault == restart && m.acknowledgedIndex >= trustedIndex)
}

func (s scenario) hasIntactMajorities(trustedIndex uint64) bool {
	for _, voters := range [][]uint64{s.configuration.Voters, s.configuration.OutgoingVoters} {
		others := slices.DeleteFunc(slices.Clone(voters), func(node uint64) bool { return s.members[node-1].isIntact(trustedIndex) })
		if len(others) > 0 && len(voters)-len(others) < s.getQuorumSize(voters) {
			return false
		}
	}
	return true
}

// The assumption excludes only the images that have the trusted entry.
func TestEveryIntactMajorityResumesWithoutDiskRollback(t *testing.T) {
	const trustedIndex = configurationIndex + 1
	isExcluded := func(m memberFacts) bool { return m.fault == oldImage && m.report.Last.Index >= trustedIndex }
	for name, test := range enumeratedConfigurations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newConfigurationOfCount(test.replicaCount, test.memberCount, test.voters, test.outgoingVoters)
			c.TrustedPosition = storagepb.EncodePosition(newPosition(trustedIndex))
			for s := range listScenarios(c, test.maxIndex) {
				if slices.ContainsFunc(s.members, isExcluded) {
					continue
				}
				decision := DecideRecovery(s.newInput())
				problem := s.checkDecision(decision, test.replicaCount)
				if decision.Action == Wait && s.members[0].isIntact(trustedIndex) && s.hasIntactMajorities(trustedIndex) {
					problem = "an intact majority waits"
				}
				if problem != "" {
					t.Fatalf("%s with the setting: members %v, decision %+v", problem, s.members, decision)
				}
			}
		})
	}
}

// The default cannot be more available: whenever one of three voters waits for a silent one, the same reports also
// arise where a single lost disk and the silent voter held a commit.
func TestEveryWaitOfThreeVotersIsNecessary(t *testing.T) {
	const maxIndex = 4
	isNecessary := map[string]bool{}
	for s := range listScenarios(newConfiguration(3, []uint64{1, 2, 3}, nil), maxIndex) {
		lastIndex := uint64(0)
		for index, member := range s.members {
			lastIndex = max(lastIndex, member.report.GetLast().GetIndex())
			if member.fault == oldImage { // It may lack any number of entries.
				s.members[index].acknowledgedIndex = maxIndex
			}
		}
		isSingleLoss := s.countVoters(currentCopy, oldCopy, partialDisk, recordedLoss) == 0 && s.countVoters(emptyDisk, oldImage) <= 1
		if isSingleLoss && lastIndex < maxIndex && DecideRecovery(s.newInput()).Action == Wait {
			reports := fmt.Sprint(s.members[0].report, "|", s.members[1].report, "|", s.members[2].report)
			isNecessary[reports] = isNecessary[reports] || lastIndex < s.findCommitIndex()
		}
	}
	require.NotEmpty(t, isNecessary)
	for reports, isWaitNecessary := range isNecessary {
		require.True(t, isWaitNecessary, "reports %s", reports)
	}
}
