package router

import (
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
)

const (
	// lookupTimeout bounds the wait for an answer, which a leader that only a relay reaches cannot give.
	lookupTimeout = time.Second
	// maxLookupCount bounds the remembered lookups of one shard.
	maxLookupCount = 256
)

// ErrLookupPending means that a leader has not yet said which leaders precede it.
var ErrLookupPending = errors.New("the earlier leaders of the shard are not known yet")

// leaderLookups holds the queries to the leaders of one shard.
type leaderLookups map[lookupKey]*leaderLookup

type lookupKey struct {
	firstTerm uint64
	current   continuity.Leader
}

type leaderLookup struct {
	sentAt     time.Time
	isAnswered bool
	recorded   [2]continuity.Leader
}

// verifyContinuity returns an error if current, or a leader before it in its log, contradicts known. It asks for those leaders.
// With needsProof it repeats the query until an answer has one.
func (l *leaderLookups) verifyContinuity(shard uint32, known continuity.Position, current continuity.Leader, needsProof bool, sendQuery func(continuity.Query)) error {
	if err := findContradiction(shard, known, current); err != nil {
		return err
	}
	key := lookupKey{known.Term, current}
	lookup := (*l)[key]
	lacksProof := needsProof && (lookup == nil || lookup.recorded[0].Term == 0)
	if lookup == nil || lacksProof && time.Since(lookup.sentAt) >= lookupTimeout {
		if *l == nil || len(*l) >= maxLookupCount {
			*l = leaderLookups{}
		}
		lookup = &leaderLookup{sentAt: time.Now()}
		(*l)[key] = lookup
		sendQuery(continuity.Query{Shard: shard, FirstTerm: known.Term})
	}
	if lacksProof || !lookup.isAnswered && time.Since(lookup.sentAt) < lookupTimeout {
		return ErrLookupPending
	}
	return findContradiction(shard, known, lookup.recorded[:]...)
}

func findContradiction(shard uint32, known continuity.Position, leaders ...continuity.Leader) error {
	for _, leader := range leaders {
		if leader.Contradicts(known) {
			return fmt.Errorf("shard %d runs on old copies of its disks: term %d starts at log index %d, but another leader has committed index %d in term %d",
				shard, leader.Term, leader.StartIndex, known.CommitIndex, known.Term)
		}
	}
	return nil
}

func (l *leaderLookups) receiveAnswer(answer continuity.Answer) bool {
	lookup := (*l)[lookupKey{answer.FirstTerm, answer.Current}]
	if lookup != nil {
		lookup.isAnswered, lookup.recorded = true, answer.Recorded
	}
	return lookup != nil
}
