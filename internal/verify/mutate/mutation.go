package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The packages that have detectors.
const (
	adminPackage      = "./internal/cluster/admin"
	backupPackage     = "./internal/tools/backup"
	enginePackage     = "./internal/storage/engine"
	etcdPackage       = "./kv/etcd"
	itemPackage       = "./internal/protocol/item"
	leasePackage      = "./internal/cluster/lease"
	nodePackage       = "./internal/server/node"
	offlinePackage    = "./internal/tools/offline"
	simulationPackage = "./internal/verify/simulation"
	agentPackage      = "./internal/protocol/agent"
	sequencerPackage  = "./internal/protocol/sequencer"
	writerPackage     = "./internal/protocol/writer"
	storagePackage    = "./internal/storage"
)

// mutation breaks one clause of the protocol, of docs/recovery.md or of docs/own-store.md.
// The directives with its name define the fault.
type mutation struct {
	// name is the rule, a dot and the clause.
	name string
	// detector is the simulation profile that finds the fault soonest, or the name of a scripted test.
	detector string
	// testPackage has the detector. It is empty for the simulation.
	testPackage string
	// redundancy, if set, says why no result changes. The mutation then has no detector.
	redundancy string
}

func listMutations() []mutation {
	return slices.Concat(
		logMutations,
		diskMutations,
		upgradeMutations,
		timestampMutations,
		ownershipMutations,
		commitMutations,
		readMutations,
		lockMutations,
		collectionMutations,
		chunkMutations,
		snapshotMutations,
		realTimeMutations,
		ticketMutations,
		watchMutations,
		feedMutations,
		feedOrderMutations,
		accessMutations,
		continuousBackupMutations,
		recoveryMutations,
		offlineMutations,
		dataLossMutations,
		leaseMutations,
		placementMutations,
		linkMutations,
		refusalMutations,
	)
}

func (m mutation) getTestPackage() string { return cmp.Or(m.testPackage, simulationPackage) }

// checkOrphans requires a table row for each directive in files, and a directive for each of mutations.
func checkOrphans(files []*sourceFile, mutations []mutation) error {
	var errs []error
	hasSite := map[string]bool{}
	for _, f := range files {
		for _, s := range f.sites {
			hasSite[s.name] = true
			if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.name == s.name }) {
				errs = append(errs, fmt.Errorf("%s: mutation %s has no row in a table", s.position, s.name))
			}
		}
	}
	for _, m := range mutations {
		if !hasSite[m.name] {
			errs = append(errs, fmt.Errorf("mutation %s has no directive in the code", m.name))
		}
	}
	return errors.Join(errs...)
}
