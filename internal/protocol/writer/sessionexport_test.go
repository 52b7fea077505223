package writer

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestExportDuringASettlementHasTheTimestampOfTheRemovedID(t *testing.T) {
	for range 200 {
		session, exported := &Session{}, make(chan uint64)
		session.AddUnknownID(record.NewID(1, 1, 1))
		session.mutex.Lock()
		go func() {
			timestamp, _ := session.ExportHistory()
			exported <- timestamp
		}()
		runtime.Gosched()
		session.RaiseToken(7)
		session.unknownIDs = nil
		session.mutex.Unlock()
		require.EqualValues(t, 7, <-exported)
	}
}
