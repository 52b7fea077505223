package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mutation breaks one clause of docs/protocol.md.
type mutation struct {
	// name is the rule, a dot and the clause.
	name string
	// detector is the simulation profile that finds the fault soonest, or the name of a scripted test.
	detector string
	// redundancy, if set, says why no result changes. The mutation then has no detector.
	redundancy string
	edits      []edit
}

// edit replaces the only occurrence of a text in a file below the directory internal.
type edit struct{ file, original, replacement string }

func listMutations() []mutation {
	return slices.Concat(timestampMutations, ownershipMutations, commitMutations, readMutations, collectionMutations, chunkMutations, snapshotMutations)
}

// newMutation returns a mutation with one edit.
func newMutation(name, detector, file, original, replacement string) mutation {
	return mutation{name: name, detector: detector, edits: []edit{{file, original, replacement}}}
}

// newRedundantMutation returns a mutation with one edit that other clauses make harmless.
func newRedundantMutation(name, redundancy, file, original, replacement string) mutation {
	return mutation{name: name, redundancy: redundancy, edits: []edit{{file, original, replacement}}}
}

// addEdit returns m with one more edit.
func (m mutation) addEdit(file, original, replacement string) mutation {
	m.edits = append(slices.Clip(m.edits), edit{file, original, replacement})
	return m
}

// applyEdits returns the mutated sources by absolute path.
func applyEdits(moduleDirectory string, edits []edit) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join(moduleDirectory, "internal", e.file))
		if err != nil {
			return nil, err
		}
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(content)
		}
		if count := strings.Count(sources[path], e.original); count != 1 {
			return nil, fmt.Errorf("internal/%s contains %q %d times instead of once: update the mutation", e.file, e.original, count)
		}
		sources[path] = strings.Replace(sources[path], e.original, e.replacement, 1)
	}
	return sources, nil
}
