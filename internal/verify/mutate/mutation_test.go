package main

import (
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/simulation"
)

const moduleDirectory = "../../.."

func TestEveryMutationApplies(t *testing.T) {
	isNameUsed := map[string]bool{}
	for _, m := range listMutations() {
		assert.False(t, isNameUsed[m.name], "the name %s occurs twice", m.name)
		isNameUsed[m.name] = true
		hasDetector := strings.HasPrefix(m.detector, "Test") || slices.Contains(simulation.GetProfileNames(), m.detector)
		assert.NotEqual(t, hasDetector, m.redundancy != "", "%s needs either a valid detector or a redundancy", m.name)
		assert.True(t, token.IsIdentifier(getSwitchName(m.name)), "the name %s must consist of letters, digits and dots", m.name)
	}
	files, err := loadSourceFiles(moduleDirectory)
	require.NoError(t, err)
	assert.NoError(t, checkOrphans(files, listMutations()))
	for path, source := range instrumentFiles(files, listMutations()) {
		_, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		assert.NoError(t, err)
	}
}

func TestEveryDetectorTestExists(t *testing.T) {
	testSources := map[string]string{} // By testPackage.
	for _, m := range listMutations() {
		if testSources[m.testPackage] == "" {
			paths, err := filepath.Glob(filepath.Join(moduleDirectory, m.getTestPackage(), "*_test.go"))
			require.NoError(t, err)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				testSources[m.testPackage] += string(content)
			}
		}
		if strings.HasPrefix(m.detector, "Test") {
			isDeclared := strings.Contains(testSources[m.testPackage], "\nfunc "+m.detector+"(")
			assert.True(t, isDeclared, "mutation %s: %s has no test %s", m.name, m.getTestPackage(), m.detector)
		}
	}
}

func TestEveryRuleHasDetectedMutation(t *testing.T) {
	for group, ruleCount := range map[string]int{"T": 4, "O": 5, "C": 11, "Q": 8, "R": 6, "G": 8, "L": 3, "V": 6} {
		for number := 1; number <= ruleCount; number++ {
			prefix := fmt.Sprintf("%s%d.", group, number)
			isDetected := func(m mutation) bool { return strings.HasPrefix(m.name, prefix) && m.detector != "" }
			assert.True(t, slices.ContainsFunc(listMutations(), isDetected), "rule %s has no mutation", prefix)
		}
	}
}
