// Package witness keeps the latest commit of each shard that a node has heard of. Nodes without a replica thus expose
// replicas that have all gone back. docs/recovery.md has the argument.
package witness

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// maxEarlierCommits bounds the commits of one shard that wait for Table.TakeEarlierCommits.
	maxEarlierCommits = 32
	// maxGenerationDistance separates the histories that a release without history IDs has started.
	maxGenerationDistance = 1 << 19
)

// Commit is an entry that the leader of its term has applied. The zero value states nothing.
type Commit struct {
	// HistoryID and Generation are those of that leader's configuration.
	HistoryID, Generation uint64
	Term, Index           uint64
	// StartIndex is that of the first entry of Term. PreviousTerm is that of the entry before it, or 0 if it is unknown.
	StartIndex, PreviousTerm uint64
	// LeaderID distinguishes the leaders that two copies of a shard have elected in the same term.
	LeaderID uint32
	// Checksum is that of the entry's data, or 0 if it is unknown.
	Checksum uint32
	// IsForked means that no log can have both this commit and all that it must include. See mustInclude.
	IsForked bool
	// Voters are those of Generation, followed by zeros. Of a joint configuration, they are the incoming ones.
	Voters [3]uint64
}

// CompareCommits orders commits by history, generation, term and index.
func CompareCommits(a, b Commit) int {
	return cmp.Or(cmp.Compare(a.HistoryID, b.HistoryID), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// mustInclude reports whether earlier is of the same history, and every quorum of its voters has a voter of c.
// Former replicas with old disks can have made any other commit by themselves, and must not stop the current ones.
func (c Commit) mustInclude(earlier Commit) bool {
	//mutation:knownCommit.history false 2,3 of 3
	if earlier.Index == 0 || earlier.HistoryID != c.HistoryID || c.Generation-earlier.Generation > maxGenerationDistance {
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

// contradicts reports whether provably no log has both commits.
func (c Commit) contradicts(other Commit) bool {
	switch {
	case c.Term < other.Term:
		return other.contradicts(c)
	case c.Term == other.Term:
		return c.LeaderID != other.LeaderID
	default:
		return c.StartIndex <= other.Index || (c.PreviousTerm != 0 && c.PreviousTerm < other.Term)
	}
}

// Table is safe for concurrent use.
type Table struct{ shards []shardCommits }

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
func NewTable(shardCount int) *Table { return &Table{shards: make([]shardCommits, shardCount)} }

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
	earlier := commit
	if CompareCommits(commit, s.latest) > 0 {
		earlier, s.latest = s.latest, commit
		isUnrelated := func(other Commit) bool { return !commit.mustInclude(other) }
		s.earlier, s.distant = slices.DeleteFunc(s.earlier, isUnrelated), slices.DeleteFunc(s.distant, isUnrelated)
	}
	if earlier == s.latest || !s.latest.mustInclude(earlier) {
		return
	}
	s.latest.IsForked = s.latest.IsForked || earlier.IsForked || s.latest.contradicts(earlier)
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
	} else if index >= 0 && s.distant[index].Index < commit.Index {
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
	earlier, s.earlier, s.hasReplica = s.earlier, nil, true
	return s.latest, earlier
}
