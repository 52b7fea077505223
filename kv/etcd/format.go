package etcd

import (
	"encoding/binary"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Each key of the store has one etcd key, its head, whose modification revision is its version. etcd
// never reuses a revision. The first byte of a head's value gives its format:
const (
	// formatInline is followed by the value.
	formatInline = 1
	// formatFragmented is followed by a groupID and the size of the value, as 4 bytes.
	formatFragmented = 2
	// formatReserved stands for an absent key whose first value is being written in fragments.
	formatReserved = 3
)

// groupID identifies the fragments of one value: the revision of the head that the value is to
// replace, and a random number. See collectFragments.
type groupID [16]byte

func (g groupID) getReplacedRevision() int64 { return int64(binary.BigEndian.Uint64(g[:])) }

// keySpace is the prefix of every key, with its slash. The keys are:
//
//	h/ shard(2) key                                 a head
//	f/ size(2) shard(2) key groupID(16) index(2)    a fragment
//	probe                                           never written
type keySpace string

const fragmentSuffixBytes = len(groupID{}) + 2

func (k keySpace) getProbeKey() []byte { return []byte(k + "probe") }

func (k keySpace) getHeadKey(shard int, key string) []byte {
	head := append(make([]byte, 0, len(k)+4+len(key)), k...)
	return append(binary.BigEndian.AppendUint16(append(head, "h/"...), uint16(shard)), key...)
}

// getStoreKey is the inverse of getHeadKey.
func (k keySpace) getStoreKey(head []byte) string { return string(head[len(k)+4:]) }

func (k keySpace) getFragmentPrefix() []byte { return []byte(k + "f/") }

// getFragmentKey begins with the size of the head key, so that the fragments of one head are a range.
func (k keySpace) getFragmentKey(head []byte, group groupID, index int) []byte {
	return binary.BigEndian.AppendUint16(append(k.getHeadFragmentPrefix(head), group[:]...), uint16(index))
}

func (k keySpace) getHeadFragmentPrefix(head []byte) []byte {
	return append(binary.BigEndian.AppendUint16(k.getFragmentPrefix(), uint16(len(head))), head[len(k)+2:]...)
}

// parseFragmentKey is the inverse of getFragmentKey.
func (k keySpace) parseFragmentKey(key []byte) (head []byte, group groupID, isValid bool) {
	start, end := len(k)+4, len(key)-fragmentSuffixBytes
	if end <= start {
		return nil, group, false
	}
	head = slices.Concat([]byte(k+"h/"), key[start:end])
	group = groupID(key[end:])
	return head, group, slices.Equal(key, k.getFragmentKey(head, group, int(binary.BigEndian.Uint16(key[len(key)-2:]))))
}

// getGroupRange returns the range that holds the fragments of group.
func (k keySpace) getGroupRange(head []byte, group groupID) (start, end []byte) {
	return k.getFragmentKey(head, group, 0), k.getFragmentKey(head, group, 1<<16-1)
}

func getPrefixEnd(prefix []byte) []byte { return []byte(clientv3.GetPrefixRangeEnd(string(prefix))) }

func encodeInline(value []byte) []byte {
	return append(append(make([]byte, 0, 1+len(value)), formatInline), value...)
}

func encodeFragmented(group groupID, sizeBytes int) []byte {
	return binary.BigEndian.AppendUint32(append([]byte{formatFragmented}, group[:]...), uint32(sizeBytes))
}

func decodeFragmented(encoded []byte) (group groupID, sizeBytes int, isFragmented bool) {
	if len(encoded) != 1+len(group)+4 || encoded[0] != formatFragmented {
		return group, 0, false
	}
	return groupID(encoded[1:]), int(binary.BigEndian.Uint32(encoded[1+len(group):])), true
}

func isReserved(encoded []byte) bool { return len(encoded) == 1 && encoded[0] == formatReserved }
