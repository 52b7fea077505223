package backup

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/tools/objectstore"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func (c *testCluster) putRandomValues(keyCount, valueBytes int) {
	random := rand.NewChaCha8([32]byte{})
	for index := range keyCount {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		c.commitWrites(jubilee.PutValue(fmt.Sprint("large", index), value))
	}
}

func TestExportToS3RestartsWithoutPartsOfTheLostSnapshot(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	server, source := storeserver.StartS3(t), startCluster(t, 1)
	source.commitWrites(jubilee.PutValue("first", []byte("old")))
	source.putRandomValues(28, 1<<20) // The scan cannot end while the first part waits.
	var once sync.Once
	server.SetFaults(func(request *http.Request) storeserver.S3Fault {
		if request.URL.Query().Has("partNumber") {
			once.Do(func() {
				reply, err := source.callShard(t.Context(), testTimeout, 0, &message.SnapshotRequest{})
				if assert.NoError(t, err) && assert.Len(t, reply.Pins, 1) {
					_, err = source.ReleaseSnapshot(t.Context(), reply.Pins[0].SnapshotTs, testTimeout)
					assert.NoError(t, err)
				}
				source.commitWrites(jubilee.PutValue("first", []byte("new")))
			})
		}
		return storeserver.S3NoFault
	})
	result, err := source.ExportToFile(t.Context(), server.URL+"/export.jsonl", newOptions())
	require.NoError(t, err)
	require.EqualValues(t, 29, result.ItemCount)
	source.requireNoPin()
	imported := startCluster(t, 1)
	result, err = imported.Import(t.Context(), imported.client, server.URL+"/export.jsonl", SourceUnspecified, ConflictFail, newOptions().Options)
	require.NoError(t, err)
	require.EqualValues(t, 29, result.ItemCount)
	require.True(t, source.exportLines() == imported.exportLines())
}

// delayedBucket is an empty bucket that discards each object, one second after its last write.
type delayedBucket struct{ objectstore.Store }

func (delayedBucket) GetLocation(name string) string { return "s3://bucket/" + name }

func (delayedBucket) GetSize(context.Context, string) (int64, error) { return 0, fs.ErrNotExist }

func (delayedBucket) CreateObject(_ context.Context, _ string, write func(io.Writer) error) error {
	defer time.Sleep(time.Second)
	return write(io.Discard)
}

func TestUploadBudgetFollowsTheFileSize(t *testing.T) {
	t.Parallel()
	// The first two files have no estimate.
	for sizeBytes, expectedSeconds := range map[int]float64{100: 2, largeUploadBytes / 2: 3, 2 * largeUploadBytes: 5} {
		synctest.Test(t, func(t *testing.T) {
			budget, content, startTime := newUploadBudget(10), make([]byte, sizeBytes), time.Now()
			require.NoError(t, visitShards(t.Context(), listShards(0, 9), 10, func(ctx context.Context, _ int) error {
				return budget.createObject(ctx, delayedBucket{}, "file", func(output io.Writer) error {
					_, err := output.Write(content)
					return err
				})
			}))
			require.Equal(t, expectedSeconds, time.Since(startTime).Seconds(), "files of %d bytes", sizeBytes)
		})
	}
}

func TestShardFilesWaitForTheUploadBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		reader := startCluster(t, minLargeUploadCount+1).newSnapshotReader("backup", newOptions())
		defer reader.meter.finishRun()
		require.NoError(t, reader.pinSnapshot(t.Context()))
		files, startTime := shardFiles{store: delayedBucket{}, snapshot: reader.snapshot}, time.Now()
		require.NoError(t, reader.copyShards(t.Context(), listShards(0, reader.shardCount), func(ctx context.Context, shard int) error {
			_, err := files.writeShardFile(ctx, &reader, shard)
			return err
		}))
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second)
	})
}
