package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// The validity period covers every reading of a wrong clock, from the Unix epoch to the
// value that RFC 5280 reserves for "no expiration": a clock error must not disconnect a node.
// rustls refuses a certificate with a date before the epoch.
var (
	validFrom  = time.Date(1970, time.January, 1, 0, 0, 0, 0, time.UTC)
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// fileSet maps file names to their content.
type fileSet map[string][]byte

// generateFiles returns the content of the credentials directory of a new cluster.
func generateFiles(config *topology.Config) (fileSet, error) {
	files := fileSet{apiTokenFile: generateSecret(), sessionTokenKeyFile: generateSecret()}
	authority, err := files.issueCertificate(authorityName, nil, newAuthorityTemplate(config))
	if err != nil {
		return nil, err
	}
	for _, identity := range listIdentities(config) {
		if _, err := files.issueCertificate(identity.String(), authority, newTemplate(config, identity)); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// listIdentities returns the identities that config implies.
func listIdentities(config *topology.Config) []Identity {
	identities := []Identity{{Role: RoleClient}, {Role: RoleAdmin}, {Role: RoleAgent}, {Role: RoleCoordinator}}
	for _, node := range config.StorageNodes {
		identities = append(identities, Identity{Role: RoleStorage, NodeID: node.ID})
	}
	return identities
}

func newAuthorityTemplate(config *topology.Config) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Jubilee cluster CA", SerialNumber: config.ClusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
}

func generateSecret() []byte {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return append(hex.AppendEncode(nil, secret), '\n')
}

func newTemplate(config *topology.Config, identity Identity) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.String()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.ServiceName != "" {
		template.Subject.SerialNumber = fmt.Sprintf("%016x", identity.CredentialID)
	}
	switch identity.Role {
	case RoleStorage:
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{identity.getServerName()}
	case RoleCoordinator:
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		hosts := map[string]bool{"localhost": true, "127.0.0.1": true, "::1": true}
		for _, node := range config.Coordinators {
			hosts[node.GetHost()] = true
		}
		for host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	return template
}

// issueCertificate adds a new key and its certificate to f. With a nil issuer it is self-signed.
func (f fileSet) issueCertificate(name string, issuer *tls.Certificate, template *x509.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key %s: %w", name, err)
	}
	template.NotBefore, template.NotAfter = validFrom, validUntil
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %s: %w", name, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key %s: %w", name, err)
	}
	f[name+certificateSuffix] = encodeCertificate(certificateDER)
	f[name+keySuffix] = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	certificate, err := tls.X509KeyPair(f[name+certificateSuffix], f[name+keySuffix])
	return &certificate, err
}
