package authorizer

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// window is the interval over which rates are measured.
	window = 2 * time.Second
	// One in sampleInterval read keys is a sample. A key with minHotSamples in a window has about 100 reads per second.
	sampleInterval, minHotSamples = 16, 12
	// maxSampledKeys bounds the memory. A hot key is nearly always among the first keys of a window.
	maxSampledKeys = 4096
	maxHotKeys     = 20
)

// quantity indexes the counts of a loadMeter.
type quantity int

const (
	dataRequests quantity = iota
	readKeys
	writtenKeys
	deniedRequests
	quantityCount
)

type loadMeter struct {
	totals [quantityCount]atomic.Uint64
	// windowTotals belongs to closeWindow.
	windowTotals [quantityCount]uint64
	// rates has the counts per second of the last window.
	rates [quantityCount]atomic.Uint64
}

// recordRequest counts only the requests that name keys, since nodes send the other kinds too.
func (a *Authorizer) recordRequest(sender *caller, request *message.Message) {
	switch body := request.Body.(type) {
	case *message.Message_Read:
		keys := body.Read.GetKeys()
		sender.totals[readKeys].Add(uint64(len(keys)))
		for index := rand.IntN(sampleInterval); index < len(keys); index += sampleInterval {
			a.hotKeys.addSample(keyReader{keys[index].GetKey(), sender})
		}
	case *message.Message_Prepare:
		writtenCount := uint64(0)
		for _, key := range body.Prepare.GetKeys() {
			writtenCount += min(uint64(len(key.GetOperations())), 1)
		}
		sender.totals[writtenKeys].Add(writtenCount)
	case *message.Message_Watch, *message.Message_Feed, *message.Message_Snapshot, *message.Message_KeyScan:
	default:
		return
	}
	sender.totals[dataRequests].Add(1)
}

// MeasureRates updates the rates after each window, until ctx ends.
func (a *Authorizer) MeasureRates(ctx context.Context) {
	for startedAt := time.Now(); wait.ForDuration(ctx, window) == nil; {
		endedAt := time.Now()
		a.closeWindow(endedAt.Sub(startedAt))
		startedAt = endedAt
	}
}

func (a *Authorizer) closeWindow(duration time.Duration) {
	for _, c := range a.listCallers() {
		for index := range quantityCount {
			total := c.totals[index].Load()
			c.rates[index].Store(computeRate(total-c.windowTotals[index], duration))
			c.windowTotals[index] = total
		}
		if omittedCount := c.loggedCount.Swap(0) - maxLoggedDenials; omittedCount > 0 {
			a.config.Logger.Warn("permission denied for further requests", "credential", c.credential.Name, "count", omittedCount)
		}
	}
	a.hotKeys.closeWindow(duration)
}

// computeRate rounds up, so that a single request is visible.
func computeRate(count uint64, duration time.Duration) uint64 {
	return (count*uint64(time.Second) + uint64(duration) - 1) / uint64(duration)
}

func (a *Authorizer) listCallers() []*caller {
	return slices.AppendSeq([]*caller{a.defaultCaller, a.revokedCaller}, maps.Values(*a.callersByID.Load()))
}

// GetLoad returns the load of each credential by name, and the keys that were read most often in the last window.
func (a *Authorizer) GetLoad() (loads []*adminpb.CredentialLoad, hotKeys []*adminpb.ReadHotKey) {
	for _, c := range a.listCallers() {
		convertCounts := func(counts *[quantityCount]atomic.Uint64) *adminpb.RequestCounts {
			return &adminpb.RequestCounts{
				Requests: counts[dataRequests].Load(), ReadKeys: counts[readKeys].Load(),
				WrittenKeys: counts[writtenKeys].Load(), DeniedRequests: counts[deniedRequests].Load(),
			}
		}
		loads = append(loads, &adminpb.CredentialLoad{Name: c.credential.Name, Total: convertCounts(&c.totals), PerSecond: convertCounts(&c.rates)})
	}
	slices.SortFunc(loads, func(a, b *adminpb.CredentialLoad) int { return cmp.Compare(a.Name, b.Name) })
	a.hotKeys.mutex.Lock()
	defer a.hotKeys.mutex.Unlock()
	return loads, a.hotKeys.hotKeys
}

type keyReader struct {
	key    string
	caller *caller
}

type hotKeySampler struct {
	mutex        sync.Mutex
	sampleCounts map[keyReader]uint64
	// hotKeys is the result of the last window. It is never modified.
	hotKeys []*adminpb.ReadHotKey
}

func (s *hotKeySampler) addSample(sample keyReader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sampleCounts == nil {
		s.sampleCounts = map[keyReader]uint64{}
	}
	if len(s.sampleCounts) < maxSampledKeys || s.sampleCounts[sample] > 0 {
		s.sampleCounts[sample]++
	}
}

func (s *hotKeySampler) closeWindow(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var hotKeys []*adminpb.ReadHotKey
	for sample, count := range s.sampleCounts {
		if count >= minHotSamples {
			rate := computeRate(count*sampleInterval, duration)
			hotKeys = append(hotKeys, &adminpb.ReadHotKey{Key: sample.key, Credential: sample.caller.credential.Name, ReadsPerSecond: rate})
		}
	}
	slices.SortFunc(hotKeys, func(a, b *adminpb.ReadHotKey) int { return cmp.Compare(b.ReadsPerSecond, a.ReadsPerSecond) })
	s.hotKeys = hotKeys[:min(len(hotKeys), maxHotKeys)]
	clear(s.sampleCounts)
}
