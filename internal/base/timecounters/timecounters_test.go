package timecounters

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSampleCoversTheCoresOfTheProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the counters of cores need /proc")
	}
	runtime.GC()
	sample := ReadSample()
	assert.Len(t, sample.Cores, runtime.NumCPU())
	for _, name := range []string{Elapsed, GC, CoreBusy} {
		assert.Positive(t, sample.Values[name], name)
	}
	assert.Positive(t, sample.Values[User]+sample.Values[System])
}
