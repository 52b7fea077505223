package sourceedit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditThatDoesNotMatchOnceIsRefused(t *testing.T) {
	_, err := Apply("../../..", []Edit{{"protocol/agent/agent.go", "no such text", ""}})
	require.ErrorContains(t, err, "0 times instead of once")
	_, err = Apply("../../..", []Edit{{"protocol/agent/agent.go", "func ", ""}})
	require.ErrorContains(t, err, "times instead of once")
}
