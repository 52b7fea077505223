// Package commitgossip keeps the latest commit of each shard that a node has heard of. Nodes without a replica thus expose
// replicas that have all been rolled back. docs/internals/rollback-detection.md has the argument.
package commitgossip

import (
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/base/continuity"
)

const (
	// MaxVoterCount bounds the voters on one side of a configuration.
	MaxVoterCount = 5
	// maxEarlierCommits bounds the commits of one shard that wait for Table.TakeEarlierCommits.
	maxEarlierCommits = 32
	// maxGenerationDistance separates the histories that a release without history IDs has started.
	maxGenerationDistance = 1 << 19
)

// Commit is an entry that the leader of its term has applied. The zero value states nothing.
type Commit struct {
	continuity.Position
	// Checksum is that of the entry's data, or 0 if it is unknown.
	Checksum uint32
	// IsForked means that no log can have both this commit and all that it must include. See mustInclude.
	IsForked bool
	// Voters are those of Generation, followed by zeros. Of a joint configuration, they are the incoming ones.
	Voters [MaxVoterCount]uint64
}

// mustInclude reports whether earlier is of the same history, and every quorum of its voters has a voter of c.
// Former replicas with old disks can have made any other commit by themselves, and must not stop the current ones.
func (c Commit) mustInclude(earlier Commit) bool {
	//mutation:knownCommit.history false 2,3 of 3
	if earlier.CommitIndex == 0 || earlier.HistoryID != c.HistoryID || c.Generation-earlier.Generation > maxGenerationDistance {
		return false
	}
	var voterCount, formerCount int
	for _, id := range earlier.Voters {
		if id == 0 {
			break
		}
		if voterCount++; !slices.Contains(c.Voters[:], id) {
			formerCount++
		}
	}
	//mutation:knownCommit.formerVoters replace voterCount/2 => voterCount
	return earlier.Generation == c.Generation || (voterCount > 0 && formerCount <= voterCount/2)
}

// Table is safe for concurrent use.
type Table struct {
	shards []shardCommits
	// hasChanged is indexed by shard. It is apart from shards, so that polling it loads few cache lines.
	hasChanged []atomic.Bool
}

type shardCommits struct {
	mutex  sync.Mutex
	latest Commit
	// earlier holds other commits that latest must include. It stays empty until hasReplica is set.
	earlier []Commit
	// distant holds those from before latest.PreviousTerm, at most one of each term and leader.
	distant    []Commit
	hasReplica bool
}

// NewTable returns a table without commits.
func NewTable(shardCount int) *Table {
	return &Table{shards: make([]shardCommits, shardCount), hasChanged: make([]atomic.Bool, shardCount)}
}

// HasChanged reports whether AddCommit has received another than the latest commit since the last TakeEarlierCommits.
func (t *Table) HasChanged(shard int) bool { return t.hasChanged[shard].Load() }

// GetLatestCommit returns the zero value if no commit of shard is known.
func (t *Table) GetLatestCommit(shard int) Commit {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest
}

// AddCommit keeps the later of commit and the known one, and marks it if the other one proves a fork.
func (t *Table) AddCommit(shard int, commit Commit) {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if commit != s.latest {
		t.hasChanged[shard].Store(true)
	}
	earlier := commit
	if continuity.ComparePositions(commit.Position, s.latest.Position) > 0 {
		earlier, s.latest = s.latest, commit
		isUnrelated := func(other Commit) bool { return !commit.mustInclude(other) }
		s.earlier, s.distant = slices.DeleteFunc(s.earlier, isUnrelated), slices.DeleteFunc(s.distant, isUnrelated)
	}
	if earlier == s.latest || !s.latest.mustInclude(earlier) {
		return
	}
	s.latest.IsForked = s.latest.IsForked || earlier.IsForked ||
		s.latest.GetLeader().Contradicts(earlier.Position) || earlier.GetLeader().Contradicts(s.latest.Position)
	if s.hasReplica && len(s.earlier) < maxEarlierCommits && !slices.Contains(s.earlier, earlier) {
		s.earlier = append(s.earlier, earlier)
	}
	if earlier.Term < s.latest.Term && earlier.Term != s.latest.PreviousTerm {
		s.addDistantCommit(earlier)
	}
}

func (s *shardCommits) addDistantCommit(commit Commit) {
	index := slices.IndexFunc(s.distant, func(other Commit) bool { return other.Term == commit.Term && other.LeaderID == commit.LeaderID })
	if index < 0 && len(s.distant) < maxEarlierCommits {
		s.distant = append(s.distant, commit)
	} else if index >= 0 && s.distant[index].CommitIndex < commit.CommitIndex {
		s.distant[index] = commit
	}
}

// TakeDistantCommits also returns the displaced commits that latest states nothing about, since they are from before its previous term.
func (t *Table) TakeDistantCommits(shard int) (latest Commit, distant []Commit) {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	distant, s.distant = s.distant, nil
	return s.latest, distant
}

// TakeEarlierCommits also returns the commits that latest has displaced since the last call, for a comparison with a log.
func (t *Table) TakeEarlierCommits(shard int) (latest Commit, earlier []Commit) {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.hasChanged[shard].Store(false)
	earlier, s.earlier, s.hasReplica = s.earlier, nil, true
	return s.latest, earlier
}
