package placement

import (
	"errors"
	"os"
	"path/filepath"

	"jubilee.example/jubilee/internal/topology"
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

// WriteCache atomically replaces the table in dataDirectory. A crash may bring back the previous one.
func WriteCache(dataDirectory string, table *topology.Placement) error {
	path := filepath.Join(dataDirectory, CacheFileName)
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(table.Encode())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
