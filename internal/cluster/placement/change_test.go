package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func newAddressChange(id uint32, address string) *topologypb.Change {
	return &topologypb.Change{Body: &topologypb.Change_SetAddress_{SetAddress: &topologypb.Change_SetAddress{Id: id, Address: address}}}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	m := newModel(t, 1, 4, 4, 1)
	require.NoError(t, m.tryChange(newStateChange(4, topologypb.Node_LEAVING)))
	m.runUntilFinal()
	for expected, change := range map[string]*topologypb.Change{
		"no known body":                            {},
		"has no node with id 9":                    newStateChange(9, topologypb.Node_DRAINING),
		"2 active nodes, below the minimum 3":      newStateChange(1, topologypb.Node_DRAINING),
		"state REMOVED cannot be requested":        newStateChange(1, topologypb.Node_REMOVED),
		"node 4 was removed":                       newStateChange(4, topologypb.Node_ACTIVE),
		"id 4 belongs to a removed node":           newAddition(4, "", 0),
		`node 1 exists, with address "db1:1"`:      newAddition(1, "other", 0),
		`zone "a\n" has a control character`:       newAddition(5, "a\n", 0),
		"node 1 cannot replace itself":             newAddition(1, "", 1),
		"has no node with id 8":                    newAddition(5, "", 8),
		"node id 65536 is outside the range":       newAddition(1<<16, "", 0),
		"is also the address of node 1":            newAddressChange(2, "db1:1"),
		`address "db2" of node 2 is not host`:      newAddressChange(2, "db2"),
		"storage node 4 was removed":               newAddressChange(4, "db4:1"),
		"max moves 1025 exceeds the limit 1024":    newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(1025))}),
		"dead node timeout 999 ms is neither 0 no": newSettingsChange(&topologypb.Change_SetSettings{DeadNodeTimeoutMs: new(uint64(999))}),
	} {
		require.ErrorContains(t, m.tryChange(change), expected)
	}
}

func TestRepeatedChangesHaveNoEffect(t *testing.T) {
	m := newModel(t, 1, 5, 5, 2)
	m.setInService(6, true)
	m.setInService(7, true)
	for _, change := range []*topologypb.Change{
		newAddition(6, "a", 0), newAddition(7, "", 1), newStateChange(2, topologypb.Node_LEAVING), newAddressChange(3, "other:1"),
		newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(3))}),
	} {
		version := m.current.GetVersion()
		require.NoError(t, m.tryChange(change))
		require.NoError(t, m.tryChange(change))
		require.Equal(t, version+1, m.current.GetVersion())
		m.runUntilFinal()
		settled := m.current
		require.NoError(t, m.tryChange(change))
		require.Same(t, settled, m.current)
	}
}

func TestChangedAddressOverridesAnOutdatedConfig(t *testing.T) {
	m := newModel(t, 1, 3, 3, 1)
	requireDialAddress := func(configured, expected string) {
		t.Helper()
		config := &topology.Config{StorageNodes: []topology.Node{{ID: 1, Address: configured}}}
		require.Equal(t, map[topology.NodeID]string{1: expected, 2: "db2:1", 3: "db3:1"}, m.current.ListDialAddresses(config))
	}
	requireDialAddress("edited:1", "edited:1")
	for _, address := range []string{"second:1", "db1:1", "third:1"} {
		require.NoError(t, m.tryChange(newAddressChange(1, address)))
		requireDialAddress("db1:1", address)
		requireDialAddress("second:1", address)
		requireDialAddress("edited:1", "edited:1")
	}
}

func TestAdditionOfAnInactiveNodeIsRefused(t *testing.T) {
	for _, state := range []topologypb.Node_State{topologypb.Node_DRAINING, topologypb.Node_LEAVING} {
		m := newModel(t, 1, 5, 5, 1)
		require.NoError(t, m.tryChange(newStateChange(4, state)))
		for _, replacedID := range []topology.NodeID{0, 1} {
			require.ErrorContains(t, m.tryChange(newAddition(4, "0", replacedID)), "jubilee node activate 4")
		}
	}
}
