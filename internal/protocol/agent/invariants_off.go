//go:build !invariants

package agent

// checksInvariants is set by the build tag invariants. The checks visit all state, so they are for tests.
const checksInvariants = false
