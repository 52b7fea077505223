package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheDocumentedFlagsLackAVariable(t *testing.T) {
	var actual []string
	var visitCommand func(*kong.Node)
	visitCommand = func(node *kong.Node) {
		for _, flag := range node.Flags {
			if len(flag.Envs) == 0 && flag.Name != "help" {
				actual = append(actual, node.Name+" --"+flag.Name)
			} else if len(flag.Envs) > 0 {
				require.Equal(t, []string{getVariableName(flag.Name)}, flag.Envs)
			}
		}
		for _, child := range node.Children {
			visitCommand(child)
		}
	}
	visitCommand(newParser(&globalFlags{}).Model.Node)
	expected := []string{
		"import --source", "bench --config", "export --shards", "accept-loss --store", "accept-loss --trust-local-clock", "accept-loss --discard-writes", "bootstrap --discard-writes",
		"restore --discard-writes",
	}
	require.ElementsMatch(t, expected, actual)
}

func TestVariablesApplyOrAreReported(t *testing.T) {
	path := t.TempDir()
	for _, test := range []struct {
		name, value, expected string
		arguments             []string
	}{
		{"JUBILEE_AS_OF", "noon", `--as-of "noon" is not`, []string{"restore", path, "--config=absent.yaml"}},
		{"JUBILEE_AS_OF", "noon", "--as-of needs --from-backup", []string{"export", "-", "--config=absent.yaml"}},
		{"JUBILEE_REPLICA_COUNT", "4", "--replica-count", []string{"node", "configure", "--config=absent.yaml"}},
		{"JUBILEE_FROM_BACKUP", path, "backup.json", []string{"export", "-"}},
		{"JUBILEE_CONTINUOUS", "true", "absent.yaml", []string{"backup", path, "--config=absent.yaml", "--retention=1h"}},
		{"JUBILEE_RETENTION", "1h", "needs --continuous\" name=JUBILEE_RETENTION", []string{"backup", path, "--config=absent.yaml"}},
		{"JUBILEE_SHARDS", "12", "name=JUBILEE_SHARDS flag=--shards", []string{"export", "-", "--config=absent.yaml"}},
		{"JUBILEE_SHARDS", "12", "JUBILEE_SHARDS is the shard count", []string{"export", "-", "--from-data-dir", path}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv(test.name, test.value)
			require.Contains(t, runInProcess(t, exitUsage, test.arguments...).stderr, test.expected)
		})
	}
}

func TestListFlagReplacesItsVariable(t *testing.T) {
	t.Setenv("JUBILEE_WRITE", "acl/")
	parsed, err := newParser(&globalFlags{}).Parse([]string{"credential", "add", "mailer", "--config=absent.yaml", "--write=outbox/"})
	require.NoError(t, err)
	require.Equal(t, []string{"outbox/"}, parsed.Selected().Target.Interface().(credentialAddCommand).Write)
}
