package jubilee_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// faultTimeout is the deadline of calls that are expected to time out. Their tests need synctest:
// in real time, a call on a busy machine can expire before it reaches the injected fault.
const faultTimeout = 2 * time.Second

func startCluster(t testing.TB) *jubileetest.Cluster {
	t.Helper()
	cluster, err := jubileetest.StartCluster(jubileetest.Options{Client: jubilee.Options{DefaultTimeout: time.Minute}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func newFaultContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), faultTimeout)
	t.Cleanup(cancel)
	return ctx
}

// findKey returns a key on shard that begins with prefix.
func findKey(cluster *jubileetest.Cluster, prefix string, shard int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprintf("%s/%d", prefix, suffix); cluster.GetKeyShard(key) == shard {
			return key
		}
	}
}

func generateID(t *testing.T, cluster *jubileetest.Cluster, homeKeys ...string) jubilee.TransactionID {
	t.Helper()
	id, err := cluster.Client.NewTransactionID(t.Context(), homeKeys...)
	require.NoError(t, err)
	return id
}

func commitWrites(t testing.TB, session *jubilee.Session, writes ...jubilee.Write) jubilee.CommitResult {
	t.Helper()
	result, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: writes})
	require.NoError(t, err)
	return result
}

func readItem(t *testing.T, session *jubilee.Session, key string) jubilee.Item {
	t.Helper()
	result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	require.NoError(t, err)
	return result.Items[0]
}

func newIncrement(id jubilee.TransactionID, key string) jubilee.CommitRequest {
	return jubilee.CommitRequest{ID: id, Writes: []jubilee.Write{jubilee.AddCounter(key, "count", 1)}}
}

func encodeNumber(number int) []byte { return []byte(strconv.Itoa(number)) }

// decodeNumber returns 0 for an absent item.
func decodeNumber(item jubilee.Item) int {
	number, _ := strconv.Atoi(string(item.Value))
	return number
}
