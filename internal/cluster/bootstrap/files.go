package bootstrap

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

const (
	// MarkerFileName names the empty file in a credentials directory which records that the cluster has been bootstrapped.
	MarkerFileName = "bootstrapped"
	// StateFileName names the node's state in its data directory.
	StateFileName = "bootstrap.json"

	formatVersion = 1
)

type phase string

const (
	// phaseNew means that the directory has neither received nor been denied a permit.
	phaseNew phase = "new"
	// phasePermitted lasts until every replica of the node has a committed entry.
	phasePermitted phase = "permitted"
	phaseComplete  phase = "complete"
)

type state struct {
	FormatVersion int   `json:"format_version"`
	Phase         phase `json:"phase"`
	// DirectoryID is random. It binds a permit to one data directory, so that an erased one has none.
	DirectoryID uint64 `json:"directory_id,string"`
	// GrantedIDs is set on the arbiter: the DirectoryID that each initial node had at the bootstrap.
	GrantedIDs []uint64 `json:"granted_ids,omitempty"`
}

// readState returns an error together with a state that has no permit and requests none.
func readState(dataDirectory string) (loaded state, isStored bool, err error) {
	content, err := os.ReadFile(filepath.Join(dataDirectory, StateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return state{FormatVersion: formatVersion, Phase: phaseNew, DirectoryID: rand.Uint64()}, false, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &loaded)
	}
	if err == nil && loaded.FormatVersion != formatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", loaded.FormatVersion, formatVersion)
	}
	if err != nil {
		return state{FormatVersion: formatVersion, Phase: phaseComplete}, true, fmt.Errorf("read %s: %w", StateFileName, err)
	}
	return loaded, true, nil
}

func writeState(dataDirectory string, next state) error {
	content, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dataDirectory, StateFileName), content)
}

// WriteMarker records in credentialsDirectory that the cluster has been bootstrapped.
func WriteMarker(credentialsDirectory string) error {
	path := filepath.Join(credentialsDirectory, MarkerFileName)
	if _, err := os.Lstat(path); err == nil {
		return nil
	}
	return atomicfile.Write(path, nil)
}

// checkMarkerAbsent returns nil if credentialsDirectory has no marker and can receive one. The absence of a
// marker that could not have been written proves nothing.
func checkMarkerAbsent(credentialsDirectory string) error {
	path := filepath.Join(credentialsDirectory, MarkerFileName)
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%w, as the file %s records", errBootstrapped, path)
	}
	probe, err := os.CreateTemp(credentialsDirectory, "."+MarkerFileName)
	if err != nil {
		return fmt.Errorf("the bootstrap cannot be recorded in the credentials directory: %w", err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}
