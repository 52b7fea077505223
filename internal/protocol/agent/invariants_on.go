//go:build invariants

package agent

const checksInvariants = true
