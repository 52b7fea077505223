package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"regexp"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"jubilee.example/jubilee/kv"
)

// Data directories of versions 2 and 3 hold one Pebble database. Its keys are a big-endian shard number, one of these
// tags and, for pebbleDataTag, the key. The value of a data key is its version followed by its value.
const (
	pebbleStateTag = iota
	pebbleDataTag
	pebbleEndTag

	pebblePrefixBytes = 5
	// convertedMarkerName is an empty file. It means that the manifests hold everything, and that Pebble's files are unused.
	convertedMarkerName = "CONVERTED"
)

var pebbleTablePattern = regexp.MustCompile(`^\d+\.sst$`)

func needsConversion(names []string) bool {
	return !slices.Contains(names, convertedMarkerName) && slices.ContainsFunc(names, pebbleTablePattern.MatchString)
}

func encodePebblePrefix(shard uint32, tag byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, shard), tag)
}

// pebbleShard is a shard that has not been converted.
type pebbleShard struct {
	*Shard
	database *pebble.DB
	// iterator is at the key of storedState.
	iterator    *pebble.Iterator
	storedState []byte
}

// visitPebbleShards calls visit for each shard that has not been converted, in ascending order.
func (e *Engine) visitPebbleShards(visit func(pebbleShard) error) error {
	var firstShard uint32
	for _, shard := range e.listShards() {
		if shard.getManifest().state != nil {
			firstShard = max(firstShard, shard.number+1)
		}
	}
	database, err := pebble.Open(e.options.Directory, &pebble.Options{
		FS: e.fs, ReadOnly: true, Logger: pebbleLogger{e.options.Logger},
		MaxOpenFiles:            1,                                                                         // Pebble raises it to its minimum. A deleted file keeps its space while it is open.
		DisableConsistencyCheck: firstShard > 0,                                                            // The tables of the converted shards are empty.
		EventListener:           &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The default ends the process.
	})
	if err == nil {
		err = errors.Join(e.iteratePebbleShards(database, firstShard, visit), database.Close())
	}
	if _, isIOError := errors.AsType[syscall.Errno](err); isIOError && !errors.Is(err, fs.ErrNotExist) {
		return e.recordFailure(err)
	}
	return e.recordCorruption(err)
}

func (e *Engine) iteratePebbleShards(database *pebble.DB, firstShard uint32, visit func(pebbleShard) error) (err error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: encodePebblePrefix(firstShard, pebbleStateTag)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; {
		if key := iterator.Key(); len(key) != pebblePrefixBytes || key[pebblePrefixBytes-1] != pebbleStateTag {
			return errors.New("a shard of the Pebble database has no state")
		}
		shard := e.getShard(binary.BigEndian.Uint32(iterator.Key()))
		state, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if err := visit(pebbleShard{shard, database, iterator, bytes.Clone(state)}); err != nil {
			return err
		}
		isValid = iterator.SeekGE(encodePebblePrefix(shard.number, pebbleEndTag))
	}
	return nil
}

// convertShard needs disk space for one more copy of the shard.
func (s pebbleShard) convertShard() error {
	if err := s.copyKeys(); err != nil {
		return err
	}
	e := s.engine
	e.options.Logger.Info("converted a replica to the current format", "shard_id", s.number, "size_bytes", sumRunBytes(s.getManifest().runs))
	levels, err := s.database.SSTables()
	if err != nil {
		return err
	}
	isNeeded := map[string]bool{} // The tables that an excision leaves can share one file.
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		isNeeded[name] = isNeeded[name] || bytes.Compare(table.Largest.UserKey, encodePebblePrefix(s.number, pebbleEndTag)) > 0
	}
	for name := range isNeeded {
		if !isNeeded[name] {
			err = errors.Join(err, e.emptyFile(e.getPath(name)))
		}
	}
	return err
}

// emptyFile keeps the name, because Pebble cannot list its tables while one is missing.
func (e *Engine) emptyFile(path string) error {
	if info, err := e.fs.Stat(path); err != nil || info.Size() == 0 {
		return err
	}
	if err := e.writeFile(path+".new", nil); err != nil {
		return err
	}
	return e.fs.Rename(path+".new", path)
}

func (s pebbleShard) copyKeys() error {
	iterator, writer := s.iterator, s.NewSnapshotWriter(s.storedState)
	defer writer.Discard()
	for prefix := encodePebblePrefix(s.number, pebbleDataTag); iterator.Next() && bytes.HasPrefix(iterator.Key(), prefix); {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if len(value) < versionBytes {
			return fmt.Errorf("value in shard %d has %d bytes, expected at least %d", s.number, len(value), versionBytes)
		}
		if err := writer.AddEntry(iterator.Key()[pebblePrefixBytes:], kv.Version(binary.LittleEndian.Uint64(value)), value[versionBytes:]); err != nil {
			return err
		}
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	return s.InstallSnapshot(writer)
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("conversion reported an error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf is reached only by a violation of Pebble's invariants.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
