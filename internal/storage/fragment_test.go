package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// FuzzHandleFragment checks that no sequence of fragments panics, or leaves a reservation in the inbox.
// Each four bytes of input are the number, index, total size and data size of one fragment.
func FuzzHandleFragment(f *testing.F) {
	f.Add([]byte{1, 1, 20, 4, 1, 1, 20, 4, 1, 0, 20, 16, 1, 0, 20, 16})
	f.Add([]byte{2, 0, 0, 0, 2, 200, 20, 16, 1, 0, 9, 9, 2, 0, 255, 17, 3, 0, 1, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		node := &Node{config: Config{LargeValueBytes: minLargeValueBytes, Network: &recordingNetwork{}}}
		node.config.applyDefaults()
		s := &peerSession{incarnation: &incarnation{id: 1, node: node, config: &node.config, events: newMailbox[func()]()}}
		s.incarnation.inboxBytes.Quota = memory.NewQuota(MaxMessageBytes)
		for ; len(input) >= 4; input = input[4:] {
			s.handleFragment(&storagepb.Fragment{FrameNumber: uint64(input[0]), Index: uint32(input[1]), TotalBytes: uint32(input[2]), Data: make([]byte, input[3])})
		}
		s.incarnation.workers.Wait()
		for _, event := range s.incarnation.events.takeAll() {
			event()
		}
		s.resetFragments()
		require.Zero(t, s.incarnation.inboxBytes.GetUsedBytes())
	})
}
