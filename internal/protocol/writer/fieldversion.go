package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file keeps the item's version in a read of named fields either exact or unknown (R1, R5).

// maxVersionConflicts bounds the restarts of a closure for writes of unselected names. After them, every such version is unknown.
const maxVersionConflicts = 4

// hasFieldVersion reports whether the lookup selects named fields of an existing item, and gives its caller an exact version.
func (s *lookup) hasFieldVersion() bool {
	return s.selection.Selection == message.KeyRead_NAMES && !s.selection.IgnoresVersion && !s.isVersionUnknown && s.state.Exists
}

// hasVersionConflict reports whether state, a later reply for the lookup, fails to confirm that version.
func (s *lookup) hasVersionConflict(state *message.KeyState) bool {
	return s.hasFieldVersion() && (state.IsVersionUnknown || state.Version != s.state.Version)
}

// recordVersionConflict must precede the restart for a version conflict on key.
func (t *Transaction) recordVersionConflict(key string) {
	t.versionConflictKeys, t.snapshot.hasVersionConflict = append(t.versionConflictKeys, key), true
}

// hideConflictingVersion makes the version of exposed unknown if its key has had a conflict, so that it causes no second restart.
func (t *Transaction) hideConflictingVersion(exposed *lookup) {
	if exposed.hasFieldVersion() {
		exposed.isVersionUnknown = len(t.versionConflictKeys) >= maxVersionConflicts || slices.Contains(t.versionConflictKeys, exposed.selection.Key)
	}
}
