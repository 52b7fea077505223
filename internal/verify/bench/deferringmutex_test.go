package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

func TestMeterCountsRepliesThatArriveWhileItIsLocked(t *testing.T) {
	start := time.Now()
	m := newMeter(start, time.Second)
	m.mutex.Lock()
	m.addReply(&workload.Transaction{Kind: workload.Read}, &reply{outcome: history.OutcomeOK}, start, start)
	m.addUnstarted(failureShed, 2, start)
	m.mutex.Unlock()

	summary := m.summarize()
	assert.EqualValues(t, 1, summary.SucceededCount)
	assert.EqualValues(t, 2, summary.Failures[failureShed])
}
