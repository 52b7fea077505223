package placement

import (
	"os"
	"path/filepath"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/config/topology"
)

// CacheFileName names the copy of the table in the data directory of a storage node.
const CacheFileName = "placement"

// ReadCache returns the table in dataDirectory.
func ReadCache(dataDirectory string) (*topology.Placement, error) {
	encoded, err := os.ReadFile(filepath.Join(dataDirectory, CacheFileName))
	if err != nil {
		return nil, err
	}
	return topology.DecodePlacement(encoded)
}

// WriteCache replaces the table in dataDirectory.
func WriteCache(dataDirectory string, table *topology.Placement) error {
	return atomicfile.Write(filepath.Join(dataDirectory, CacheFileName), table.Encode())
}
