package coordinator

import (
	"os"
	"sync/atomic"
	"time"
)

// minProbeInterval bounds the cost of probes.
const minProbeInterval = 5 * time.Millisecond

// schedulerProbe measures how long a connection with input waits for the network poller and a CPU. It
// sends itself a byte through a pipe, which waits in the same queues. It is safe for concurrent use.
type schedulerProbe struct {
	writer     *os.File
	isInFlight atomic.Bool
	sentAt     atomic.Int64
}

// startReceiving must precede the first call. The probe ends when p.writer is closed.
func (p *schedulerProbe) startReceiving() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	p.writer = writer
	go func() {
		defer reader.Close()
		for buffer := []byte{0}; ; p.isInFlight.Store(false) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	return nil
}

// measureDelay returns the age of the probe in flight. If there is none, it sends one.
func (p *schedulerProbe) measureDelay(now time.Duration) time.Duration {
	isInFlight, sentAt := p.isInFlight.Load(), p.sentAt.Load()
	age := now - time.Duration(sentAt)
	if isInFlight {
		return age
	}
	if age >= minProbeInterval && p.sentAt.CompareAndSwap(sentAt, int64(now)) {
		p.isInFlight.Store(true)
		if _, err := p.writer.Write([]byte{0}); err != nil {
			p.isInFlight.Store(false)
		}
	}
	return 0
}
