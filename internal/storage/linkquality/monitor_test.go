package linkquality

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	stepUs, tickUs, retransmissionUs = 10_000, 50_000, 200_000
	modelNodeCount                   = 3
)

func newMonitor() *Monitor {
	return &Monitor{TickInterval: tickUs * time.Microsecond, SilenceTicks: 28}
}

type queuedFrame struct {
	Header
	arrivalUs uint64
}

type modelNode struct {
	*Monitor
	links [modelNodeCount]*Link
	// inboxes and stallEndUs are indexed by the sender.
	inboxes             [modelNodeCount][]queuedFrame
	stallEndUs          [modelNodeCount]uint64
	resumeUs, tickDueUs uint64
}

// modelFaults has rates per second. stallRates and delaysUs are indexed by the sender and the recipient.
type modelFaults struct {
	stallRates [modelNodeCount][modelNodeCount]float64
	delaysUs   [modelNodeCount][modelNodeCount]uint64
	pauseRates [modelNodeCount]float64
}

// model has nodes that send each other a frame per step. A stall delays all later frames, as in TCP.
type model struct {
	nodes  [modelNodeCount]modelNode
	random *rand.Rand
	nowUs  uint64
}

func newModel(seed uint64) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0))}
	for index := range m.nodes {
		node := &m.nodes[index]
		node.Monitor = newMonitor()
		for peer := range m.nodes {
			if peer != index {
				node.links[peer] = &Link{}
				node.AddLink(node.links[peer])
			}
		}
	}
	m.runForSeconds(1, modelFaults{})
	return m
}

// runForSeconds returns the share of the time for which each node was degraded.
func (m *model) runForSeconds(seconds uint64, faults modelFaults) (degradedShares [modelNodeCount]float64) {
	stepCount := seconds * 1e6 / stepUs
	for range stepCount {
		m.nowUs += stepUs
		for index := range m.nodes {
			if m.stepNode(index, &faults); m.nodes[index].IsDegraded() {
				degradedShares[index] += 1 / float64(stepCount)
			}
		}
	}
	return degradedShares
}

func (m *model) drawEvent(rate float64) bool { return m.random.Float64() < rate*stepUs/1e6 }

func (m *model) stepNode(index int, faults *modelFaults) {
	node := &m.nodes[index]
	if m.nowUs < node.resumeUs {
		return
	}
	for peer, link := range node.links {
		for inbox := &node.inboxes[peer]; len(*inbox) > 0 && (*inbox)[0].arrivalUs <= m.nowUs; *inbox = (*inbox)[1:] {
			link.ObserveHeader((*inbox)[0].Header, m.nowUs)
		}
		if recipient := &m.nodes[peer]; link != nil {
			if m.drawEvent(faults.stallRates[index][peer]) {
				recipient.stallEndUs[index] = m.nowUs + retransmissionUs
			}
			arrivalUs := max(m.nowUs, recipient.stallEndUs[index]) + faults.delaysUs[index][peer]
			recipient.inboxes[index] = append(recipient.inboxes[index], queuedFrame{link.NewHeader(m.nowUs), arrivalUs})
		}
	}
	if m.nowUs >= node.tickDueUs {
		node.HandleTick(m.nowUs)
		node.tickDueUs = m.nowUs + tickUs
		node.ExpectTick(node.tickDueUs)
	}
	if m.drawEvent(faults.pauseRates[index]) {
		node.resumeUs = m.nowUs + retransmissionUs
	}
}

func TestNodeWithLossyLinksIsDegradedUntilTheLossEnds(t *testing.T) {
	for name, faults := range map[string]modelFaults{
		"both directions": {stallRates: [3][3]float64{{0, 0, 0.4}, {0, 0, 0.4}, {0.4, 0.4, 0}}},
		"outgoing":        {stallRates: [3][3]float64{2: {0.8, 0.8, 0}}},
		"incoming":        {stallRates: [3][3]float64{{0, 0, 0.8}, {0, 0, 0.8}}},
	} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				m := newModel(seed)
				m.runForSeconds(10, faults)
				shares := m.runForSeconds(120, faults)
				require.InDeltaSlice(t, []float64{0, 0, 1}, shares[:], 1e-6)
				m.runForSeconds(31, modelFaults{})
				require.Zero(t, m.runForSeconds(1, modelFaults{}))
			})
		}
	}
}

func TestOneLossyLinkIsUnstableButDegradesNoNode(t *testing.T) {
	m := newModel(1)
	require.Zero(t, m.runForSeconds(60, modelFaults{stallRates: [3][3]float64{0: {0, 0, 1}}}))
	for index := range m.nodes {
		for peer, link := range m.nodes[index].links {
			if link != nil {
				require.Equal(t, index+peer == 2, link.IsUnstable(), "link from %d to %d", index, peer)
			}
		}
	}
}

func TestPausesDegradeNoNode(t *testing.T) {
	for _, pauseRates := range [][3]float64{{0, 0, 1}, {0, 1, 1}, {1, 1, 1}, {0.1, 0.1, 2}} {
		m := newModel(1)
		require.Zero(t, m.runForSeconds(300, modelFaults{pauseRates: pauseRates}), "pause rates %v", pauseRates)
		if pauseRates[1] == 0 {
			require.True(t, m.nodes[0].links[2].IsUnstable())
		}
	}
}

// The lower rates are the worst case, since one link can then be free of stalls for a while.
func TestUniformLossRarelyDegradesANode(t *testing.T) {
	for _, rate := range []float64{0.01, 0.03, 0.1, 0.4, 2} {
		m, row := newModel(1), [3]float64{rate, rate, rate}
		shares := m.runForSeconds(1800, modelFaults{stallRates: [3][3]float64{row, row, row}})
		t.Logf("%g stalls/s: degraded shares %.3f", rate, shares)
		require.Less(t, slices.Max(shares[:]), 0.05, "%g stalls/s", rate)
	}
}

func TestDistanceDegradesNoNodeForLong(t *testing.T) {
	const delayUs = 100_000
	m, row := newModel(1), [3]uint64{delayUs, delayUs, delayUs}
	require.Zero(t, m.runForSeconds(120, modelFaults{delaysUs: [3][3]uint64{row, row, row}}))

	m, distantNode := newModel(1), modelFaults{delaysUs: [3][3]uint64{{2: delayUs}, {2: delayUs}, row}}
	m.runForSeconds(45, distantNode)
	require.Zero(t, m.runForSeconds(60, distantNode))
}

func TestSegmentLossFromOnePercentMakesALinkUnstable(t *testing.T) {
	for lossPermille, isExpectedUnstable := range map[uint32]bool{0: false, 2: false, 15: true, 300: true} {
		m := newModel(1)
		link := m.nodes[0].links[1]
		for _, sentCount := range []uint32{500, 1000, 0, 50, 100, 250, 1000} { // The connection is replaced once.
			link.ObserveSegments(sentCount, sentCount*lossPermille/1000)
			m.runForSeconds(1, modelFaults{})
		}
		require.Equal(t, isExpectedUnstable, link.IsUnstable(), "%d of 1000 segments lost", lossPermille)
	}
}
