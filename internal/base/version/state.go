package version

import "encoding/binary"

// State is what a process knows of the finalization. Neither field ever decreases.
type State struct {
	// MinNodeVersion is the version that a node must support to take part. The first phase raises it.
	MinNodeVersion Version
	// ClusterVersion is the version whose formats may be used. The second phase raises it, once every node
	// has saved that MinNodeVersion.
	ClusterVersion Version
}

// The states of an upgrade to this release, in their order.
var (
	Unfinalized = State{MinNodeVersion: Previous, ClusterVersion: Previous}
	Fenced      = State{MinNodeVersion: Current, ClusterVersion: Previous}
	Finalized   = State{MinNodeVersion: Current, ClusterVersion: Current}
)

// MergeState returns the maximum of each field.
func (s State) MergeState(other State) State {
	return State{max(s.MinNodeVersion, other.MinNodeVersion), max(s.ClusterVersion, other.ClusterVersion)}
}

// EncodeState returns the fields in big-endian order.
func (s State) EncodeState() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, s) // Every field has a fixed size.
	return encoded
}
