package credentials

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

// unreportedPrefix and the name of a credential form the name of a file that holds a step and the files that it changes. It exists
// from before the step's last change until the operator has seen that list, and so tells a repetition from a step out of order.
const unreportedPrefix = ".unreported-"

func recordUnreportedFiles(directory, credential string, step Step, names ...string) error {
	return atomicfile.Write(filepath.Join(directory, unreportedPrefix+credential), []byte(string(step)+" "+strings.Join(names, " ")))
}

// getUnreportedFiles returns the files of step if it was interrupted after its last change, and otherwise ErrStepOrder.
func getUnreportedFiles(directory, credential string, step, expected Step) ([]string, error) {
	content, err := os.ReadFile(filepath.Join(directory, unreportedPrefix+credential))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names, isUnreported := strings.CutPrefix(string(content), string(step)+" ")
	if !isUnreported {
		return nil, newStepOrderError(step, expected)
	}
	return strings.Fields(names), atomicfile.SyncDirectory(directory)
}

// MarkReported records that the operator has seen the names that step has returned.
func MarkReported(directory string, step Step, names []string) error {
	for _, credential := range []string{authorityName, apiTokenFile, sessionTokenKeyFile} {
		if unreported, _ := getUnreportedFiles(directory, credential, step, step); slices.Equal(unreported, names) {
			return os.Remove(filepath.Join(directory, unreportedPrefix+credential))
		}
	}
	return nil
}
