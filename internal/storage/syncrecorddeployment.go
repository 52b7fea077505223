package storage

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/storage/smallfile"
)

// A copy of a cluster that runs at other addresses is a separate deployment, although it may write the original's file of
// sync records. So that file and the data directory state their addresses.
// journal/bug-copy-with-shared-credentials-stops-original.md has the argument.

// addressesName is the file of the data directory that holds the AddressHashes.Members of the last start.
const addressesName = "addresses"

// AddressHashes identifies a deployment by the current and former addresses of its first nodes.
type AddressHashes struct {
	// Members omits the removed nodes of All, whose addresses a copy has no reason to change.
	All, Members []uint64
}

func (c *Config) getAddressHashes() AddressHashes {
	if c.GetAddressHashes == nil {
		return AddressHashes{}
	}
	return c.GetAddressHashes()
}

// appendHashList appends the count of hashes, the hashes and a checksum of both.
func appendHashList(data []byte, hashes []uint64) []byte {
	start := len(data)
	data = binary.LittleEndian.AppendUint64(data, uint64(len(hashes)))
	for _, hash := range hashes {
		data = binary.LittleEndian.AppendUint64(data, hash)
	}
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data[start:]))
}

// decodeHashList returns nil unless data begins with an intact list.
func decodeHashList(data []byte) (hashes []uint64) {
	if len(data) < 2*8 || binary.LittleEndian.Uint64(data) > uint64(len(data)/8-2) {
		return nil
	}
	end := 8 + 8*int(binary.LittleEndian.Uint64(data))
	if binary.LittleEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return nil
	}
	for offset := 8; offset < end; offset += 8 {
		hashes = append(hashes, binary.LittleEndian.Uint64(data[offset:]))
	}
	return hashes
}

func hasCommonHash(first, second []uint64) bool {
	return slices.ContainsFunc(first, func(hash uint64) bool { return slices.Contains(second, hash) })
}

func (d *dataDirectory) readAddressHashes() []uint64 {
	data, _ := smallfile.ReadFile(d.fs, d.getPath(addressesName))
	return decodeHashList(data)
}

// isOtherDeployment reports whether the directory continues in the deployment of its last start, and writerHashes, which
// is the AddressHashes.All of a process, has no address of that deployment. It is false if any of the three lists is unknown.
func (inc *incarnation) isOtherDeployment(writerHashes []uint64) bool {
	if len(writerHashes) == 0 {
		return false
	}
	current, previous := inc.config.getAddressHashes().Members, inc.node.directory.readAddressHashes()
	//mutation:deployment.previousStart true 1 of 3
	//mutation:deployment.previousAddresses true 2 of 3
	//mutation:deployment.currentAddresses true 3 of 3
	return hasCommonHash(current, previous) && !hasCommonHash(writerHashes, previous) && !hasCommonHash(writerHashes, current)
}

// saveAddressHashes follows the durable use of the sync records, since the next start may judge them differently.
// After a failure, as on a full disk, the file is damaged or has earlier addresses.
func (inc *incarnation) saveAddressHashes() {
	d := inc.node.directory
	if hashes := inc.config.getAddressHashes().Members; len(hashes) > 0 && !slices.Equal(hashes, d.readAddressHashes()) {
		_ = smallfile.WriteFile(d.fs, d.getPath(addressesName), appendHashList(nil, hashes))
	}
}
