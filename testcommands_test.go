package jubilee_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	testCommandPattern  = regexp.MustCompile("go test [^`#\n]*")
	testPackagePattern  = regexp.MustCompile(` (\./[\w/]*\w)(?: |$)`)
	testFilterPattern   = regexp.MustCompile(` -(run|bench|fuzz)[ =]'?([^' /]+)`)
	testFunctionPattern = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w*)\(\w+ \*testing\.[TBF]\)`)
)

func listTestFunctions(t *testing.T, directory, prefix string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range testFunctionPattern.FindAllStringSubmatch(string(content), -1) {
			if strings.HasPrefix(match[1], prefix) {
				names = append(names, match[1])
			}
		}
	}
	return names
}

// checkTestCommand requires that command selects a function in each of its packages, and by each alternative of its filters.
func checkTestCommand(t *testing.T, command string) {
	var directories []string
	for _, match := range testPackagePattern.FindAllStringSubmatch(strings.ReplaceAll(command, " ", "  "), -1) {
		directories = append(directories, match[1])
		assert.NotEmpty(t, listTestFunctions(t, match[1], ""), "%s: %s has no test", command, match[1])
	}
	for _, filter := range testFilterPattern.FindAllStringSubmatch(command, -1) {
		if filter[2] == "^$" || len(directories) == 0 {
			continue
		}
		var allNames []string
		for _, directory := range directories {
			names := listTestFunctions(t, directory, map[string]string{"run": "Test", "bench": "Benchmark", "fuzz": "Fuzz"}[filter[1]])
			assert.True(t, slices.ContainsFunc(names, regexp.MustCompile(filter[2]).MatchString), "%s selects nothing in %s", command, directory)
			allNames = append(allNames, names...)
		}
		for alternative := range strings.SplitSeq(filter[2], "|") {
			assert.True(t, slices.ContainsFunc(allNames, regexp.MustCompile(alternative).MatchString), "%s: %s selects nothing", command, alternative)
		}
	}
}

// go test prints "ok" for a filter that matches nothing.
func TestEachTestCommandOfTheManualRunsATest(t *testing.T) {
	commandCount := 0
	require.NoError(t, filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules", "journal"}, entry.Name()) {
			return fs.SkipDir
		} else if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		content, err := os.ReadFile(path)
		for _, command := range testCommandPattern.FindAllString(string(content), -1) {
			commandCount++
			checkTestCommand(t, strings.ReplaceAll(command, `\|`, "|"))
		}
		return err
	}))
	require.Positive(t, commandCount)
}
