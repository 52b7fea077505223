package storage

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"jubilee.example/jubilee/internal/base/version"
)

// The name of an empty file states each version.State that the node has reached. Releases up to 0.4.0 take the prefix
// for the identity of a later format, and refuse the directory.
const (
	versionStatePrefix = "jubilee-storage-v6-min-"
	versionStateFormat = versionStatePrefix + "%d-active-%d"
)

// SaveVersionState records state durably. It must precede the raising of Config.VersionGate.
func (n *Node) SaveVersionState(state version.State) error {
	if err := n.CheckDirectory(); err != nil {
		return err
	}
	return n.directory.saveVersionState(state)
}

func (d *dataDirectory) saveVersionState(state version.State) error {
	//mutation:upgrade.revertible false
	if state == version.Unfinalized {
		return nil
	}
	return d.createEmptyFile(fmt.Sprintf(versionStateFormat, state.MinNodeVersion, state.ClusterVersion))
}

// synchronizeVersionState gives the directory and gate the higher of their states. The directory has the lower
// one if it is a new copy, or was emptied or replaced while the node ran.
func (d *dataDirectory) synchronizeVersionState(gate *version.Gate) error {
	if gate == nil {
		return nil
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	saved := parseVersionState(names)
	gate.RaiseState(saved)
	//mutation:upgrade.emptiedDirectory true
	if gate.GetState() == saved {
		return nil
	}
	return d.saveVersionState(gate.GetState())
}

func isVersionStateName(name string) bool { return strings.HasPrefix(name, versionStatePrefix) }

func parseVersionState(names []string) version.State {
	highest := version.Unfinalized
	for _, name := range names {
		var state version.State
		if _, err := fmt.Sscanf(name, versionStateFormat, &state.MinNodeVersion, &state.ClusterVersion); err == nil {
			highest = highest.MergeState(state)
		}
	}
	return highest
}

// checkVersionState refuses a directory with names that a later release has finalized.
func checkVersionState(names []string) error {
	if required := parseVersionState(names).MinNodeVersion; required > version.Current {
		return fmt.Errorf("directory requires release %s, but this is release %s", required.GetRelease(), version.Release)
	}
	return nil
}

// RequiresConversion reports whether Open would convert the directory of a release before the previous one.
func RequiresConversion(path string) bool {
	entries, _ := os.ReadDir(path) // Open reports an error.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		match := identityPattern.FindStringSubmatch(entry.Name())
		return match != nil && isSupportedVersion(match[1]) && match[1] != strconv.Itoa(FormatVersion)
	})
}
