package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/config/topology"
)

// InitializeCluster durably writes the credentials of a new cluster, then its cluster.yaml, to
// directory, and returns the path of cluster.yaml. config.CredentialsDirectory must be relative.
// It overwrites nothing: if either exists, the error matches fs.ErrExist.
func InitializeCluster(directory string, config *topology.Config) (configPath string, err error) {
	configContent, err := config.Encode()
	if err != nil {
		return "", err
	}
	files, err := generateFiles(config)
	if err != nil {
		return "", err
	}
	files[".gitignore"] = []byte("*\n") // The directory is often created inside an application's working tree.
	configPath = filepath.Join(directory, topology.FileName)
	if _, err := os.Lstat(configPath); err == nil {
		return "", fmt.Errorf("create %s: %w", configPath, fs.ErrExist)
	}
	credentialsDirectory := filepath.Join(directory, config.CredentialsDirectory)
	if err := atomicfile.CreateDirectory(directory); err != nil {
		return "", err
	}
	if err := os.Mkdir(credentialsDirectory, 0o700); err != nil {
		return "", err
	}
	if err := files.writeFiles(credentialsDirectory, 0o600); err != nil {
		return "", errors.Join(err, os.RemoveAll(credentialsDirectory))
	}
	return configPath, fileSet{topology.FileName: configContent}.writeFiles(directory, 0o644)
}

// AddFiles durably creates further private files in a credentials directory.
func AddFiles(directory string, files map[string][]byte) error {
	return fileSet(files).writeFiles(directory, 0o600)
}

// writeFiles creates the files in directory and syncs them and the directory.
func (f fileSet) writeFiles(directory string, mode fs.FileMode) error {
	for name, content := range f {
		file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		if err != nil {
			return err
		}
		_, err = file.Write(content)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(directory)
}
