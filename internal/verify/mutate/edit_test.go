package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditThatDoesNotMatchOnceIsRefused(t *testing.T) {
	_, err := applyEdits(moduleDirectory, []edit{{"protocol/agent/agent.go", "no such text", ""}})
	require.ErrorContains(t, err, "0 times instead of once")
	_, err = applyEdits(moduleDirectory, []edit{{"protocol/agent/agent.go", "func ", ""}})
	require.ErrorContains(t, err, "times instead of once")
}
