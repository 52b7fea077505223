//go:build invariants

package writer

const checksInvariants = true
