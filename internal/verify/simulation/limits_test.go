package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

func TestKeyIsReadableWhileTheStatusShardOfItsWriteIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitInDoubt(putCounter(s.keys[0], 1))
		read := s.startRead(s.addClient(), s.keys[0])()
		knownbug.ExpectFailure(s.t, "key-blocked-by-status-shard", func(t require.TestingT) { require.NoError(t, read.Err) })
	}, shortenCommitWindow)
}

// The clock of the card's agent stops before the read, and that of the reader during it.
func TestRealTimeOrderWhileTwoClocksStopInTurn(t *testing.T) {
	s := newScenario(t, 0, nil)
	reader, cardHost := s.addInformedClient(), s.getNewestHost(1)
	cardHost.adjustClock(0, 0)
	s.runFor(50 * time.Millisecond)
	cardHost.adjustClock(0, 1)
	s.advanceClock(0, time.Minute)
	cardReads := s.holdCardRequests(reader)
	var read *writer.Read
	reader.host.runStep(func() { reader.readKeys(selectAll(s.keys[:2]...), nil, func(result *writer.Read) { read = result }) })
	s.runFor(10 * time.Millisecond)
	reader.host.adjustClock(0, 0)
	s.commitInversion(putCounter(s.keys[1], 2))
	s.runFor(100 * time.Millisecond)
	reader.host.adjustClock(0, 1)
	cardReads.deliverAll()
	s.runFor(time.Second)
	s.NotNil(read)
	s.NoError(read.Err)
	knownbug.ExpectFailure(t, "real-time-order-needs-clocks", func(t require.TestingT) {
		require.NotEqual(t, []int64{1, 2}, getCounters(read.Result.States), "the old access list with the new card")
	})
}
