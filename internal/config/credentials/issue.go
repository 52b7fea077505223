package credentials

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/config/topology"
)

// IssueStorageCertificate writes the certificate and key of a storage node to the credentials
// directory, which must have the CA's key. It keeps valid files of that node, and overwrites no key.
// The key is written last, so an interrupted call can be repeated.
func IssueStorageCertificate(config *topology.Config, node topology.NodeID) error {
	identity := Identity{Role: RoleStorage, NodeID: node}
	if _, err := os.Lstat(filepath.Join(config.CredentialsDirectory, identity.String()+keySuffix)); err == nil {
		_, err = Load(config, identity)
		return err
	}
	files, err := issueFiles(config, identity)
	if err != nil {
		return err
	}
	for _, name := range []string{identity.String() + certificateSuffix, identity.String() + keySuffix} {
		if _, err := replaceFile(config.CredentialsDirectory, name, files[name]); err != nil {
			return err
		}
	}
	return nil
}

// issueFiles returns a new certificate and key of identity.
func issueFiles(config *topology.Config, identity Identity) (fileSet, error) {
	trusted, err := readAuthorities(config)
	if err != nil {
		return nil, err
	}
	authority, err := trusted.loadIssuer(filepath.Join(config.CredentialsDirectory, authorityName+keySuffix))
	if err != nil {
		return nil, fmt.Errorf("issue certificate %s: %w", identity, err)
	}
	files := fileSet{}
	_, err = files.issueCertificate(identity.String(), authority, newTemplate(config, identity))
	return files, err
}

// HasEmptyStorageCertificate reports whether the operator has named an added node by an empty certificate file.
func HasEmptyStorageCertificate(config *topology.Config) bool {
	directory := os.DirFS(config.CredentialsDirectory)
	names, _ := fs.Glob(directory, "storage-*"+certificateSuffix) // The pattern is valid.
	return slices.ContainsFunc(names, func(name string) bool {
		info, err := fs.Stat(directory, name)
		return err == nil && info.Size() == 0
	})
}

// ListStorageCertificates returns the nodes that have a certificate file in the credentials directory, in ascending order.
func ListStorageCertificates(config *topology.Config) (nodes []topology.NodeID) {
	names, _ := fs.Glob(os.DirFS(config.CredentialsDirectory), "storage-*"+certificateSuffix) // The pattern is valid.
	for _, name := range names {
		if identity, err := parseIdentityName(strings.TrimSuffix(name, certificateSuffix)); err == nil {
			nodes = append(nodes, identity.NodeID)
		}
	}
	slices.Sort(nodes)
	return nodes
}
