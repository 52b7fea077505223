package main

import "slices"

// mutation breaks one clause of docs/protocol.md, docs/recovery.md or docs/own-store.md.
type mutation struct {
	// name is the rule, a dot and the clause.
	name string
	// detector is the simulation profile that finds the fault soonest, or the name of a scripted test.
	detector string
	// testPackage has the detector. It is empty for the simulation.
	testPackage string
	// redundancy, if set, says why no result changes. The mutation then has no detector.
	redundancy string
	edits      []edit
}

func listMutations() []mutation {
	return slices.Concat(timestampMutations, ownershipMutations, commitMutations, readMutations, lockMutations, collectionMutations, chunkMutations, snapshotMutations, realTimeMutations, recoveryMutations, dataLossMutations, leaseMutations, refusalMutations)
}

// newMutation returns a mutation with one edit.
func newMutation(name, detector, file, original, replacement string) mutation {
	return mutation{name: name, detector: detector}.addEdit(file, original, replacement)
}

// newRedundantMutation returns a mutation with one edit that other clauses make harmless.
func newRedundantMutation(name, redundancy, file, original, replacement string) mutation {
	return mutation{name: name, redundancy: redundancy}.addEdit(file, original, replacement)
}

// addEdit returns m with one more edit.
func (m mutation) addEdit(file, original, replacement string) mutation {
	m.edits = append(slices.Clip(m.edits), edit{file, original, replacement})
	return m
}

// setTestPackage returns a copy of m whose detector is a test of testPackage.
func (m mutation) setTestPackage(testPackage string) mutation {
	m.testPackage = testPackage
	return m
}
