package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTimeoutsScaleOnlyInLargeClusters(t *testing.T) {
	for shardCount, expected := range map[int]time.Duration{1: time.Second, 799: time.Second, 800: 2 * time.Second, 2000: 5 * time.Second, 8192: 5 * time.Second} {
		assert.Equal(t, expected, ScaleTimeout(time.Second, shardCount), "%d shards", shardCount)
	}
}
