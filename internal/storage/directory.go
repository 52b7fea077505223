package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

const (
	lockName       = "LOCK"
	stateName      = "state"
	damagedPrefix  = "damaged-"
	retainedPrefix = "retained-"
	// maxDamagedCount bounds the copies that a disk which keeps corrupting data accumulates.
	maxDamagedCount = 8
	// oldestFormatVersion is that of the first release. The engine converts the files of every later one too.
	oldestFormatVersion = 2
)

// The owner of a directory is stated by the name of an empty file, which is created atomically and
// has no contents that could be damaged. Every format version keeps the prefix of this name.
var identityPattern = regexp.MustCompile(`^jubilee-storage-v(\d+)(?:-node-(\d+)-cluster-(.*))?`)

// dataDirectory is the locked data directory of a node.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
	// handle and pinnedInfo are set by pinDirectory, under pinMutex. Only pinnedInfo outlasts unpinDirectory.
	pinMutex   sync.RWMutex
	handle     *os.File
	pinnedInfo fs.FileInfo
	// hasCurrentCopy means that no incarnation has run since Node.retainDirectory.
	hasCurrentCopy bool
}

func openDataDirectory(config *Config) (*dataDirectory, error) {
	d := &dataDirectory{fs: config.FS, path: config.DataDirectory}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	// The first check keeps the lock file out of a foreign directory.
	if _, err := d.checkIdentity(config); err != nil {
		return nil, err
	}
	if err := d.acquireLock(); err != nil {
		return nil, err
	}
	isInitialized, err := d.checkIdentity(config)
	if err == nil && !isInitialized {
		err = d.createIdentity(config)
	} else if err == nil {
		err = d.upgradeIdentity(config)
	}
	if err == nil {
		err = d.synchronizeVersionState(config.VersionGate)
	}
	if err == nil {
		err = d.pinDirectory()
	}
	if err != nil {
		return nil, errors.Join(err, d.closeDirectory())
	}
	return d, nil
}

func (d *dataDirectory) closeDirectory() error {
	d.unpinDirectory()
	return d.releaseLock()
}

func (d *dataDirectory) acquireLock() (err error) {
	if d.lock, err = d.fs.Lock(d.getPath(lockName)); err != nil {
		return fmt.Errorf("directory is in use or cannot be locked: %w", err)
	}
	return nil
}

// releaseLock has no effect if restoreOwnership has lost the lock.
func (d *dataDirectory) releaseLock() (err error) {
	if d.lock != nil {
		err, d.lock = d.lock.Close(), nil
	}
	return err
}

// errNoIdentity classifies a directory that has files but no owner.
var errNoIdentity = errors.New("directory is not empty and is not a Jubilee data directory")

// restoreOwnership precedes each reopening, because the directory may have been emptied or replaced since the start.
// It accepts files without an identity, which this process may have written since then.
func (d *dataDirectory) restoreOwnership(config *Config) error {
	if err := d.checkMount(); err != nil {
		return errors.Join(err, d.closeDirectory()) // An open file would prevent the repair of a detached volume.
	}
	if err := cmp.Or(d.fs.MkdirAll(d.path, 0o700), d.pinDirectory()); err != nil {
		return err
	}
	isInitialized, err := d.checkIdentity(config)
	if err != nil && !errors.Is(err, errNoIdentity) {
		return err
	}
	if _, err := d.fs.Stat(d.getPath(lockName)); d.lock == nil || errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(d.releaseLock(), d.acquireLock()); err != nil {
			return err
		}
	}
	if isInitialized {
		return cmp.Or(d.upgradeIdentity(config), d.synchronizeVersionState(config.VersionGate))
	}
	if config.OnDirectoryEmptied != nil {
		defer config.OnDirectoryEmptied()
	}
	return cmp.Or(d.createIdentity(config), d.synchronizeVersionState(config.VersionGate))
}

func (d *dataDirectory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

// checkIdentity returns an error unless the directory belongs to this node or is empty.
func (d *dataDirectory) checkIdentity(config *Config) (isInitialized bool, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return false, err
	}
	if err := checkVersionState(names); err != nil {
		return false, err
	}
	names = slices.DeleteFunc(names, isVersionStateName)
	for _, name := range names {
		match := identityPattern.FindStringSubmatch(name)
		switch {
		case match == nil:
			continue
		case !isSupportedVersion(match[1]):
			return false, newFormatVersionError(match[1])
		case match[3] != url.PathEscape(config.ClusterID):
			return false, fmt.Errorf("directory belongs to cluster %q, expected cluster %q", match[3], config.ClusterID)
		case match[2] != strconv.FormatUint(config.NodeID, 10):
			return false, fmt.Errorf("directory belongs to node %s, expected node %d", match[2], config.NodeID)
		}
		isInitialized = true
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == lockName || name == "lost+found" })
	if !isInitialized && len(names) > 0 {
		return false, fmt.Errorf("%w: it contains %q", errNoIdentity, slices.Min(names))
	}
	return isInitialized, nil
}

func newFormatVersionError(version string) error {
	return fmt.Errorf("directory has format version %s, but this build supports versions %d to %d", version, oldestFormatVersion, FormatVersion)
}

func isSupportedVersion(text string) bool {
	version, err := strconv.Atoi(text)
	return err == nil && version >= oldestFormatVersion && version <= FormatVersion
}

func formatIdentity(version int, config *Config) string {
	return fmt.Sprintf("jubilee-storage-v%d-node-%d-cluster-%s", version, config.NodeID, url.PathEscape(config.ClusterID))
}

// upgradeIdentity makes an earlier release refuse the directory.
func (d *dataDirectory) upgradeIdentity(config *Config) error {
	names, err := d.fs.List(d.path)
	for version := oldestFormatVersion; version < FormatVersion; version++ {
		if oldName := formatIdentity(version, config); err == nil && slices.Contains(names, oldName) {
			if err := d.startSyncRecordUpgrade(config, version); err != nil {
				return err
			}
			err = d.fs.Rename(d.getPath(oldName), d.getPath(formatIdentity(FormatVersion, config)))
		}
	}
	return errors.Join(err, dirsync.SyncDirectory(d.fs, d.path))
}

func (d *dataDirectory) createIdentity(config *Config) error {
	// MkdirAll may have created any ancestor, except one of another user or of a read-only file system.
	for path := d.path; path != d.fs.PathDir(path); {
		path = d.fs.PathDir(path)
		if err := dirsync.SyncDirectory(d.fs, path); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			break
		} else if err != nil {
			return err
		}
	}
	return d.createEmptyFile(formatIdentity(FormatVersion, config))
}

func (d *dataDirectory) createEmptyFile(name string) error {
	file, err := d.fs.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), dirsync.SyncDirectory(d.fs, d.path))
}

// createState durably creates the directory of the log and the engine, if it does not exist.
func (d *dataDirectory) createState() error {
	if err := d.fs.MkdirAll(d.getPath(stateName), 0o700); err != nil {
		return err
	}
	return dirsync.SyncDirectory(d.fs, d.path)
}

// listDamaged returns the names of the corrupt states that await a complete rebuild.
func (d *dataDirectory) listDamaged() ([]string, error) {
	names, err := d.fs.List(d.path)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, damagedPrefix) }), err
}

// quarantineState renames the corrupt state, so that the node restarts without any.
func (d *dataDirectory) quarantineState() error {
	names, err := d.listDamaged()
	if err := cmp.Or(d.checkMount(), err); err != nil {
		return err
	}
	if len(names) >= maxDamagedCount {
		return fmt.Errorf("directory %s already has %d %s* directories, limit %d: replace the disk", d.path, len(names), damagedPrefix, maxDamagedCount)
	}
	return d.renameWithNumber(stateName, damagedPrefix)
}

// releaseDamaged deletes the corrupt states after a rebuild, or retains them for the operator.
func (d *dataDirectory) releaseDamaged(shouldRetain bool) error {
	names, err := d.listDamaged()
	for _, name := range names {
		if shouldRetain {
			err = errors.Join(err, d.renameWithNumber(name, retainedPrefix))
		} else {
			err = errors.Join(err, d.fs.RemoveAll(d.getPath(name)), dirsync.SyncDirectory(d.fs, d.path))
		}
	}
	return err
}

// renameWithNumber renames name to prefix followed by the lowest unused number.
func (d *dataDirectory) renameWithNumber(name, prefix string) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(names, prefix+strconv.Itoa(number)) {
		number++
	}
	if err := d.fs.Rename(d.getPath(name), d.getPath(prefix+strconv.Itoa(number))); err != nil {
		return err
	}
	return dirsync.SyncDirectory(d.fs, d.path)
}
