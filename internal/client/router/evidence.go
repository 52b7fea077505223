package router

import (
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// tableRequestInterval is the least time between two requests for the placement table that session tokens cause.
const tableRequestInterval = 20 * time.Millisecond

var relayedQueryFeature = version.Feature{Name: "a leader query through a relay", Version: 5}

// ErrHistoryLost means that an operator has started a history of a shard that lacks a position. The TypeScript client matches its text.
var ErrHistoryLost = errors.New("the cluster has lost a part of the session's history")

// GetHistoryID returns the highest history ID in the accepted replies of all shards.
func (c *Client) GetHistoryID() uint64 { return c.positions.historyID.Load() }

// IsCurrentHistory reports whether no history may have started since evidence, as far as the client knows.
func (c *Client) IsCurrentHistory(evidence continuity.Evidence) bool {
	return c.GetHistoryID() == 0 || c.positions.isCurrentHistory(evidence)
}

// GetEvidence returns what the client knows of the placement table and of shard, which may be out of range.
func (c *Client) GetEvidence(shard int) continuity.Evidence {
	evidence := continuity.Evidence{TableVersion: max(c.follower.GetLatestVersion(), c.positions.tableVersion.Load())}
	if shard >= 0 && shard < len(c.positions.shards) {
		evidence.Shard, evidence.Position = uint32(shard), c.positions.getPosition(shard)
	}
	return evidence
}

// HasVerified reports whether VerifyTable and VerifyPosition would succeed.
func (c *Client) HasVerified(evidence continuity.Evidence) bool {
	return c.follower.GetPlacement().GetVersion() >= evidence.TableVersion && c.VerifyPosition(evidence) == nil
}

// VerifyTable returns an error, and requests a newer table, if the client's is older than that of evidence.
// With that table, the client refuses the earlier configurations of every shard.
func (c *Client) VerifyTable(evidence continuity.Evidence) error {
	version := c.follower.GetPlacement().GetVersion()
	if version >= evidence.TableVersion {
		return nil
	}
	if last := c.tableRequestedAt.Load(); (last == nil || time.Since(*last) >= tableRequestInterval) && c.tableRequestedAt.CompareAndSwap(last, new(time.Now())) {
		// Successive requests go to the leaders of successive shards, since any node can be down.
		leader, _ := c.table.GetLeader(int(c.tableRequestCount.Add(1)-1+evidence.Shard) % len(c.positions.shards))
		c.transport.Send(leader, transport.ChannelPlacement, c.follower.NewRequest(), 0)
		c.follower.RequestRefresh()
	}
	return fmt.Errorf("the placement table has version %d, but had %d", version, evidence.TableVersion)
}

// VerifyPosition returns an error unless the replies so far show that the shard of evidence continues its position.
func (c *Client) VerifyPosition(evidence continuity.Evidence) error {
	return c.positions.verifyPosition(evidence, func(query continuity.Query) {
		leader, _ := c.table.GetLeader(int(query.Shard))
		c.sendQuery(leader, query)
	})
}

func (c *Client) refusesReply(from topology.NodeID, reply *message.Message) bool {
	return c.positions.refusesReply(reply, func(query continuity.Query) { c.sendQuery(from, query) })
}

// sendQuery takes the path of the requests to node. Otherwise every client of a large cluster would dial each new leader.
func (c *Client) sendQuery(node topology.NodeID, query continuity.Query) {
	encoded := continuity.EncodeValue(query)
	relayed := &message.Message{Body: &message.Message_LeaderQuery{LeaderQuery: encoded}}
	if !c.versionGate.PermitsFeature(relayedQueryFeature) || !c.relays.TryRelay(node, relayed) {
		c.transport.Send(node, transport.ChannelLeaders, transport.Bytes(encoded), 0)
	}
}

// handleAnswer retransmits the requests whose replies were dropped during the lookup.
func (c *Client) handleAnswer(connection *transport.Connection, payload []byte) {
	if answer, err := continuity.DecodeValue[continuity.Answer](payload); err != nil {
		connection.Refuse(err)
	} else if c.positions.receiveAnswer(answer) {
		c.receiver.HandleConnectionLoss([]int{int(answer.Shard)})
	}
}
