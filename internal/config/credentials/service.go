package credentials

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"jubilee.example/jubilee/internal/config/topology"
)

// servicePrefix begins the common name and the file names of a client certificate that has the rights of one credential.
// Release 0.4.0 refuses such a name.
const servicePrefix = "service-"

var serviceNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,47}$`)

// ValidateServiceName checks the name of a credential, which becomes a part of file names and metric labels.
func ValidateServiceName(name string) error {
	if !serviceNamePattern.MatchString(name) {
		return fmt.Errorf("credential name %.64q is not 1 to 48 lowercase letters, digits, hyphens or underscores that begin with a letter or digit", name)
	}
	return nil
}

// parseCredentialID refuses the ID 0, which has all rights.
func parseCredentialID(certificate *x509.Certificate) (uint64, error) {
	id, err := strconv.ParseUint(certificate.Subject.SerialNumber, 16, 64)
	//mutation:A2.zeroID false 2 of 2
	if err != nil || id == 0 {
		return 0, fmt.Errorf("certificate %q has the serial number %q, expected a credential ID", certificate.Subject.CommonName, certificate.Subject.SerialNumber)
	}
	return id, nil
}

// readServiceIdentity returns the identity in the certificate file of a service, with its CredentialID.
func readServiceIdentity(path string) (Identity, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return Identity{}, fmt.Errorf("%s has no certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Identity{}, fmt.Errorf("parse %s: %w", path, err)
	}
	return parseIdentity(certificate)
}

// IssueServiceCertificate signs a certificate for one credential with the CA's key. The returned function writes it and
// its key to the credentials directory, in place of earlier ones of that name, and returns their paths.
func IssueServiceCertificate(config *topology.Config, name string, id uint64) (writeFiles func() ([]string, error), err error) {
	files, err := issueFiles(config, Identity{Role: RoleClient, ServiceName: name, CredentialID: id})
	return func() ([]string, error) {
		names, err := files.replaceFiles(config.CredentialsDirectory)
		for index, name := range names {
			names[index] = filepath.Join(config.CredentialsDirectory, name)
		}
		return names, err
	}, err
}
