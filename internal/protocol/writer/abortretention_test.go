package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestRetainedAbortsAreBounded(t *testing.T) {
	var session Session
	for index := range int64(maxRetainedAbortCount + 1) {
		id := record.NewID(index, 1, 1)
		session.AddUnknownID(id)
		session.saveFirstAbortReport(id, session.getFirstAbortReport(id))
		session.reportAbort(id)
	}
	require.Len(t, session.abortedCommitReports, maxRetainedAbortCount)
	require.Empty(t, session.getRetainedAborts(record.NewID(0, 1, 1)))
	require.Len(t, session.getRetainedAborts(record.NewID(1, 1, 1)), maxRetainedAbortCount-1)
}
