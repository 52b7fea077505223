package simulation

import "testing"

func TestReferencesProfile(t *testing.T) {
	runQuickProfile(t, "references", "writer: R8 references followed", "writer: R8 references read in a synchronized round")
}

func TestDescendingPagesProfile(t *testing.T) {
	runQuickProfile(t, "descending-pages", "client: closure restarted by a read")
}
