package eventloop

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTaskQueueKeepsTheOrderInBoundedMemory(t *testing.T) {
	const maxLength = 50
	var queue taskQueue
	var expected []*Task
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		if len(expected) == 0 || len(expected) < maxLength && random.IntN(2) == 0 {
			expected = append(expected, &Task{})
			queue.pushTask(expected[len(expected)-1])
		} else {
			require.Same(t, expected[0], queue.popTask())
			expected = expected[1:]
		}
		require.Equal(t, len(expected), queue.getLength())
		require.LessOrEqual(t, len(queue.tasks), 2*maxLength)
	}
}
