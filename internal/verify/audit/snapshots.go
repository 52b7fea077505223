package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// An export, and a backup after its restore, are each recorded as one read of every key. The checker
// then requires of them what it requires of any read.
const (
	methodExport     = "Export"
	methodBackup     = "Backup"
	snapshotInterval = 5 * time.Second
	// maxBackupCount bounds the disk space, and the time for the restores.
	maxBackupCount = 3
)

type backup struct {
	directory string
	call      *call
}

// exportedItem is a line of `jubilee export`. The workloads write only UTF-8.
type exportedItem struct {
	Key, Value       string
	Fields, Counters map[string]string
}

// runSnapshots alternates exports and backups until trafficContext ends. Faults may make either fail, so it
// continues for up to recoveryTimeout until one of each has succeeded.
func (r *auditRun) runSnapshots(ctx, trafficContext context.Context) {
	deadline, _ := trafficContext.Deadline()
	extendedContext, cancel := context.WithDeadline(ctx, deadline.Add(recoveryTimeout))
	defer cancel()
	for {
		waitContext := extendedContext
		if r.hasExport && len(r.backups) > 0 {
			waitContext = trafficContext
		}
		if wait.ForDuration(waitContext, snapshotInterval) != nil {
			return
		}
		r.recordSnapshot(ctx)
	}
}

// recordSnapshot takes an export or a backup, whichever the previous call did not.
func (r *auditRun) recordSnapshot(ctx context.Context) {
	r.snapshotCount++
	recorded := &call{Start: r.load.history.getNextSequence(), Method: methodExport, Result: resultRead}
	path := filepath.Join(r.directory, fmt.Sprint("backup-", r.snapshotCount))
	arguments := []string{"export", "-"}
	if r.snapshotCount%2 == 0 {
		recorded.Method, arguments = methodBackup, []string{"backup", path}
	}
	// Small pages make a snapshot overlap many commits and faults.
	output, err := r.injector.cluster.runCommand(ctx, append(arguments, "--rate-per-shard=0", "--batch-size=10", "--concurrency=4", "--lease=20s", "--timeout=20s")...)
	switch r.load.history.addCall(recorded); {
	case err != nil:
		recorded.Result, recorded.Message = resultUnknown, err.Error()
		_ = os.RemoveAll(path) // The whole directory is deleted at the end.
	case recorded.Method == methodExport:
		r.hasExport = true
		r.load.observeExport(recorded, output)
	default:
		if r.backups = append(r.backups, backup{path, recorded}); len(r.backups) > maxBackupCount {
			_ = os.RemoveAll(r.backups[0].directory)
			r.backups[0].call.Result, r.backups = resultDiscarded, r.backups[1:]
		}
	}
}

func decodeExport(output []byte) (map[string]item, error) {
	items := map[string]item{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); ; {
		var line exportedItem
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return items, nil
		} else if err != nil {
			return nil, err
		} else if items[line.Key].Exists {
			return nil, fmt.Errorf("the key %q occurs twice", line.Key)
		}
		fields := map[string][]byte{}
		for name, value := range line.Fields {
			fields[name] = []byte(value)
		}
		items[line.Key] = item{Exists: true, Value: []byte(line.Value), Fields: fields, Counters: line.Counters}
	}
}

func (t *traffic) observeExport(recorded *call, output []byte) {
	items, err := decodeExport(output)
	if err != nil {
		recorded.Result, recorded.Message = resultInvalid, err.Error()
		return
	}
	getItem := func(selector keySelector) item {
		read := items[selector.Key]
		read.Key = selector.Key
		return read
	}
	for _, family := range t.setFamilies {
		for generation := range family.getGeneration() + 1 {
			observeSets(recorded, convertSlice(selectSets(family.getKeys(generation), nil), getItem))
		}
	}
	for index := range recorded.Sets {
		recorded.Sets[index].IsUnversioned = true
	}
	var indexes []int
	for index := range accountCount {
		indexes = append(indexes, index)
	}
	observeAccounts(recorded, convertSlice(selectAccounts(indexes), getItem))
}
