package credentials

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"jubilee.example/jubilee/internal/config/topology"
)

var errClusterMismatch = errors.New("credentials of another cluster")

// authorities is the content of ca.crt: one CA certificate, or the old and the new one during a rotation.
type authorities []*x509.Certificate

// LoadAuthority reads the cluster's CA certificates, and checks that they belong to config.ClusterID.
func LoadAuthority(config *topology.Config) (*x509.CertPool, error) {
	certificates, err := readAuthorities(config)
	if err != nil {
		return nil, err
	}
	return certificates.newPool(), nil
}

func readAuthorities(config *topology.Config) (authorities, error) {
	path := filepath.Join(config.CredentialsDirectory, authorityName+certificateSuffix)
	certificates, err := readCertificates(path)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate: %w", err)
	}
	for _, certificate := range certificates {
		if clusterID := certificate.Subject.SerialNumber; clusterID != config.ClusterID {
			return nil, fmt.Errorf("%w: CA certificate %s belongs to cluster %q, but cluster_id is %q", errClusterMismatch, path, clusterID, config.ClusterID)
		}
	}
	return certificates, nil
}

func (a authorities) newPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range a {
		pool.AddCert(certificate)
	}
	return pool
}

// loadIssuer returns the CA whose key is in the file at keyPath.
func (a authorities) loadIssuer(keyPath string) (*tls.Certificate, error) {
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return nil, fmt.Errorf("load CA key: %w", err)
	}
	for _, certificate := range a {
		if issuer, err := tls.X509KeyPair(encodeCertificate(certificate.Raw), key); err == nil {
			return &issuer, nil
		}
	}
	return nil, fmt.Errorf("load CA key: %s is not the key of a certificate in %s", keyPath, authorityName+certificateSuffix)
}

// getFingerprint returns the first 16 hexadecimal digits of the certificate's SHA-256 hash.
func getFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(digest[:8])
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// readCertificates returns at least one certificate, or an error.
func readCertificates(path string) (certificates []*x509.Certificate, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s is not a PEM file", path)
	}
	return certificates, nil
}
