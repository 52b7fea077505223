package keyscan

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/token"
)

// busyShards answers key scans after roundTrip, as shards with foreground load and keyCount keys each.
type busyShards struct {
	receiver  router.Receiver
	roundTrip time.Duration
	keyCount  int
	// sentKeyCount omits the replies to retransmissions.
	sentKeyCount atomic.Int64
	requestIDs   sync.Map
}

func (b *busyShards) Send(request *message.Message, _ bool) bool {
	scan, page := request.GetKeyScan(), &message.KeyScanReply{}
	if _, isCopy := b.requestIDs.LoadOrStore(request.RequestId, true); isCopy {
		return true
	}
	for index := 0; scan != nil && index < b.keyCount && page.NextStartAfter == ""; index++ {
		if key := fmt.Sprintf("%04d/%04d", request.Shard, index); key > scan.StartAfter {
			if page.Keys = append(page.Keys, key); len(page.Keys) == int(scan.Limit) {
				page.NextStartAfter = key
			}
		}
	}
	b.sentKeyCount.Add(int64(len(page.Keys)))
	reply := &message.Message{Shard: request.Shard, RequestId: request.RequestId, HasForegroundLoad: true, Body: &message.Message_KeyScanReply{KeyScanReply: page}}
	if scan == nil { // A new client probes some shards.
		reply.Body = &message.Message_StatusReply{StatusReply: &message.StatusReply{Outcomes: []*message.Outcome{{}}}}
	}
	time.AfterFunc(b.roundTrip, func() { b.receiver.ReceiveReplies([]*message.Message{reply}) })
	return true
}

func (*busyShards) GetLeader(int) (topology.NodeID, time.Duration) { return 0, 0 }

func (*busyShards) Close() error { return nil }

func TestScanOfDistantBusyShardsTakesTimeInProportionToItsKeys(t *testing.T) {
	const shardCount = 2000
	for _, roundTrip := range []time.Duration{25 * time.Millisecond, 300 * time.Millisecond} {
		for _, keyCount := range []int{0, 1, 30} {
			synctest.Test(t, func(t *testing.T) {
				shards := &busyShards{roundTrip: roundTrip, keyCount: keyCount}
				handle, err := writerhost.NewHandle(writerhost.Cluster{
					ShardCount: shardCount, Tokens: token.NewCodec([]byte("secret"), "test"),
					Connect: func(receiver router.Receiver) (router.Router, error) {
						shards.receiver = receiver
						return shards, nil
					},
				}, writerhost.Options{})
				require.NoError(t, err)
				defer time.Sleep(roundTrip)
				defer handle.GetHost().Close()
				scan, err := New(handle.GetHost(), "", 0, 1)
				require.NoError(t, err)
				totalCount := shardCount * keyCount
				pageCount := shardCount/125 + totalCount/maxPageKeys + 1
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(pageCount)*(maxPause+4*roundTrip))
				defer cancel()
				keys := map[string]bool{}
				for page := (Page{}); !page.IsLast; {
					page, err = scan.FetchPage(ctx, page.End)
					require.NoError(t, err, "round trip %s, %d keys per shard", roundTrip, keyCount)
					for _, key := range page.Keys {
						require.False(t, keys[key], key)
						keys[key] = true
					}
				}
				require.Len(t, keys, totalCount)
				require.LessOrEqual(t, int(shards.sentKeyCount.Load()), totalCount+totalCount/10)
			})
		}
	}
}
