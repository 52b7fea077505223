package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/config/credentials"
)

const (
	// MaxFaultDelay is the largest Faults.MaxDelay.
	MaxFaultDelay = time.Minute
	// maxReorderDelay is the longest time for which a reordered frame lets others pass.
	maxReorderDelay = 10 * time.Millisecond
	// maxDelayedBytes bounds the frames that faults hold back. Further ones are dropped. Each counts
	// as delayedFrameOverheadBytes more than its payload, for its timer.
	maxDelayedBytes           = 256 << 20
	delayedFrameOverheadBytes = 256
)

// Faults describes the faults that a Transport injects into whole frames, on every channel except
// ChannelAdmin. The zero value means none. Each probability applies to each frame that is sent, and
// to each that is received.
type Faults struct {
	DropProbability, DuplicateProbability float64
	// A reordered frame is held for up to 10 ms, while later ones pass.
	ReorderProbability float64
	// A delayed frame is held for a uniformly random time up to MaxDelay.
	DelayProbability float64
	MaxDelay         time.Duration
	// Seed initializes the random source.
	Seed uint64

	// BlockedDestinations and BlockedSources list the storage nodes to which, and from which, every
	// frame is dropped.
	BlockedDestinations, BlockedSources []NodeID
	// BlocksSendingToClients and BlocksReceivingFromClients do the same for all other peers.
	BlocksSendingToClients, BlocksReceivingFromClients bool
}

// Validate returns an error that names each invalid parameter.
func (f *Faults) Validate() error {
	checkProbability := func(name string, value float64) error {
		if value >= 0 && value <= 1 {
			return nil
		}
		return fmt.Errorf("parameter %s is %v, expected a value from 0 to 1", name, value)
	}
	var delayErr error
	if f.MaxDelay < 0 || f.MaxDelay > MaxFaultDelay {
		delayErr = fmt.Errorf("parameter MaxDelay is %s, expected a value from 0s to %s", f.MaxDelay, MaxFaultDelay)
	}
	return errors.Join(
		checkProbability("DropProbability", f.DropProbability), checkProbability("DuplicateProbability", f.DuplicateProbability),
		checkProbability("ReorderProbability", f.ReorderProbability), checkProbability("DelayProbability", f.DelayProbability), delayErr)
}

// SetFaults replaces the injected faults. Frames that are already held back are still delivered.
func (t *Transport) SetFaults(faults Faults) error {
	if err := faults.Validate(); err != nil {
		return err
	}
	var injector *faultInjector
	if faults.DropProbability+faults.DuplicateProbability+faults.ReorderProbability+faults.DelayProbability > 0 ||
		len(faults.BlockedDestinations)+len(faults.BlockedSources) > 0 || faults.BlocksSendingToClients || faults.BlocksReceivingFromClients {
		injector = &faultInjector{Faults: faults, random: rand.New(rand.NewPCG(faults.Seed, uint64(t.config.Credentials.Identity.NodeID)))}
	}
	t.faults.Store(injector)
	return nil
}

type faultInjector struct {
	Faults
	mutex  sync.Mutex
	random *rand.Rand
}

// drawDelays returns the delay of each copy of one frame; none if it is dropped.
func (f *faultInjector) drawDelays(peer credentials.Identity, blockedNodes []NodeID, blocksClients bool) []time.Duration {
	if slices.Contains(blockedNodes, peer.NodeID) || blocksClients && peer.Role != credentials.RoleStorage {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.random.Float64() < f.DropProbability {
		return nil
	}
	delays := []time.Duration{0}
	if f.random.Float64() < f.DuplicateProbability {
		delays = append(delays, 0)
	}
	for index := range delays {
		if f.random.Float64() < f.DelayProbability {
			delays[index] += time.Duration(f.random.Int64N(int64(f.MaxDelay) + 1))
		}
		if f.random.Float64() < f.ReorderProbability {
			delays[index] += time.Duration(f.random.Int64N(int64(maxReorderDelay)) + 1)
		}
	}
	return delays
}

// sendFrame returns true for a frame that it drops or delays: a sender cannot observe network faults.
func (f *faultInjector) sendFrame(connection *Connection, channel Channel, payload Payload, maxDelay time.Duration) bool {
	isAccepted := true
	for _, delay := range f.drawDelays(connection.peer, f.BlockedDestinations, f.BlocksSendingToClients) {
		if delay == 0 {
			isAccepted = connection.enqueueFrame(channel, payload, maxDelay)
			continue
		}
		encoded := make(Bytes, payload.SizeVT())
		if marshalPayload(payload, encoded) != nil {
			return false
		}
		connection.transport.runDelayed(delay, len(encoded), func() { connection.enqueueFrame(channel, encoded, 0) })
	}
	return isAccepted
}

// filterReceived returns the frames to handle now, and schedules the delayed ones.
func (f *faultInjector) filterReceived(connection *Connection, frames []Frame) (immediate []Frame) {
	for _, frame := range frames {
		if frame.Channel == ChannelAdmin {
			immediate = append(immediate, frame)
			continue
		}
		for _, delay := range f.drawDelays(connection.peer, f.BlockedSources, f.BlocksReceivingFromClients) {
			if delay == 0 {
				immediate = append(immediate, frame)
				continue
			}
			delayed := []Frame{{Channel: frame.Channel, Payload: slices.Clone(frame.Payload)}}
			connection.transport.runDelayed(delay, len(frame.Payload), func() { connection.handler(connection, delayed) })
		}
	}
	return immediate
}

func (t *Transport) runDelayed(delay time.Duration, payloadBytes int, deliver func()) {
	size := int64(payloadBytes + delayedFrameOverheadBytes)
	if t.delayedBytes.Add(size) > maxDelayedBytes {
		t.delayedBytes.Add(-size)
		return
	}
	time.AfterFunc(delay, func() {
		t.delayedBytes.Add(-size)
		t.startGoroutine(deliver)
	})
}
