package topology

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/tuning"
)

const sampleFile = `format_version: 1
cluster_id: 0b8f6a52-6a3e-4c39-9d54-0c1f4f0a7e11
shard_count: 15
id_retention: 10m
credentials_directory: credentials
storage_nodes:
  - {id: 1, address: "db1:7500", zone: a}
  - {id: 2, address: "db2:7500", listen_address: ":7500"}
  - {id: 3, address: "[::1]:7500"}
coordinators:
  - {id: 1, address: "127.0.0.1:7400"}
`

func TestLoadResolvesCredentialsDirectory(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, FileName)
	for setting, expected := range map[string]string{"keys": filepath.Join(directory, "keys"), "/etc/keys": "/etc/keys"} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(sampleFile, ": credentials", ": "+setting, 1)), 0o600))
		config, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, expected, config.CredentialsDirectory)
	}
}

func TestParseReadsEveryField(t *testing.T) {
	expected := &Config{
		FormatVersion: 1, ClusterID: "0b8f6a52-6a3e-4c39-9d54-0c1f4f0a7e11", ShardCount: 15,
		IDRetention: 10 * time.Minute, CredentialsDirectory: "credentials",
		StorageNodes: []Node{
			{ID: 1, Address: "db1:7500", Zone: "a"},
			{ID: 2, Address: "db2:7500", ListenAddress: ":7500"},
			{ID: 3, Address: "[::1]:7500"},
		},
		Coordinators: []Node{{ID: 1, Address: "127.0.0.1:7400"}},
	}
	for _, content := range []string{sampleFile, "\ufeff" + strings.ReplaceAll(sampleFile, "\n", "\r\n")} {
		actual, err := Parse([]byte(content))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestParseErrorsNameFieldAndValue(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{sampleFile, "", "the file is empty"},
		{"format_version: 1", "format_version: 2\nnew_field: 1", "format_version 2 is not supported: this release reads version 1"},
		{"format_version: 1\n", "", "format_version 0"},
		{"0b8f6a52-", "x-", `cluster_id "x-6a3e`},
		{"shard_count: 15", "shard_count: 0", "shard_count 0 is outside the range 1 to 8192"},
		{"shard_count: 15", "shard_count: 8193", "shard_count 8193"},
		{"shard_count: 15", "shard_count: many", "shard_count: many"},
		{"shard_count: 15", "shard_count: 2.000", "shard_count: 2.000"},
		{"shard_count: 15", "shard_count: 015", "shard_count: 015"},
		{"shard_count: 15", "shards: 15", "field shards not found"},
		{"shard_count: 15", "shard_count: 15\nshard_count: 16", `"shard_count" already defined`},
		{"10m", "4s", "id_retention 4s is below the minimum 5s"},
		{"10m", "600", "id_retention: 600"},
		{"10m", "1d", `line 4: ` + durationRule + ` ("id_retention: 1d")`},
		{"10m", "10 minutes", "a duration needs one of the units"},
		{": credentials", ":", "credentials_directory is missing"},
		{"  - {id: 3, address: \"[::1]:7500\"}\n", "", "storage_nodes has 2 nodes"},
		{"id: 3", "id: 0", "storage_nodes[2].id 0"},
		{"id: 3", "id: 3.5", "id: 3.5"},
		{"id: 3", "id: 1", "storage_nodes[2].id 1 is also the id of storage_nodes[0]"},
		{"db2:7500", "db2", `storage_nodes[1].address "db2"`},
		{"db2:7500", "db2:70000", `storage_nodes[1].address "db2:70000"`},
		{"db2:7500", " db2:7500", `storage_nodes[1].address " db2:7500"`},
		{`":7500"`, `"7500"`, `storage_nodes[1].listen_address "7500"`},
		{"127.0.0.1:7400", "db1:7500", `coordinators[0].address "db1:7500" is also the address of storage_nodes[0]`},
		{"coordinators:", "---\ncoordinators:", "content after the first YAML document"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			require.Contains(t, sampleFile, test.original)
			_, err := Parse([]byte(strings.Replace(sampleFile, test.original, test.replacement, 1)))
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestIsLoopback(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.0.0.1:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false, "localhost.example:1": false, "": false,
	} {
		require.Equal(t, expected, IsLoopback(address), address)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Add([]byte("storage_nodes: &a [*a]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		config, err := Parse(content)
		if err != nil {
			return
		}
		encoded, err := config.Encode()
		require.NoError(t, err)
		decoded, err := Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, config.StorageNodes, decoded.StorageNodes)
		require.Equal(t, NewPlacement(config).GetFingerprint(), NewPlacement(decoded).GetFingerprint())
	})
}

func TestTuningOnOneLineRejectsZero(t *testing.T) {
	for _, fields := range []string{"admission_interval: 0s", "resolve_delay: 0ms", "slack_percent: 0"} {
		_, err := ParseTuning(fields)
		require.ErrorContains(t, err, "tuning."+strings.Replace(fields, ":", "", 1)+" is not positive")
		_, err = Parse([]byte(sampleFile + "tuning: {" + fields + "}"))
		require.NoError(t, err, "release 0.5.0 accepts this file")
	}
}

func TestTuningHasTheSameRulesInTheFileAndOnOneLine(t *testing.T) {
	const validFields = "max_cycle_interval: 1.5ms, relay_start_rate: 15000"
	expected := tuning.Values{MaxCycleInterval: 1500 * time.Microsecond, RelayStartRate: 15_000}
	actual, err := ParseTuning(validFields)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	config, err := Parse([]byte(sampleFile + "tuning: {" + validFields + "}"))
	require.NoError(t, err)
	require.Equal(t, expected, config.Tuning)

	for fields, expectedError := range map[string]string{
		"relay_start_rate: 15.000": "number 15.000 is not a plain decimal integer",
		"slack_percent: 030":       "number 030 is not a plain decimal integer",
		"slack_percent: 100":       "tuning.slack_percent 100 is outside the range 0 to 99",
		"resolve_delay: 1s":        "tuning.resolve_delay 1s is outside the range 0s to 50ms",
		"resolve_delay: 3":         "resolve_delay: 3",
		"relay_cell_size: -1":      "tuning.relay_cell_size -1 is negative",
		"resolve-delay: 1ms":       "field resolve-delay not found",
	} {
		_, err := ParseTuning(fields)
		require.ErrorContains(t, err, expectedError)
		_, err = Parse([]byte(sampleFile + "tuning: {" + fields + "}"))
		require.ErrorContains(t, err, expectedError)
	}
}
