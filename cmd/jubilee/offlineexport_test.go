package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func runOfflineExport(t *testing.T, expectedExitCode int, path string, arguments ...string) processOutput {
	t.Helper()
	return runBinary(t, expectedExitCode, "", append([]string{"export", path, "--from-data-dir"}, arguments...)...)
}

// describeFiles returns the modification time of each file and subdirectory of directory, and each file's digest.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		if descriptions[path] = info.ModTime().String(); !info.IsDir() {
			descriptions[path] += fmt.Sprintf(" %x", sha256.Sum256([]byte(readTextFile(t, path))))
		}
		return nil
	}))
	return descriptions
}

func decodeExport(t *testing.T, text string) map[any]any {
	itemsByKey := map[any]any{}
	for line := range strings.Lines(text) {
		item := decodeObject(t, line)
		delete(item, "id_horizon")
		itemsByKey[item["key"]] = item
	}
	return itemsByKey
}

// checkOfflineExport requires the items that the cluster exports once it has recovered from the same directories.
func (f *fixture) checkOfflineExport(t *testing.T, isCopyReported bool) {
	directories, err := filepath.Glob(filepath.Join(f.directory, "storage-*"))
	require.NoError(t, err)
	expectedFiles := describeFiles(t, f.directory)
	expectedExitCode, expectedReport := exitSuccess, ""
	if isCopyReported {
		expectedExitCode, expectedReport = exitOutcomeUnknown, "\ncopied:"
	}
	output := runOfflineExport(t, expectedExitCode, "-", append(directories, "--config", f.configPath)...)
	require.Equal(t, expectedReport, strings.Join(regexp.MustCompile(`\n(missing|unconfirmed|undecided|unordered|copied):`).FindAllString(output.stderr, -1), ""))
	require.Equal(t, expectedFiles, describeFiles(t, f.directory))
	expected := decodeExport(t, startUp(t, f.directory).runClient(t, exitSuccess, "", "export", "-").stdout)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, decodeExport(t, output.stdout))
}

func TestOfflineExportReportsWhatTheDirectoriesLack(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	f := extractFixture(t, "testdata/cluster-v5.zip", fixtureIDRetention)
	drained, voter := filepath.Join(f.directory, "storage-1"), filepath.Join(f.directory, "storage-2")
	path := filepath.Join(t.TempDir(), "items.jsonl")
	report := decodeObject(t, runOfflineExport(t, exitOutcomeUnknown, path, voter, "--shards=2,1", "--json").stdout)
	require.Equal(t, []any{1.0, 2.0}, report["unconfirmed_shards"])
	require.Contains(t, fmt.Sprint(report["undecided_keys"]), f.Transactions[1].ID.String())
	require.NotRegexp(t, `"id_horizon":"(?:[^1]|1[^9])`, readTextFile(t, path), "only the Unix epoch bounds no ID")
	require.Contains(t, runOfflineExport(t, exitOutcomeUnknown, "-", drained).stderr, "missing: shards")

	foreign := filepath.Join(extractFixture(t, "testdata/cluster-v2.zip", fixtureIDRetention).directory, "storage-1")
	for expected, arguments := range map[string][]string{
		"already exists":               {voter},
		"not a Jubilee data directory": {f.directory},
		"no such file or directory":    {voter + "-absent"},
		"different clusters":           {voter, "--from-data-dir", foreign},
		"pass --config":                {foreign, "--config", f.configPath},
		"not all within 0 to 3":        {voter, "--shards=4"},
		"cannot be resumed":            {voter, "--resume"},
	} {
		require.Contains(t, runOfflineExport(t, exitUsage, path, arguments...).stderr, expected)
	}
	output := runBinary(t, exitUsage, "", "export", "-", "--shards=1", "--config", f.configPath)
	require.Contains(t, output.stderr, "need --from-data-dir")
}

func TestOfflineExportOfOldCopiesIsNotReportedComplete(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	root, copyRoot := t.TempDir(), t.TempDir()
	startUp(t, root, "--coordinators=0", "--shards=3").killCluster(t)
	originals, err := filepath.Glob(filepath.Join(root, "storage-*"))
	require.NoError(t, err)
	var copies []string
	for index, original := range originals {
		copies = append(copies, filepath.Join(copyRoot, fmt.Sprint(index)))
		require.NoError(t, exec.Command("cp", "-a", "--sparse=always", original, copies[index]).Run())
	}
	if !storage.IsCopiedDirectory(copies[0]) {
		testtier.SkipUnsupported(t, "the file system of TMPDIR has no birth times")
	}
	up := startUp(t, root)
	up.runClient(t, exitSuccess, "", "put", "later", "saved")
	up.killCluster(t)
	for _, directories := range [][]string{copies, {copies[0], originals[1]}} {
		require.Contains(t, runOfflineExport(t, exitOutcomeUnknown, "-", directories...).stderr, fmt.Sprintf("copied: [%q", copies[0]))
	}
	require.Contains(t, runOfflineExport(t, exitSuccess, "-", copies[0], originals[1], originals[2]).stdout, `"later"`)

	for _, directory := range copies { // An image of a disk has no trace of the copy.
		require.NoError(t, os.Remove(filepath.Join(directory, "birth-time")))
	}
	output, err := exec.Command(testbinary.GetPath(t), append([]string{"export", "-", "--from-data-dir"}, copies...)...).Output()
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "offline-export-accepts-old-copy", func(t require.TestingT) { require.Contains(t, string(output), `"later"`) })
}

const counterWriterCount = 8

func listCounterKeys(writer int) (keys []string) {
	for index := range 8 {
		keys = append(keys, fmt.Sprintf("counter/%d/%d", writer, index))
	}
	return keys
}

// killUnderLoad returns the acknowledged commits of each writer. A commit adds 1 to each of the writer's keys.
func killUnderLoad(t *testing.T, up *upProcess) (commitCounts []atomic.Int64) {
	commitCounts = make([]atomic.Int64, counterWriterCount)
	client, err := jubilee.Open(up.Config, jubilee.Options{DefaultTimeout: processTimeout})
	require.NoError(t, err)
	defer client.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for writer := range commitCounts {
		var request jubilee.CommitRequest
		for _, key := range listCounterKeys(writer) {
			request.Writes = append(request.Writes, jubilee.AddCounter(key, "count", 1))
		}
		writers.Go(func() {
			for session := client.NewSession(); ; commitCounts[writer].Add(1) {
				if _, err := session.Commit(ctx, request); err != nil {
					return
				}
			}
		})
		require.Eventually(t, func() bool { return commitCounts[writer].Load() > 10 }, processTimeout, time.Millisecond)
	}
	up.killCluster(t)
	return commitCounts
}

// startStorageNodes starts the node with ID index+1 on directories[index].
func startStorageNodes(t *testing.T, configPath string, directories []string) (killNodes func()) {
	var processes []*exec.Cmd
	for index, directory := range directories {
		processes = append(processes, exec.Command(testbinary.GetPath(t), "storage", "--config", configPath,
			"--node-id", fmt.Sprint(index+1), "--data-dir", directory))
		processes[index].Stderr = t.Output()
		startProcessGroup(t, processes[index])
	}
	require.Eventually(t, func() bool {
		output, _ := exec.Command(testbinary.GetPath(t), "status", "--config", configPath).Output()
		return strings.Contains(string(output), fmt.Sprintf("%d of %[1]d reachable", len(directories)))
	}, processTimeout, 100*time.Millisecond)
	return func() {
		for _, process := range processes {
			killProcessGroup(t, process)
		}
	}
}

func TestGivenUpDirectoriesExportEverySavedTransactionWhole(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for lostCount, command := range map[int][]string{2: {"accept-loss", "1", "2"}, 3: {"bootstrap"}} {
		t.Run(command[0], func(t *testing.T) {
			t.Parallel()
			root, path := t.TempDir(), filepath.Join(t.TempDir(), "given-up.jsonl")
			up := startUp(t, root, "--coordinators=0", "--shards=3")
			commitCounts := killUnderLoad(t, up)
			originals, err := filepath.Glob(filepath.Join(root, "storage-*"))
			require.NoError(t, err)
			directories := slices.Clone(originals)
			for index := range lostCount {
				directories[index] = t.TempDir()
			}
			killNodes := startStorageNodes(t, up.Config, directories)
			flags := []string{"--discard-writes", "--config", up.Config}
			runBinary(t, exitSuccess, "", slices.Concat([]string{"node"}, command, flags)...)
			up.runClient(t, exitSuccess, "", "put", "later", "saved")
			runBinary(t, exitSuccess, "", "node", "wait-stoppable", "1", "--config", up.Config)

			// Node 1 returns with its original directory, and retains it.
			killNodes()
			require.Contains(t, runOfflineExport(t, exitUsage, path, originals[0], directories[2]).stderr, "has history 0, but")
			directories[0] = originals[0]
			startStorageNodes(t, up.Config, directories)
			runBinary(t, exitSuccess, "", "node", "wait-stoppable", "2", "--config", up.Config)
			require.Contains(t, runOfflineExport(t, exitUsage, path, originals[0]).stderr, "a running node uses it")
			originals[0] = filepath.Join(originals[0], "retained-1")

			runOfflineExport(t, exitSuccess, path, originals[:lostCount]...)
			up.runClient(t, exitSuccess, "", "import", "--on-conflict=overwrite", path)
			session := openFixtureClient(t, up.Config).NewSession()
			requireValues(t, session, []string{"later"}, "saved")
			for writer := range commitCounts {
				result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(listCounterKeys(writer)...)})
				require.NoError(t, err)
				count := result.Items[0].Counters["count"]
				require.Contains(t, []int64{0, 1}, count-commitCounts[writer].Load(), "commits without an acknowledgment")
				for _, item := range result.Items {
					require.Equal(t, count, item.Counters["count"], item.Key)
				}
			}
		})
	}
}
