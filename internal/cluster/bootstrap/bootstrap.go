// Package bootstrap keeps the single-use permit for the first start of a cluster. The permit is valid only as the very file that
// the creation of the cluster has written, so no copy, image or restored volume has one.
// journal/bug-second-bootstrap-without-records.md has the argument.
package bootstrap

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

const (
	permitFileName = "bootstrap-permit"
	// bindingFileName holds the result of describePermit. The permit cannot, since a write changes that result.
	bindingFileName = permitFileName + ".binding"
	// PermitLifetime is the time within which the first node can use a permit.
	PermitLifetime = 15 * time.Minute
)

// describePermit returns the properties of the permit and its machine that no copy preserves.
func describePermit(credentialsDirectory string) (string, error) {
	var status unix.Stat_t
	statErr := unix.Stat(filepath.Join(credentialsDirectory, permitFileName), &status)
	hostName, hostErr := os.Hostname()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has one.
	return fmt.Sprintf("host %q boot %q device %d inode %d ctime %d\n", hostName, bootID, status.Dev, status.Ino, status.Ctim.Nano()), errors.Join(statErr, hostErr)
}

// CreatePermit requires that the cluster ID is new.
func CreatePermit(credentialsDirectory string) error {
	if err := atomicfile.Write(filepath.Join(credentialsDirectory, permitFileName), nil); err != nil {
		return err
	}
	description, err := describePermit(credentialsDirectory)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(credentialsDirectory, bindingFileName), []byte(description))
}

func isPermitValid(credentialsDirectory string) bool {
	actual, err := describePermit(credentialsDirectory)
	expected, _ := os.ReadFile(filepath.Join(credentialsDirectory, bindingFileName))
	return err == nil && actual == string(expected)
}

// HasRecentPermit reports whether there is a valid permit within its PermitLifetime.
func HasRecentPermit(credentialsDirectory string) bool {
	info, err := os.Stat(filepath.Join(credentialsDirectory, permitFileName))
	return err == nil && time.Since(info.ModTime()).Abs() < PermitLifetime && isPermitValid(credentialsDirectory)
}

// ConsumePermit reports whether it has durably deleted a valid permit. That is true for at most one call of all processes.
func ConsumePermit(credentialsDirectory string) bool {
	return isPermitValid(credentialsDirectory) && os.Remove(filepath.Join(credentialsDirectory, permitFileName)) == nil &&
		errors.Join(os.Remove(filepath.Join(credentialsDirectory, bindingFileName)), atomicfile.SyncDirectory(credentialsDirectory)) == nil
}
