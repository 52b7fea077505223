package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func newScenario(voters []uint64, faults ...fault) scenario {
	s := scenario{configuration: newConfiguration(uint64(len(faults)), voters, nil)}
	for index, memberFault := range faults {
		s.members = append(s.members, newMemberFacts(s.configuration, uint64(index+1), memberFault, 3))
	}
	return s
}

func TestRecordedCommitBeyondAllLogsHalts(t *testing.T) {
	for recordedIndex, expected := range map[uint64]Action{2: Join, 3: HaltLostQuorum} {
		for _, faults := range [][]fault{{recordedLoss, oldImage, oldImage}, {oldImage, recordedLoss, oldImage}} {
			s := newScenario([]uint64{1, 2, 3}, faults...)
			s.members[slices.Index(faults, recordedLoss)].report.LostCommitIndex = recordedIndex
			require.Equal(t, expected, DecideRecovery(s.newInput()).Action, "faults %v", faults)
		}
	}
}

// Among five, the other three voters may have committed the entry after they reported.
func TestAnnouncedCommitHaltsOnlyIfItNeededTheReporterOrTheReplica(t *testing.T) {
	for expected, s := range map[Action]scenario{
		HaltLostQuorum: newScenario([]uint64{1, 2, 3}, restart, noFault, noFault),
		Join:           newScenario([]uint64{1, 2, 3, 4, 5}, restart, noFault, noFault, noFault, noFault),
	} {
		s.members[1].report.AnnouncedCommit = storagepb.EncodePosition(newPosition(4))
		require.Equal(t, expected, DecideRecovery(s.newInput()).Action)
	}
}

func TestLearnerNeedsOnlyAnIntactQuorumUntilItsPromotionIsProposed(t *testing.T) {
	voters := []uint64{2, 3, 4}
	s := newScenario(voters, emptyDisk, noFault, noFault, noAnswer)
	s.configuration.TrustedPosition = s.configuration.Position
	require.Equal(t, Join, DecideRecovery(s.newInput()).Action)
	s.members[1].report.ProposedVoters = []uint64{1, 2, 3}
	require.Equal(t, Wait, DecideRecovery(s.newInput()).Action)
}

func TestOnlyATrustedReplicaDropsItsFloor(t *testing.T) {
	for localFault, expected := range map[fault]Position{restart: {}, partialDisk: newPosition(3), currentCopy: newPosition(3)} {
		input := newScenario([]uint64{1, 2, 3}, localFault, noFault, noFault).newInput()
		input.HasJoined, input.IsElectionStalled = true, true
		require.Equal(t, newPosition(3), DecideRecovery(input).Floor, "fault %q without the setting", localFault)
		input.Configuration.TrustedPosition = input.Configuration.Position
		require.Equal(t, expected, DecideRecovery(input).Floor, "fault %q", localFault)
	}
}

// The silent voter may be a leader that still counts an acknowledgment of the lost disk.
func TestEmptyVoterWaitsForEveryPossibleLeader(t *testing.T) {
	s := newScenario([]uint64{1, 2, 3, 4, 5}, emptyDisk, noFault, noFault, noFault, noAnswer)
	s.configuration.TrustedPosition = s.configuration.Position
	require.Equal(t, Wait, DecideRecovery(s.newInput()).Action)
}

// A current copy has applied entry 3, which the old copies lack. An old image looks like a replica that merely lags.
func TestQuorumOfCopiesWithoutAnAppliedEntryHalts(t *testing.T) {
	for _, test := range []struct {
		faults             []fault
		configurationIndex uint64
		expected           Action
	}{
		{[]fault{oldCopy, oldCopy, currentCopy}, 1, HaltLostQuorum}, {[]fault{currentCopy, oldCopy, oldCopy}, 1, HaltLostQuorum},
		{[]fault{oldCopy, currentCopy, currentCopy}, 1, Join}, {[]fault{oldCopy, oldImage, currentCopy}, 1, Join},
		{[]fault{oldCopy, oldCopy, currentCopy}, 3, Join},
	} {
		s := newScenario([]uint64{1, 2, 3}, test.faults...)
		s.configuration.Position = storagepb.EncodePosition(newPosition(test.configurationIndex))
		s.members[slices.Index(test.faults, currentCopy)].report.Applied = storagepb.EncodePosition(newPosition(3))
		require.Equal(t, test.expected, DecideRecovery(s.newInput()).Action, "%+v", test)
	}
}

func TestOnlyAPeerThatChecksItsDiskIDMayMissARevocation(t *testing.T) {
	for expectedDiskID, expected := range map[*uint64]bool{nil: false, new(uint64(0)): true} {
		input := Input{Configuration: &storagepb.Configuration{
			TrustedPosition: storagepb.EncodePosition(newPosition(3)), ClaimTrustedPosition: storagepb.EncodePosition(newPosition(1)),
		}}
		require.Equal(t, expected, input.isAssumedIntact(&Report{Last: storagepb.EncodePosition(newPosition(2)), ExpectedDiskId: expectedDiskID}))
	}
}
