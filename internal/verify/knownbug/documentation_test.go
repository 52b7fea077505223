package knownbug

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	rowPattern    = regexp.MustCompile("(?m)^\\| \\[[\\w-]+\\]\\(\\.\\./journal/bug-([\\w-]+)\\.md\\).*`(Test\\w+)` \\|$")
	scriptPattern = regexp.MustCompile("`TestReproduction/([\\w/-]+)`")
	linkPattern   = regexp.MustCompile(`journal/bug-([\w-]+)\.md`)
	markPattern   = regexp.MustCompile(`knownbug\.\w+\([\w.]+, "([\w-]+)"`)
)

func TestKnownIssuesPageListsExactlyTheOpenBugsWithTheirTests(t *testing.T) {
	root := os.DirFS("../../..")
	readText := func(name string) string {
		content, err := fs.ReadFile(root, name)
		require.NoError(t, err)
		return string(content)
	}
	var openNames, listedNames []string
	var testSource strings.Builder
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		bugName, isBugEntry := strings.CutPrefix(name, "journal/bug-")
		switch {
		case err != nil:
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case isBugEntry && !strings.Contains(readText(name), "\nState: fixed."):
			openNames = append(openNames, strings.TrimSuffix(bugName, ".md"))
		case strings.HasSuffix(name, "_test.go"):
			testSource.WriteString(readText(name))
		}
		return err
	}))
	rows := rowPattern.FindAllStringSubmatch(readText("docs/known-issues.md"), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		for _, expected := range []string{`"` + row[1] + `"`, "func " + row[2] + "("} {
			assert.True(t, strings.Contains(testSource.String(), expected), "no test file contains %s", expected)
		}
	}
	for _, link := range linkPattern.FindAllStringSubmatch(readText("docs/known-issues.md"), -1) {
		listedNames = append(listedNames, link[1])
	}
	assert.ElementsMatch(t, openNames, listedNames)
	for _, mark := range markPattern.FindAllStringSubmatch(testSource.String(), -1) {
		assert.Contains(t, openNames, mark[1])
	}
	checkReproductionRows(t, readText("docs/known-issues.md"))
}

// checkReproductionRows requires that each script has an entry in reproductions, and is named in the row of that entry's bug.
func checkReproductionRows(t *testing.T, page string) {
	var expectedPaths, expectedPairs, listedPairs []string
	for _, testCase := range reproductions {
		assert.NotEmpty(t, testCase.verdict, testCase.script)
		expectedPaths = append(expectedPaths, filepath.Join(reproductionDirectory, testCase.script, "run"))
		if testCase.bugName != "" {
			expectedPairs = append(expectedPairs, testCase.bugName+": "+testCase.script)
		}
	}
	scriptPaths, err := filepath.Glob(filepath.Join(reproductionDirectory, "*", "*", "run"))
	require.NoError(t, err)
	assert.ElementsMatch(t, expectedPaths, scriptPaths)
	for line := range strings.Lines(page) {
		for _, script := range scriptPattern.FindAllStringSubmatch(line, -1) {
			link := linkPattern.FindStringSubmatch(line)
			require.NotNil(t, link, "%s is not in the row of a bug", script[1])
			listedPairs = append(listedPairs, link[1]+": "+script[1])
		}
	}
	assert.ElementsMatch(t, expectedPairs, listedPairs)
}
