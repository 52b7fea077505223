package raft

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seeds", 200, "number of simulations")

// simulatedMember is a Group or an etcdMember.
type simulatedMember interface {
	Tick()
	Step(from uint64, message *Message)
	Flush()
	SendEmptyAppends()
	Propose(data []byte) bool
	TransferLeadership(id uint64)
	FinishSnapshot(id uint64, isInstalled bool)
	IsLeader() bool
	GetCommit() uint64
}

type pendingRead struct {
	group              *Group
	term, round, index uint64
	// minIndex was committed before the read started.
	minIndex uint64
}

// simulation runs one group under message loss, duplication and reordering, partitions, and crashes that drop unsynced writes.
type simulation struct {
	t       *testing.T
	random  *rand.Rand
	members Members
	// usesEtcd lets each restart change the implementation of a member, as in an upgrade or its rollback.
	usesEtcd   bool
	hosts      []*memoryHost
	nodes      []simulatedMember
	network    []envelope
	isolatedID uint64

	leaders map[uint64]uint64
	// committed starts at index 0. commitTerms has a term in which each element was known to be committed.
	committed   []Entry
	commitTerms []uint64
	reads       []pendingRead
	readCount   int
}

func (s *simulation) restartMember(index int) {
	host := s.hosts[index]
	host.diskState, host.held = host.durable, nil
	if s.nodes[index] = host.startGroup(s.members, s.random.Uint64()); s.usesEtcd && s.random.IntN(2) == 0 {
		s.nodes[index] = newEtcdMember(host, s.members)
	}
}

// finishStep collects the output of a member, and checks the safety properties of Raft.
func (s *simulation) finishStep(index int) {
	node, host := s.nodes[index], s.hosts[index]
	node.Flush()
	for _, sent := range host.takeSent() {
		if sent.to == host.id { // It does not outlast a crash.
			node.Step(host.id, &sent.Message)
			s.finishStep(index)
		} else if sent.from != s.isolatedID && sent.to != s.isolatedID {
			s.network = append(s.network, sent)
		}
	}
	for _, entry := range host.log[:node.GetCommit()-host.log[0].Index+1] {
		if int(entry.Index) == len(s.committed) {
			s.committed, s.commitTerms = append(s.committed, entry), append(s.commitTerms, host.term)
		} else if expected := s.committed[entry.Index]; expected.Term != entry.Term || (entry.Data != nil && !slices.Equal(expected.Data, entry.Data)) {
			s.t.Fatalf("member %d has committed %v, expected %v", host.id, entry, expected)
		}
	}
	if node.IsLeader() && s.leaders[host.term] != host.id {
		require.Zero(s.t, s.leaders[host.term], "second leader of term %d", host.term)
		s.leaders[host.term] = host.id
		for _, entry := range s.committed[host.log[0].Index:] {
			term, _ := host.GetTerm(entry.Index)
			require.True(s.t, term == entry.Term || s.commitTerms[entry.Index] >= host.term, "leader %d lacks entry %d", host.id, entry.Index)
		}
	}
	s.reads = slices.DeleteFunc(s.reads, func(read pendingRead) bool {
		isConfirmed := read.group.GetTerm() == read.term && read.group.GetConfirmedRound() >= read.round
		if isConfirmed {
			s.readCount++
			require.GreaterOrEqual(s.t, read.index, read.minIndex, "stale read")
		}
		return isConfirmed || !read.group.IsLeader()
	})
}

func (s *simulation) deliverMessage(offset int) {
	delivered := s.network[offset]
	s.network = slices.Delete(s.network, offset, offset+1)
	s.nodes[delivered.to-1].Step(delivered.from, &delivered.Message)
	s.finishStep(int(delivered.to - 1))
}

func (s *simulation) tickMember(index int) {
	s.nodes[index].Tick()
	s.nodes[index].SendEmptyAppends()
	if s.random.IntN(10) == 0 {
		s.nodes[index].FinishSnapshot(uint64(1+s.random.IntN(len(s.nodes))), s.random.IntN(2) == 0)
	}
}

func (s *simulation) runRandomStep() {
	index := s.random.IntN(len(s.nodes))
	node, host := s.nodes[index], s.hosts[index]
	group, isOwn := node.(*Group)
	switch draw := s.random.IntN(1000); {
	case draw < 500 && len(s.network) > 0:
		offset := s.random.IntN(min(len(s.network), 1<<s.random.IntN(5)))
		if draw < 30 {
			s.network = append(s.network, s.network[offset])
		} else if draw < 60 {
			s.network = slices.Delete(s.network, offset, offset+1)
			return
		}
		s.deliverMessage(offset)
	case draw < 700:
		s.tickMember(index)
	case draw < 860:
		host.syncDisk()
	case draw < 930:
		node.Propose(fmt.Append(nil, s.random.Uint32()))
	case draw < 975:
		if isOwn && group.IsLeader() && group.GetCommit() >= group.firstIndex {
			s.reads = append(s.reads, pendingRead{group, group.GetTerm(), group.StartRead(), group.GetCommit(), uint64(len(s.committed) - 1)})
		}
	case draw < 985:
		if isOwn {
			host.log = host.log[group.GetCommit()-host.log[0].Index:]
		}
	case draw < 992:
		node.TransferLeadership(uint64(1 + s.random.IntN(len(s.nodes))))
	case draw < 996:
		s.restartMember(index)
	default:
		s.isolatedID = uint64(s.random.IntN(2 * len(s.nodes)))
	}
	s.finishStep(index)
}

// requireProgress ends the faults, and waits until every member has committed a new entry.
func (s *simulation) requireProgress() {
	s.isolatedID = 0
	minIndex := uint64(len(s.committed))
	for tick := 0; slices.ContainsFunc(s.nodes, func(node simulatedMember) bool { return node.GetCommit() < minIndex }); tick++ {
		require.Less(s.t, tick, 300, "no progress")
		for index, node := range s.nodes {
			s.tickMember(index)
			node.Propose([]byte{1})
			s.hosts[index].syncDisk()
			for s.finishStep(index); len(s.network) > 0; {
				s.deliverMessage(0)
			}
		}
	}
}

func TestRandomFaultsKeepTheGuaranteesOfRaft(t *testing.T) {
	var commitCount, termCount, readCount int
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed) // The library draws its timeouts from that source.
			s := &simulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), usesEtcd: seed%2 == 0, leaders: map[uint64]uint64{}, committed: []Entry{{}}, commitTerms: []uint64{0},
			}
			for id := range []uint64{3, 3, 2, 5, 3}[seed%5] {
				s.members.Voters, s.hosts, s.nodes = append(s.members.Voters, id+1), append(s.hosts, newMemoryHost(id+1)), append(s.nodes, nil)
			}
			for index := range s.nodes {
				s.restartMember(index)
			}
			for range 10_000 {
				s.runRandomStep()
			}
			commitCount, termCount, readCount = commitCount+len(s.committed), termCount+len(s.leaders), readCount+s.readCount
			s.requireProgress()
		})
	}
	t.Logf("%d commits, %d leaders, %d reads", commitCount, termCount, readCount)
}
