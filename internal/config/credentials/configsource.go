package credentials

import (
	"path/filepath"

	"jubilee.example/jubilee/internal/config/topology"
)

// LoadConfig returns the Source of the cluster.yaml at path. A later change of the working directory has no effect on it.
func LoadConfig(path string) (*Source[topology.Config], error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	source, err := newSource(func() (*topology.Config, error) { return topology.Load(path) }, path)
	if err == nil {
		source.subject = "configuration"
	}
	return source, err
}

// FormatID returns a text that two configurations share only if they name the same credentials of the same cluster.
func FormatID(config *topology.Config) string {
	return "cluster " + config.ClusterID + " with the credentials in " + config.CredentialsDirectory
}
