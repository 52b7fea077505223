// Package witness keeps the latest commit of each shard that a node has heard of. Nodes without a replica thus expose
// replicas that have all gone back. docs/recovery.md has the argument.
package witness

import (
	"cmp"
	"slices"
	"sync"
)

// maxEarlierCommits bounds the commits of one shard that wait for Table.TakeEarlierCommits.
const maxEarlierCommits = 32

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
	// IsForked means that no log can have all commits of Generation.
	IsForked bool
}

// CompareCommits orders commits by history, generation, term and index.
func CompareCommits(a, b Commit) int {
	return cmp.Or(cmp.Compare(a.HistoryID, b.HistoryID), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// contradicts reports whether the log that has c provably lacks earlier.
func (c Commit) contradicts(earlier Commit) bool {
	if c.Term == earlier.Term {
		return c.LeaderID != earlier.LeaderID
	}
	return c.StartIndex <= earlier.Index || (c.PreviousTerm != 0 && c.PreviousTerm < earlier.Term)
}

// Table is safe for concurrent use.
type Table struct{ shards []shardCommits }

type shardCommits struct {
	mutex  sync.Mutex
	latest Commit
	// earlier holds other commits of the generation of latest. It stays empty until hasReplica is set.
	earlier    []Commit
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

// AddCommit keeps the later of commit and the known one. It compares only those of one generation, so that former
// replicas with old disks cannot stop the current ones.
func (t *Table) AddCommit(shard int, commit Commit) {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSameGeneration := commit.HistoryID == s.latest.HistoryID && commit.Generation == s.latest.Generation
	earlier := commit
	if CompareCommits(commit, s.latest) > 0 {
		if earlier, s.latest = s.latest, commit; !isSameGeneration {
			s.earlier = nil
		}
	}
	if !isSameGeneration || earlier.Index == 0 || earlier == s.latest {
		return
	}
	s.latest.IsForked = s.latest.IsForked || earlier.IsForked || s.latest.contradicts(earlier)
	if s.hasReplica && len(s.earlier) < maxEarlierCommits && !slices.Contains(s.earlier, earlier) {
		s.earlier = append(s.earlier, earlier)
	}
}

// TakeEarlierCommits also returns the commits that latest has displaced since the last call, for a comparison with a log.
func (t *Table) TakeEarlierCommits(shard int) (latest Commit, earlier []Commit) {
	s := &t.shards[shard]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlier, s.earlier, s.hasReplica = s.earlier, nil, true
	return s.latest, earlier
}
