package memory_test

import (
	"testing"

	"jubilee.example/jubilee/kv/kvtest"
	"jubilee.example/jubilee/kv/memory"
)

func TestConformance(t *testing.T) {
	kvtest.Run(t, kvtest.Config{Store: memory.NewStore(3), ShardCount: 3})
}
