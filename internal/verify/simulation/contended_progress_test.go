package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
)

func TestContendedProgressWithIDsThatExpireInTheLockQueue(t *testing.T) {
	for seed := range uint64(8) {
		s := newScenario(t, seed, []func(*agent.Config){func(config *agent.Config) {
			config.IDRetention, config.CollectInterval = time.Millisecond, time.Millisecond
		}})
		s.stopFaults()
		s.checkContendedProgress()
		s.requireNoViolation()
	}
}
