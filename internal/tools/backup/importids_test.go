package backup

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

func (c *testCluster) exportContent() string {
	var output bytes.Buffer
	_, err := c.ExportToStream(c.t.Context(), &output, newOptions())
	require.NoError(c.t, err)
	return output.String()
}

func (c *testCluster) importFromSource(lines string, source Source, options SnapshotOptions) error {
	_, err := c.Import(c.t.Context(), c.client, writeTemporaryFile(c.t, lines), source, ConflictFail, options.Options)
	return err
}

func TestRetryAfterImportDoesNotApplyAgain(t *testing.T) {
	t.Parallel()
	source, target, idTime := startCluster(t, 2), startCluster(t, 3), time.Now().Add(-time.Second)
	exported, own, ownAborted := newTransfer(idTime, 0), newTransfer(idTime, 1), newTransfer(idTime, 2)
	own.Writes = own.Writes[1:]
	require.NoError(t, source.commitRequest(exported))
	require.NoError(t, target.commitRequest(own))
	_, err := target.client.NewSession().Settle(t.Context(), ownAborted.ID)
	require.NoError(t, err)

	target.importLines(source.exportContent())
	target.restartAgents()
	for range 2 {
		err := target.commitRequest(exported)
		require.ErrorIs(t, err, jubilee.ErrIDOutOfRange)
		require.NotErrorIs(t, err, jubilee.ErrNotCommitted)
		outcome, err := target.client.NewSession().Settle(t.Context(), exported.ID)
		require.NoError(t, err)
		require.Equal(t, jubilee.OutcomeExpired, outcome.Outcome)
	}
	target.requireCounter(1)
	require.NoError(t, target.commitRequest(own))
	require.ErrorIs(t, target.commitRequest(ownAborted), jubilee.ErrAborted)
	require.NoError(t, target.commitRequest(newIncrement(time.Now(), 3)))
}

func TestImportOfOtherFileExpiresNoLaterID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.importLines(generateLines(1))
	require.NoError(t, c.commitRequest(newIncrement(time.Now(), 0)))
}

func TestImportOfOtherFileExpiresNoID(t *testing.T) {
	t.Parallel()
	c, idTime := startCluster(t, 1), time.Now().Add(-time.Minute)
	c.importLines(`{"key":"a","value":"","id_horizon":"2000-01-01T00:00:00Z"}`)
	require.NoError(t, c.commitRequest(newIncrement(idTime, 0)))
	c.importLines(generateLines(1))
	require.NoError(t, c.commitRequest(newIncrement(idTime, 1)))
}

func TestImportWaitsForIDsAheadOfClusterTime(t *testing.T) {
	t.Parallel()
	var offsetMs atomic.Int64
	source, target := startCluster(t, 2), startClusterWithClock(t, 3, func() int64 { return time.Now().UnixMilli() + offsetMs.Load() })
	increment := newIncrement(time.Now().Add(5*time.Minute), 0)
	require.NoError(t, source.commitRequest(increment))
	content := source.exportContent()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := target.Import(ctx, target.client, writeTemporaryFile(t, content), SourceOther, ConflictFail, newOptions().Options)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Empty(t, target.listStoreKeys(record.DataKeyPrefix))
	require.NoError(t, target.commitRequest(jubilee.CommitRequest{ID: newIncrement(time.Now(), 1).ID, Writes: []jubilee.Write{jubilee.PutValue("live", nil)}}))

	offsetMs.Store((6 * time.Minute).Milliseconds())
	target.importLines(content)
	require.ErrorIs(t, target.commitRequest(increment), jubilee.ErrIDOutOfRange)
	target.requireCounter(1)

	content = fmt.Sprintf(`{"key":"a","value":"","id_horizon":%q}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	_, err = target.Import(t.Context(), target.client, writeTemporaryFile(t, content), SourceOther, ConflictFail, newOptions().Options)
	require.ErrorContains(t, err, "ahead of the cluster time")
}

// retryAfterImportWithoutIDHorizon returns the exported lines, and those after the retry of the first of requests.
func retryAfterImportWithoutIDHorizon(t *testing.T, requests ...jubilee.CommitRequest) (expected, actual string) {
	source, target := startCluster(t, 1), startCluster(t, 1)
	for _, request := range requests {
		require.NoError(t, source.commitRequest(request))
	}
	expected = source.exportLines()
	require.NoError(t, target.importFromSource(expected, SourceOldExport, newOptions()))
	_ = target.commitRequest(requests[0]) // A refusal is right too.
	return expected, target.exportLines()
}

func TestRetryAfterImportWithoutIDHorizonDoesNotApplyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, actual := retryAfterImportWithoutIDHorizon(t, newIncrement(time.Now(), 0))
		require.Equal(t, expected, actual)
	})
}

func TestRetryOfFutureIDAfterImportWithoutIDHorizonDoesNotApplyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, actual := retryAfterImportWithoutIDHorizon(t, newIncrement(time.Now().Add(9*time.Minute), 0))
		require.Equal(t, expected, actual)
	})
}

func TestRetryOfFutureIDAfterImportWithoutCountersDoesNotApplyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := jubilee.CommitRequest{ID: newIncrement(time.Now().Add(5*time.Minute), 0).ID, Writes: []jubilee.Write{jubilee.PutValue("a", []byte("first"))}}
		expected, actual := retryAfterImportWithoutIDHorizon(t, first, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("a", []byte("second"))}})
		require.Equal(t, expected, actual)
	})
}

func TestImportOfHandwrittenCountersDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startTime := startCluster(t, 1), time.Now()
		c.importLines(`{"key":"a","counters":{"n":1}}` + "\n" + `{"key": "b", "counters": {"n": "1"}}` + "\n" + `{"key":"c","fields":{"n":"1"}}` + "\n")
		c.importLines(`{"key":"d","counters":{"n":"1"}}` + "\n")
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestImportWithoutIDHorizonRequiresSource(t *testing.T) {
	t.Parallel()
	c, idTime := startCluster(t, 1), time.Now().Add(-time.Minute)
	err := c.importFromSource(generateLines(1), SourceUnspecified, newOptions())
	require.ErrorIs(t, err, ErrInvalidInput)
	require.ErrorContains(t, err, "--source=other")
	require.ErrorContains(t, err, "--source=old-export")
	require.Empty(t, c.listStoreKeys(record.DataKeyPrefix))
	require.NoError(t, c.importFromSource(`{"key":"a","value":"","id_horizon":"2000-01-01T00:00:00Z"}`, SourceUnspecified, newOptions()))
	require.NoError(t, c.commitRequest(newIncrement(idTime, 0)))
}

// createImportProgress stores the progress item of an import of lines that has loaded nothing.
func (c *testCluster) createImportProgress(lines string, fields map[string][]byte) {
	digest, err := parseItems(c.t.Context(), strings.NewReader(lines), partitioning{}, func(*lineGroup) error { return nil })
	require.NoError(c.t, err)
	key := formatProgressKey("import", digest)
	c.commitWrites(jubilee.PutItem(key, nil, fields, nil), newStartedWrite(key))
}

func TestResumedImportOfAnEarlierReleaseExpiresTheIDsOfItsFile(t *testing.T) {
	for release, fields := range map[string]map[string][]byte{"0.3.0": nil, "0.4.0": {idsExpiredField: nil}} {
		synctest.Test(t, func(t *testing.T) {
			source, target, increment := startCluster(t, 1), startCluster(t, 1), newIncrement(time.Now().Add(5*time.Minute), 0)
			require.NoError(t, source.commitRequest(increment))
			content := source.exportLines()
			target.createImportProgress(content, fields)
			require.NoError(t, target.importFromSource(content, SourceOldExport, newResumeOptions()), release)
			require.ErrorIs(t, target.commitRequest(increment), jubilee.ErrIDOutOfRange, release)
			target.requireCounter(1)
		})
	}
}

func TestResumedImportRequiresSourceOnlyIfItsReleaseExpiredNoID(t *testing.T) {
	t.Parallel()
	c, idTime := startCluster(t, 1), time.Now().Add(-time.Minute)
	c.createImportProgress(generateLines(1), nil)
	require.ErrorIs(t, c.importFromSource(generateLines(1), SourceUnspecified, newResumeOptions()), errSourceRequired)
	c.createImportProgress(generateLines(2), map[string][]byte{idsExpiredField: nil})
	require.NoError(t, c.importFromSource(generateLines(2), SourceUnspecified, newResumeOptions()))
	require.NoError(t, c.commitRequest(newIncrement(idTime, 0)))
}

func TestResumedImportOfOldExportDoesNotWaitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.commitWrites(jubilee.PutValue("key0000", nil))
		require.ErrorIs(t, c.importFromSource(generateLines(1), SourceOldExport, newOptions()), ErrConflict)
		c.commitWrites(jubilee.DeleteKey("key0000"))
		startTime := time.Now()
		require.NoError(t, c.importFromSource(generateLines(1), SourceOldExport, newResumeOptions()))
		require.Less(t, time.Since(startTime), time.Second)
	})
}
