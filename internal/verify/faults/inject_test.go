package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

const rebuildDuration = 7 * time.Second

// fakeCluster models processes whose disks hold the number of their last start. A node that starts
// with an older number needs rebuildDuration to recover.
type fakeCluster struct {
	t                  *testing.T
	mutex              sync.Mutex
	processes          map[topology.NodeID]*fakeProcess
	rebuildEnd         time.Time
	emptyCount         int
	staleCount         int
	settings           []*adminpb.Faults
	isRecoveryDisabled bool
}

type fakeProcess struct {
	cluster             *fakeCluster
	directory           string
	startCount          int
	isRunning, isPaused bool
	faults              *adminpb.Faults
}

func (p *fakeProcess) update(change func()) error {
	p.cluster.mutex.Lock()
	defer p.cluster.mutex.Unlock()
	change()
	return nil
}

func (p *fakeProcess) Kill() error {
	return p.update(func() { p.isRunning, p.faults = false, nil })
}
func (p *fakeProcess) Pause() error  { return p.update(func() { p.isPaused = true }) }
func (p *fakeProcess) Resume() error { return p.update(func() { p.isPaused = false }) }

func (p *fakeProcess) Start() error {
	return p.update(func() {
		c, path := p.cluster, filepath.Join(p.directory, "starts")
		assert.False(c.t, p.isRunning)
		content, err := os.ReadFile(path)
		if p.startCount > 0 && string(content) != fmt.Sprint(p.startCount) {
			assert.False(c.t, time.Now().Before(c.rebuildEnd), "a second disk was lost during a rebuild")
			c.rebuildEnd = time.Now().Add(rebuildDuration)
			if err != nil {
				c.emptyCount++
			} else {
				c.staleCount++
			}
		}
		p.startCount++
		p.isRunning = true
		assert.NoError(c.t, errors.Join(os.MkdirAll(p.directory, 0o700), os.WriteFile(path, fmt.Append(nil, p.startCount), 0o600)))
	})
}

func (c *fakeCluster) SetFaults(_ context.Context, node topology.NodeID, faults *adminpb.Faults) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process := c.processes[node]
	if !process.isRunning || process.isPaused {
		return errors.New("no answer")
	}
	process.faults = faults
	c.settings = append(c.settings, faults)
	return nil
}

func (c *fakeCluster) GetClusterStatus(context.Context, *adminpb.StatusOptions) *admin.ClusterStatus {
	shard := admin.ShardReport{Replicas: []uint32{1, 2, 3}, IsServing: true, VotingReplicaCount: topology.DefaultReplicaCount}
	if c.isRecoveryDisabled || time.Now().Before(c.rebuildEnd) {
		shard.VotingReplicaCount--
	}
	return &admin.ClusterStatus{Shards: []admin.ShardReport{shard}}
}

func injectIntoFake(t *testing.T, fake *fakeCluster, kinds []Kind, seed uint64) (events []Event, err error) {
	synctest.Test(t, func(t *testing.T) {
		fake.t, fake.processes = t, map[topology.NodeID]*fakeProcess{}
		var nodes []Node
		for id := range topology.NodeID(7) {
			fake.processes[id] = &fakeProcess{cluster: fake, directory: t.TempDir()}
			require.NoError(t, fake.processes[id].Start())
			nodes = append(nodes, Node{Process: fake.processes[id], ID: id, Name: fmt.Sprint("node-", id), DataDirectory: fake.processes[id].directory})
		}
		events, err = Inject(t.Context(), Cluster{Administrator: fake, StorageNodes: nodes[1:], Coordinators: nodes[:1], ShardCount: 30},
			Options{Kinds: kinds, Seed: seed, Duration: 3 * time.Minute, Interval: 2 * time.Second, RecoveryTimeout: time.Minute, Logf: func(string, ...any) {}})
	})
	return events, err
}

func TestAllKindsAreInjectedAndUndone(t *testing.T) {
	for seed := range uint64(5) {
		fake := &fakeCluster{}
		events, err := injectIntoFake(t, fake, ListKinds(), seed)
		require.NoError(t, err)
		kindCounts := map[Kind]int{}
		for _, event := range events {
			kindCounts[event.Kind]++
		}
		assert.Len(t, kindCounts, len(ListKinds()))
		assert.Equal(t, kindCounts[Wipe], fake.emptyCount)
		assert.Equal(t, kindCounts[OldDisk], fake.staleCount)
		for _, process := range fake.processes {
			assert.True(t, process.isRunning && !process.isPaused)
			assert.Nil(t, process.faults)
		}
	}
}

func TestOneWayPartitionBlocksOneDirection(t *testing.T) {
	for kind, expectedBothWays := range map[Kind]bool{OneWayPartition: false, Partition: true} {
		fake := &fakeCluster{}
		_, err := injectIntoFake(t, fake, []Kind{kind}, 1)
		require.NoError(t, err)
		for _, setting := range fake.settings[:6] {
			require.NotEmpty(t, slices.Concat(setting.BlockedSources, setting.BlockedDestinations))
			assert.Equal(t, expectedBothWays, len(setting.BlockedSources) > 0 && len(setting.BlockedDestinations) > 0)
		}
	}
}

func TestSeedDeterminesTheSequence(t *testing.T) {
	inject := func(seed uint64) []Event {
		events, err := injectIntoFake(t, &fakeCluster{}, processKinds, seed)
		require.NoError(t, err)
		return events
	}
	expected := inject(1)
	assert.Equal(t, expected, inject(1))
	assert.NotEqual(t, expected, inject(2))
}

func TestMissingRecoveryIsAnError(t *testing.T) {
	fake := &fakeCluster{isRecoveryDisabled: true}
	_, err := injectIntoFake(t, fake, []Kind{Wipe}, 1)
	assert.ErrorContains(t, err, "fault wipe (node-")
	assert.Equal(t, 1, fake.emptyCount)
}

func TestParseKinds(t *testing.T) {
	kinds, err := ParseKinds([]string{"drop", "kill", "drop"})
	require.NoError(t, err)
	assert.Equal(t, []Kind{Kill, Drop}, kinds)
	kinds, err = ParseKinds([]string{"all"})
	require.NoError(t, err)
	assert.Equal(t, ListKinds(), kinds)
	_, err = ParseKinds([]string{"kill", "wipes"})
	assert.ErrorContains(t, err, `fault "wipes" is not all or one of kill kill-all`)
}
