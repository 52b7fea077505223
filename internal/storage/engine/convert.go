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

// convertPebbleFiles copies the shards that an earlier attempt has not. It leaves Pebble's files unchanged.
func (e *Engine) convertPebbleFiles() error {
	database, err := pebble.Open(e.options.Directory, &pebble.Options{
		FS: e.fs, ReadOnly: true, MaxOpenFiles: e.options.MaxOpenFiles, Logger: pebbleLogger{e.options.Logger},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The default ends the process.
	})
	if err == nil {
		err = errors.Join(e.convertShards(database), database.Close())
	}
	if _, isIOError := errors.AsType[syscall.Errno](err); isIOError && !errors.Is(err, fs.ErrNotExist) {
		return e.recordFailure(err)
	}
	return e.recordCorruption(err)
}

func (e *Engine) convertShards(database *pebble.DB) (err error) {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; {
		if key := iterator.Key(); len(key) != pebblePrefixBytes || key[pebblePrefixBytes-1] != pebbleStateTag {
			return errors.New("a shard of the Pebble database has no state")
		}
		shard := e.getShard(binary.BigEndian.Uint32(iterator.Key()))
		if shard.getManifest().state == nil {
			if err := shard.convertKeys(iterator); err != nil {
				return err
			}
			e.options.Logger.Info("converted a replica to the current format", "shard_id", shard.number, "size_bytes", sumRunBytes(shard.files.runs))
		}
		isValid = iterator.SeekGE(encodePebblePrefix(shard.number, pebbleEndTag))
	}
	return nil
}

// convertKeys requires that iterator is at the state of the shard.
func (s *Shard) convertKeys(iterator *pebble.Iterator) error {
	state, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	writer := s.NewSnapshotWriter(bytes.Clone(state))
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
