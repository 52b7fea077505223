package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

func TestKeyIsReadableWhileTheStatusShardOfItsWriteIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitInDoubt(putCounter(s.keys[0], 1))
		read := s.startRead(s.addClient(), s.keys[0])()
		knownbug.ExpectFailure(s.t, "key-blocked-by-status-shard", func(t require.TestingT) { require.NoError(t, read.Err) })
	}, shortenCommitWindow)
}
