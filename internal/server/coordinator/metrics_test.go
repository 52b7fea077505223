package coordinator

import (
	"testing"
	"time"
)

func BenchmarkRecordCall(b *testing.B) {
	m := newMetrics()
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			var err error
			m.read.recordCall(time.Now(), &err)
		}
	})
}
