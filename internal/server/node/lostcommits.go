package node

import (
	"context"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/storage/commitgossip"
	"jubilee.example/jubilee/kv"
)

// Old replicas can be several terms beyond a lost commit when they hear of it, and have truncated their logs. The leaders that
// they have stored still expose the loss. docs/internals/rollback-detection.md has the argument.

const commitVerificationInterval = time.Second

// verifyDistantCommits passes the results of commitgossip.Table.TakeDistantCommits to the leaders of their shards, until ctx ends.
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
func (n *Node) compareWithStoredLeaders(store *storage.Node, shard int, latest, commit commitgossip.Commit) {
	table := n.gossiper.GetKnownCommits()
	isOwnTerm := func() bool {
		served := store.GetServedPosition(shard).GetLeader()
		return served.Term == latest.Term && served.ID == latest.LeaderID
	}
	store.Scan(shard, kv.ScanRequest{Start: getLeaderKey(commit.Term), End: getLeaderKey(latest.Term), Limit: 2}, func(page kv.ScanResult, err error) {
		if err != nil || !isOwnTerm() {
			table.AddCommit(shard, commit)
		} else if slices.ContainsFunc(page.Entries, func(entry kv.Entry) bool {
			leader, err := continuity.DecodeValue[continuity.Leader](entry.Value)
			return err == nil && leader.Contradicts(commit.Position)
		}) {
			//mutation:knownCommit.storedLeaders skip
			latest.IsForked = true
			table.AddCommit(shard, latest)
		}
	})
}
