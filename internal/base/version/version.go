// Package version names the cluster versions and the features that each adds, and holds the version that a process
// knows its cluster to have. docs/internals/versions.md has the rules.
package version

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
)

// Release is the number of this release.
const Release = "0.5.1"

// Version identifies a set of messages and stored formats. Release 0.N.0 introduced version N.
type Version uint16

// This release supports the versions from Previous to Current.
const (
	Previous Version = 4
	Current  Version = 5
)

// GetRelease returns the release that introduced v.
func (v Version) GetRelease() string { return fmt.Sprintf("0.%d.0", v) }

// Feature is a message, a stored format or a command that releases before Version do not understand.
type Feature struct {
	// Name is the subject of the error of Gate.CheckFeature.
	Name    string
	Version Version
}

// ErrNotFinalized marks the errors of Gate.CheckFeature.
var ErrNotFinalized = errors.New("upgrade every node, and then run `jubilee upgrade finalize`")

// Gate holds the cluster version that one process knows, which never decreases. Processes learn of a version at
// different times, so only senders and writers consult their Gate. Receivers accept every format of Current.
//
// The zero value has Previous. A nil Gate has Current: it stands for a cluster within one process.
// A Gate is safe for concurrent use.
type Gate struct{ state atomic.Pointer[State] }

// GetState returns what the process knows of the finalization.
func (g *Gate) GetState() State {
	if g == nil {
		return Finalized
	}
	if state := g.state.Load(); state != nil {
		return *state
	}
	return Unfinalized
}

// GetVersion returns the cluster version.
func (g *Gate) GetVersion() Version { return g.GetState().ClusterVersion }

// RaiseState raises each field to at least that of next. A storage node must have saved next.
func (g *Gate) RaiseState(next State) {
	for isStored := false; !isStored; {
		known := g.state.Load()
		isStored = g.state.CompareAndSwap(known, new(cmp.Or(known, &Unfinalized).MergeState(next)))
	}
}

// RaiseVersion is RaiseState for a complete finalization.
func (g *Gate) RaiseVersion(next Version) {
	g.RaiseState(State{MinNodeVersion: next, ClusterVersion: next})
}

// PermitsFeature reports whether the process may send or store feature. It costs one atomic load.
func (g *Gate) PermitsFeature(feature Feature) bool { return g.GetVersion() >= feature.Version }

// CheckFeature returns an error for the user unless the cluster version permits feature.
func (g *Gate) CheckFeature(feature Feature) error {
	if known := g.GetVersion(); known < feature.Version {
		return fmt.Errorf("%s requires cluster version %d, but the cluster has version %d: %w",
			feature.Name, feature.Version, known, ErrNotFinalized)
	}
	return nil
}
