package agent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// listTestKeys returns keyCount keys of shard 0, other than testKey.
func listTestKeys(keyCount int) (keys []string) {
	for index := 0; len(keys) < keyCount; index++ {
		if key := fmt.Sprint("key/", index); record.GetKeyShard(key, testShardCount) == 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestEveryGuardCoversMaxCommitTsOfReply(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(requireAbsent("a"), setField("a"), func(request *message.PrepareRequest) {
		request.Keys = append(request.Keys, &message.KeyPrepare{Key: listTestKeys(1)[0], Conditions: request.Keys[0].Conditions})
	}).run(h)
	require.Equal(t, []string{"T1 prepared"}, h.events)
	guards := h.agent.findAttempt(t1.getAttempt(1).Decode()).guards
	require.Len(t, guards, 2)
	for _, g := range guards {
		require.GreaterOrEqual(t, g.maxCommitTs, h.lastReply.GetPrepareReply().MaxCommitTs)
	}
}
