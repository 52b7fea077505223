package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

const (
	offlineCacheBytes   = 16 << 20
	offlineMaxOpenFiles = 64
)

// OfflineDirectory reads a data directory without a node, and never modifies it. The log and the engine write to a
// scratch directory, which has copies of the mutable files and symbolic links to the table files.
type OfflineDirectory struct {
	ClusterID string
	// Replicas lists the replicas whose logs are not empty.
	Replicas []*OfflineReplica
	// files has only its log and engine.
	files incarnation
}

// OfflineReplica is one replica of an OfflineDirectory.
type OfflineReplica struct {
	Path  string
	Shard int
	// HistoryID is the history in which the log ends.
	HistoryID uint64
	nodeID    NodeID
	stored    *replica
}

// OpenOfflineDirectory opens the data directory at path. The caller deletes scratchPath after Close.
func OpenOfflineDirectory(path, scratchPath string) (*OfflineDirectory, error) {
	nodeID, clusterID, err := readIdentity(path)
	if err != nil {
		return nil, err
	}
	d := &OfflineDirectory{ClusterID: clusterID}
	err = runTasks([]func() error{
		func() error { return checkUnlocked(path) },
		func() error { return mirrorState(filepath.Join(path, stateName), scratchPath) },
		func() error { return d.openFiles(scratchPath) },
		func() error { return d.loadReplicas(path, nodeID) },
	})
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func readIdentity(path string) (nodeID NodeID, clusterID string, err error) {
	names, err := vfs.Default.List(path)
	if err := checkVersionState(names); err != nil {
		return 0, "", err
	}
	for _, name := range slices.DeleteFunc(names, isVersionStateName) {
		if match := identityPattern.FindStringSubmatch(name); match != nil && !isSupportedVersion(match[1]) {
			return 0, "", newFormatVersionError(match[1])
		} else if match != nil {
			nodeID, err = strconv.ParseUint(match[2], 10, 64)
			clusterID, unescapeErr := url.PathUnescape(match[3])
			return nodeID, clusterID, cmp.Or(err, unescapeErr)
		}
	}
	return 0, "", cmp.Or(err, errors.New("it is not a Jubilee data directory: it has no file jubilee-storage-v*"))
}

// checkUnlocked tests the lock without acquiring it, which would need write access and prevent the start of a node.
func checkUnlocked(path string) error {
	file, err := os.Open(filepath.Join(path, lockName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err = unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err == nil && lock.Type != unix.F_UNLCK {
		err = fmt.Errorf("a running node uses it: stop that node, or name its subdirectory %sN", retainedPrefix)
	}
	return errors.Join(err, file.Close())
}

func mirrorState(statePath, scratchPath string) error {
	statePath, err := filepath.Abs(statePath)
	if err != nil {
		return err
	}
	mirrorFile := func(name string, entry fs.DirEntry, err error) error {
		switch source, target := filepath.Join(statePath, name), filepath.Join(scratchPath, name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case filepath.Ext(name) == ".sst": // The engine modifies no table file.
			return os.Symlink(source, target)
		default:
			return vfs.Copy(vfs.Default, source, target)
		}
	}
	state := os.DirFS(statePath)
	return cmp.Or(fs.WalkDir(state, "engine", mirrorFile), fs.WalkDir(state, "log", mirrorFile))
}

func (d *OfflineDirectory) openFiles(scratchPath string) (err error) {
	d.files.engine, err = engine.Open(engine.Options{
		FS: vfs.Default, Directory: filepath.Join(scratchPath, "engine"), IndexCacheBytes: offlineCacheBytes,
		MaxOpenFiles: offlineMaxOpenFiles, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {},
		PurgeInterval: time.Hour, DisablesMerges: true,
	})
	if err != nil {
		return err
	}
	d.files.log, err = raftlog.Open(raftlog.Options{
		Directory: filepath.Join(scratchPath, "log"), MustExist: d.files.engine.HasState(),
		AfterReplay: func(*raftlog.Log) error { return d.files.engine.StartWriting() },
	})
	return err
}

func (d *OfflineDirectory) loadReplicas(path string, nodeID NodeID) error {
	for _, group := range d.files.log.ListGroups() {
		r, metadata := &replica{incarnation: &d.files, shard: uint32(group)}, &storagepb.ReplicaMetadata{}
		logState, _ := d.files.log.GetState(group)
		state, err := decodeShardState(d.files.engine.GetState(r.shard))
		if err := cmp.Or(err, metadata.UnmarshalVT(logState.Metadata)); err != nil {
			return fmt.Errorf("shard %d: %w", group, err)
		}
		if metadata.IsDeleted {
			continue
		}
		if r.log, err = openReplicaLog(d.files.log, group, state.Applied.DecodePosition()); err != nil {
			return err
		}
		r.configuration = cmp.Or(metadata.Committed, &configuration{})
		r.membership.proposed, r.isVoter = metadata.Proposed, r.configuration.IsVoter(nodeID)
		r.recovery.State = recovery.DecodeState(metadata, r.configuration.HistoryId)
		if r.log.last.Index > 0 {
			d.Replicas = append(d.Replicas, &OfflineReplica{
				Path: path, Shard: int(group), HistoryID: r.describeLog().GetHistoryID(), nodeID: nodeID, stored: r,
			})
		}
	}
	return nil
}

// Close releases the files.
func (d *OfflineDirectory) Close() (err error) {
	if d.files.log != nil {
		err = d.files.log.Close()
	}
	if d.files.engine != nil {
		err = errors.Join(err, d.files.engine.Close())
	}
	return err
}

// SelectOfflineReplica returns the most recent of replicas, which must be of one shard and history. isComplete means
// that every quorum has a voter whose intact log is among them, so that the selected log has every committed entry.
func SelectOfflineReplica(replicas []*OfflineReplica) (selected *OfflineReplica, isComplete bool) {
	selected, latest := replicas[0], replicas[0].stored.configuration
	for _, r := range replicas {
		if selected.stored.log.last.IsBefore(r.stored.log.last) {
			selected = r
		}
		latest = selectLatest(latest, r.stored.configuration)
	}
	// A quorum of the previous configuration has committed the entries through Position, so these voters may lack them.
	//mutation:offline.position true 2 of 2
	isComplete = intersectsEveryQuorum(replicas, latest) && !selected.stored.log.last.IsBefore(latest.Position.DecodePosition())
	for _, r := range replicas { // A proposed configuration may have committed after r stopped.
		switch proposed := r.stored.membership.proposed; {
		//mutation:offline.unknownConfiguration false
		case proposed.GetGeneration() > latest.Generation+1:
			isComplete = false
		//mutation:offline.proposedConfiguration false
		case proposed.GetGeneration() > latest.Generation:
			isComplete = isComplete && intersectsEveryQuorum(replicas, proposed)
		}
	}
	return selected, isComplete
}

// intersectsEveryQuorum reports whether every quorum of c includes the node of an intact replica.
// A quorum of a joint configuration includes one of c.Voters too.
func intersectsEveryQuorum(replicas []*OfflineReplica, c *configuration) bool {
	intactNodes := map[NodeID]bool{}
	for _, r := range replicas {
		//mutation:offline.lostData false
		hasLostData := r.stored.recovery.HasLostData(r.stored.describeLog())
		if !hasLostData {
			intactNodes[r.nodeID] = true
		}
	}
	if c.Generation == 0 { // It is not stored. Only clusters of three replicas have written entries before a bootstrap.
		return len(intactNodes) > defaultReplicaCount/2
	}
	//mutation:offline.formerVoter replace !intactNodes[id] => len(intactNodes) < 2
	return !c.GetVoterSet().HasQuorum(func(id NodeID) bool { return !intactNodes[id] })
}

// ReplayLog applies the whole log, as the replica would after its election, and returns a scan of the resulting keys.
// It must be called at most once.
func (r *OfflineReplica) ReplayLog(ctx context.Context) (scan func(kv.ScanRequest) (kv.ScanResult, error), err error) {
	log := r.stored.log
	a := &applier{replica: r.stored, store: r.stored.incarnation.engine.OpenShard(r.stored.shard, offlineCacheBytes)}
	for a.appliedIndex.Store(log.applied.Index); a.appliedIndex.Load() < log.last.Index; {
		entries, err := log.disk.ReadEntries(log.group, a.appliedIndex.Load()+1, log.last.Index+1, maxAppendBytes)
		if err == nil {
			err = cmp.Or(a.applyEntries(entries, nil, true), ctx.Err())
		}
		if err != nil {
			return nil, err
		}
	}
	return a.store.Scan, nil
}
