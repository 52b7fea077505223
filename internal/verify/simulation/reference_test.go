package simulation

import (
	"testing"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestReferencesProfile(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "references", "writer: R8 references followed", "writer: R8 references read in a synchronized round", "writer: R9 restart: index changed")
}

func TestDescendingPagesProfile(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "descending-pages", "client: closure restarted by a read")
}
