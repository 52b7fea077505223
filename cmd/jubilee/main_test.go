package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

// runInProcess runs a command line in this process, and checks its exit code.
func runInProcess(t *testing.T, expectedExitCode int, arguments ...string) processOutput {
	t.Helper()
	var stdout, stderr strings.Builder
	exitCode := runCommandLine(t.Context(), arguments, strings.NewReader(""), &stdout, &stderr)
	require.Equal(t, expectedExitCode, exitCode, "%q: %s", arguments, &stderr)
	return processOutput{stdout: stdout.String(), stderr: stderr.String()}
}

func TestHelpListsExitCodesAndRunsNothing(t *testing.T) {
	require.Contains(t, runInProcess(t, exitSuccess).stdout, "Exit codes: 0 success")
	directory := filepath.Join(t.TempDir(), "cluster")
	require.Contains(t, runInProcess(t, exitSuccess, "up", "--data-dir", directory, "--help").stdout, "JUBILEE_DATA_DIR")
	require.NoDirExists(t, directory)
}

func TestUsageErrorsNameTheArgument(t *testing.T) {
	directory := t.TempDir()
	for commandLine, expected := range map[string]string{
		"put key a\xffb --config DIR/c":                                   "argument 3 is not valid UTF-8",
		"frobnicate":                                                      "frobnicate",
		"get key":                                                         "--config",
		"get key --config DIR/missing.yaml":                               "missing.yaml",
		"get a b --raw --config DIR/c":                                    "--raw",
		"get key --timeout=0s --config DIR/c":                             "--timeout 0s",
		"put key --config DIR/c":                                          "--value-file",
		"put key value --transaction-id= --config DIR/c":                  "--transaction-id",
		"commit DIR/missing.json --config DIR/c":                          "missing.json",
		"settle 42 --config DIR/c":                                        "UUIDv7",
		"version --log-level=loud":                                        "--log-level: invalid value",
		"up --data-dir=":                                                  "--data-dir",
		"up --data-dir DIR --storage-nodes=0":                             "--storage-nodes 0 is below the minimum 3",
		"up --data-dir DIR --shards=0":                                    "--shards 0",
		"up --data-dir DIR --shards=9000 --base-port=0":                   "shard_count 9000",
		"up --data-dir DIR --id-retention=4s":                             "--id-retention 4s is below the minimum 5s",
		"up --data-dir DIR --base-port=65534":                             "base port 65534",
		"init --output-dir DIR --storage-hosts a,b":                       "storage_nodes has 2 nodes",
		"init --output-dir DIR --storage-hosts a,b,a":                     `"a:7500" is also the address`,
		"agent --config DIR/c --node-id=1 --shutdown-timeout=0s":          "--shutdown-timeout 0s",
		"coordinator --config DIR/c --max-calls=0":                        "--max-calls 0",
		"status --config DIR/c --timeout=0s":                              "--timeout 0s",
		"set-faults {} --config DIR/c --node-ids=1 --timeout=0s":          "--timeout 0s",
		"profile --config DIR/c --node-id=1 --output=DIR/p --duration=0s": "--duration 0s",
	} {
		arguments := strings.Fields(commandLine + " --json")
		for index := range arguments {
			arguments[index] = strings.Replace(arguments[index], "DIR", directory, 1)
		}
		output := runInProcess(t, exitUsage, arguments...)
		failure := decodeObject(t, output.stderr)
		require.Equal(t, "invalid_argument", failure["code"], commandLine)
		require.Contains(t, failure["message"], expected, commandLine)
		require.Empty(t, output.stdout)
	}
	require.NoFileExists(t, filepath.Join(directory, topology.FileName))
}

func TestFlagsOverrideEnvironmentVariables(t *testing.T) {
	t.Setenv("JUBILEE_CONFIG", "variable.yaml")
	require.Contains(t, runInProcess(t, exitUsage, "get", "key").stderr, "variable.yaml")
	require.Contains(t, runInProcess(t, exitUsage, "get", "key", "--config=flag.yaml").stderr, "flag.yaml")

	require.NotContains(t, runInProcess(t, exitSuccess, "bench", "--help").stdout, "JUBILEE_CONFIG", "bench loads a running cluster only with the flag")

	t.Setenv("JUBILEE_JSON", "true")
	t.Setenv("JUBILEE_CONFG", "secret")
	output := runInProcess(t, exitSuccess, "version", "--log-format=json")
	require.EqualValues(t, topology.FormatVersion, decodeObject(t, output.stdout)["config_format"])
	require.Equal(t, "JUBILEE_CONFG", decodeObject(t, output.stderr)["name"])
	require.NotContains(t, output.stderr, "secret")
}

func TestInitWritesHostsOnce(t *testing.T) {
	arguments := []string{
		"init", "--json", "--output-dir", filepath.Join(t.TempDir(), "cluster"), "--listen-host=0.0.0.0",
		"--storage-hosts=db1@a,db2:9000@b,2001:db8::1", "--coordinator-hosts=db1",
	}
	path := decodeObject(t, runInProcess(t, exitSuccess, arguments...).stdout)["config"].(string)
	config, err := topology.Load(path)
	require.NoError(t, err)
	require.Equal(t, 15, config.ShardCount)
	require.Equal(t, []topology.Node{
		{ID: 1, Address: "db1:7500", ListenAddress: "0.0.0.0:7500", Zone: "a"},
		{ID: 2, Address: "db2:9000", ListenAddress: "0.0.0.0:9000", Zone: "b"},
		{ID: 3, Address: "[2001:db8::1]:7500", ListenAddress: "0.0.0.0:7500"},
	}, config.StorageNodes)

	address, options, err := (&coordinatorCommand{
		configFlag: configFlag{Config: path}, NodeID: 1, DefaultTimeout: processTimeout, ShutdownTimeout: processTimeout, MaxCalls: 1, MaxBufferedBytes: 1,
	}).loadOptions(config)
	require.NoError(t, err)
	require.Equal(t, "0.0.0.0:7400", address)
	require.NotNil(t, options.Certificate, "a coordinator off loopback uses TLS")

	require.Contains(t, runInProcess(t, exitUsage, arguments...).stderr, "does not overwrite")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), config.ClusterID)
}

func TestUsageErrorsDoNotRepeatValues(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"unexpected argument at position 4":                                             {"put", "key", "my", "secret\nvalue", "--config=c"},
		"unexpected argument at position 2":                                             {"up", "postgres://user:secret@host/database"},
		`unknown flag at position 5; an argument that starts with "-" must follow "--"`: {"put", "--config", "c", "key", "-----BEGIN secret"},
		`unknown flag at position 3; an argument that starts with "-" must follow "--"`: {"put", "key", "-5"},
		`--output-dir: missing value; write --output-dir=VALUE if it starts with "-"`:   {"init", "--output-dir", "--store=postgres://user:secret@host"},
		`--field: missing value; write --field=VALUE if it starts with "-"`:             {"put", "key", "--field", "-----BEGIN secret"},
		"unexpected argument at position 1":                                             {"postgres://user:secret@host"},
		"unknown flag at position 2":                                                    {"node", "--store:postgres://user:secret@host"},
		"--timeout: expected duration":                                                  {"put", "key", "--timeout", "secret but got\nsecret"},
		"--log-level: invalid value":                                                    {"put", "key", "--log-level", "secret"},
		`--log-format must be one of "text","json"`:                                     {"version", "--log-format", "secret"},
		"--json: bool value must be true, 1, yes, false, 0 or no":                       {"version", "--json=secret"},
		"<id> ...: expected a valid 32 bit uint":                                        {"node", "drain", "secret"},
		`--new-address: expected "<key>=<value>"`:                                       {"node", "accept-loss", "--new-address", "secret"},
		"--new-address: invalid map key":                                                {"node", "accept-loss", "--new-address", "secret=host"},
		`unknown flag at position 3, did you mean "--timeout"?`:                         {"get", "key", "--tiemout=1s"},
	} {
		require.Equal(t, "jubilee: "+expected+" (see --help)\n", runInProcess(t, exitUsage, arguments...).stderr)
	}
}

func TestUsageErrorsDoNotRepeatEnvironmentVariables(t *testing.T) {
	t.Setenv("JUBILEE_LOG_LEVEL", "secret")
	require.Equal(t, "jubilee: environment variable JUBILEE_LOG_LEVEL: invalid value (see --help)\n", runInProcess(t, exitUsage, "version").stderr)
}
