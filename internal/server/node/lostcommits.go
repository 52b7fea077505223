package node

import (
	"context"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/continuity"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/storage/witness"
	"jubilee.example/jubilee/kv"
)

// Old replicas can be several terms beyond a lost commit when they hear of it, and have truncated their logs. The leaders that
// they have stored still expose the loss. docs/recovery.md has the argument.

const commitVerificationInterval = time.Second

// verifyDistantCommits passes the results of witness.Table.TakeDistantCommits to the leaders of their shards, until ctx ends.
func (n *Node) verifyDistantCommits(ctx context.Context, store *storage.Node) {
	for {
		select {
		case <-time.After(commitVerificationInterval):
		case <-ctx.Done():
			return
		}
		for shard := range n.leaders {
			leader := n.leaders[shard].Load()
			if leader == 0 {
				continue
			}
			latest, commits := n.gossiper.GetKnownCommits().TakeDistantCommits(shard)
			for _, commit := range commits {
				if leader == n.config.NodeID {
					n.compareWithStoredLeaders(store, shard, latest, commit)
				} else {
					n.gossiper.SendCommit(leader, shard, commit)
				}
			}
		}
	}
}

// compareWithStoredLeaders marks latest as forked if its log lacks commit. It repeats the comparison later unless latest is this node's.
func (n *Node) compareWithStoredLeaders(store *storage.Node, shard int, latest, commit witness.Commit) {
	table := n.gossiper.GetKnownCommits()
	isOwnTerm := func() bool {
		served := describeLeader(store.GetServedPosition(shard))
		return served.Term == latest.Term && served.ID == latest.LeaderID
	}
	known := continuity.Position{Term: commit.Term, LeaderID: commit.LeaderID, CommitIndex: commit.Index}
	store.Scan(shard, kv.ScanRequest{Start: getLeaderKey(commit.Term), End: getLeaderKey(latest.Term), Limit: 2}, func(page kv.ScanResult, err error) {
		if err != nil || !isOwnTerm() {
			table.AddCommit(shard, commit)
		} else if slices.ContainsFunc(page.Entries, func(entry kv.Entry) bool {
			leader, err := continuity.DecodeValue[continuity.Leader](entry.Value)
			return err == nil && leader.Contradicts(known)
		}) {
			//mutation:knownCommit.storedLeaders skip
			latest.IsForked = true
			table.AddCommit(shard, latest)
		}
	})
}
