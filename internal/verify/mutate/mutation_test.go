package main

import (
	"fmt"
	"go/parser"
	"go/token"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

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
		sources, err := applyEdits(moduleDirectory, m.edits)
		assert.NoError(t, err, m.name)
		for path, source := range sources {
			_, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
			assert.NoError(t, err, m.name)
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
