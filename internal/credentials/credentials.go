// Package credentials generates and loads the certificates and secrets of a cluster.
//
// Each cluster has its own certificate authority (CA), so a peer of another cluster fails the TLS
// handshake. A certificate names a role, and for a storage node its ID; host names matter only in
// the coordinators' server certificate. Each Load function reads only the files that it needs:
//
//	ca.crt                      every process
//	storage-N.crt, .key         storage node N
//	client.crt, .key            library clients and coordinators
//	session-token.key           library clients and coordinators
//	admin.crt, .key             administration commands
//	agent.crt, .key             agent nodes in front of this cluster's store
//	coordinator.crt, .key       coordinators that serve TLS
//	api-token                   coordinators and their callers
//	ca.key                      no process; it signs further certificates
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"jubilee.example/jubilee/internal/topology"
)

const (
	authorityName       = "ca"
	certificateSuffix   = ".crt"
	keySuffix           = ".key"
	apiTokenFile        = "api-token"
	sessionTokenKeyFile = "session-token.key"

	secretBytes       = 32
	minAPITokenLength = 16
)

// Role is what a certificate permits.
type Role string

// The roles of certificates.
const (
	RoleStorage Role = "storage"
	RoleClient  Role = "client"
	RoleAdmin   Role = "admin"
	// RoleAgent permits raw store operations on storage nodes that run no agents themselves.
	RoleAgent Role = "agent"
	// RoleCoordinator is valid only as the server certificate of the coordinator API.
	RoleCoordinator Role = "coordinator"
)

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	// NodeID is set only with RoleStorage.
	NodeID topology.NodeID
}

// String returns the name of the identity's files, such as "storage-3" or "client".
func (i Identity) String() string {
	if i.Role == RoleStorage {
		return fmt.Sprintf("%s-%d", i.Role, i.NodeID)
	}
	return string(i.Role)
}

// getServerName returns the DNS name in a storage node's certificate. It is never resolved.
func (i Identity) getServerName() string { return i.String() + ".jubilee.invalid" }

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	name := certificate.Subject.CommonName
	role, idText, _ := strings.Cut(name, "-")
	nodeID, _ := strconv.ParseUint(idText, 10, 32)
	identity := Identity{Role: Role(role), NodeID: topology.NodeID(nodeID)}
	switch identity.Role {
	case RoleStorage, RoleClient, RoleAdmin, RoleAgent, RoleCoordinator:
		if identity.String() == name {
			return identity, nil
		}
	}
	return Identity{}, fmt.Errorf("certificate common name %q is not a Jubilee identity", name)
}

// GetPeerIdentity returns the identity of the peer of a completed handshake. Every TLS configuration
// of this package that receives a certificate verifies it.
func GetPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer has no verified certificate")
	}
	return parseIdentity(state.PeerCertificates[0])
}

// Credentials is the certificate of one identity, with the CA that verifies its peers.
type Credentials struct {
	Identity    Identity
	certificate tls.Certificate
	authority   *x509.CertPool
}

// Load reads the certificate and key of identity, and checks that the cluster's CA issued them.
func Load(config *topology.Config, identity Identity) (*Credentials, error) {
	authority, err := LoadAuthority(config)
	if err != nil {
		return nil, err
	}
	prefix := filepath.Join(config.CredentialsDirectory, identity.String())
	certificate, err := tls.LoadX509KeyPair(prefix+certificateSuffix, prefix+keySuffix)
	if err != nil {
		return nil, fmt.Errorf("load certificate and key %s: %w", prefix, err)
	}
	options := x509.VerifyOptions{Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	if _, err := certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify certificate %s: %w", prefix+certificateSuffix, err)
	}
	if name := certificate.Leaf.Subject.CommonName; name != identity.String() {
		return nil, fmt.Errorf("certificate %s has identity %q, expected %q", prefix+certificateSuffix, name, identity)
	}
	return &Credentials{Identity: identity, certificate: certificate, authority: authority}, nil
}

// LoadAuthority reads the cluster's CA certificate, and checks that it belongs to config.ClusterID.
func LoadAuthority(config *topology.Config) (*x509.CertPool, error) {
	path := filepath.Join(config.CredentialsDirectory, authorityName+certificateSuffix)
	certificate, err := readCertificate(path)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate: %w", err)
	}
	if clusterID := certificate.Subject.SerialNumber; clusterID != config.ClusterID {
		return nil, fmt.Errorf("CA certificate %s belongs to cluster %q, but cluster_id is %q", path, clusterID, config.ClusterID)
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return pool, nil
}

// NewServerConfig returns the TLS configuration of a storage node's listener. It accepts every
// client certificate of the cluster; the caller authorizes by GetPeerIdentity.
func (c *Credentials) NewServerConfig() *tls.Config {
	config := c.newConfig()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.authority
	config.SessionTicketsDisabled = true
	return config
}

// NewClientConfig returns the TLS configuration that accepts only storage node nodeID as the server.
func (c *Credentials) NewClientConfig(nodeID topology.NodeID) *tls.Config {
	config := c.newConfig()
	config.RootCAs = c.authority
	config.ServerName = Identity{Role: RoleStorage, NodeID: nodeID}.getServerName()
	return config
}

// NewSeedConfig returns the TLS configuration that accepts any storage node of the cluster as the server.
func (c *Credentials) NewSeedConfig() *tls.Config {
	config := c.newConfig()
	// The built-in verification needs the name of one node. VerifyConnection replaces it.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if _, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: c.authority}); err != nil {
			return err
		}
		identity, err := parseIdentity(state.PeerCertificates[0])
		if err == nil && identity.Role != RoleStorage {
			return fmt.Errorf("the seed has identity %q, expected a storage node", identity)
		}
		return err
	}
	return config
}

func (c *Credentials) newConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.certificate}}
}

// LoadCoordinatorConfig returns the TLS configuration of the coordinator API. It requests no client
// certificate: callers authenticate with the API token.
func LoadCoordinatorConfig(config *topology.Config) (*tls.Config, error) {
	credentials, err := Load(config, Identity{Role: RoleCoordinator})
	if err != nil {
		return nil, err
	}
	return credentials.newConfig(), nil
}

// LoadAPIToken reads the bearer token of the coordinator API.
func LoadAPIToken(config *topology.Config) (string, error) {
	token, path, err := readSecret(config, apiTokenFile)
	if err == nil && len(token) < minAPITokenLength {
		return "", fmt.Errorf("API token in %s has %d characters, below the minimum %d", path, len(token), minAPITokenLength)
	}
	return token, err
}

// LoadSessionTokenKey reads the 32-byte HMAC key that authenticates session tokens.
func LoadSessionTokenKey(config *topology.Config) ([]byte, error) {
	text, path, err := readSecret(config, sessionTokenKeyFile)
	if err != nil {
		return nil, err
	}
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != secretBytes {
		return nil, fmt.Errorf("session token key in %s is not %d hexadecimal digits", path, 2*secretBytes)
	}
	return key, nil
}

func readSecret(config *topology.Config, name string) (secret, path string, err error) {
	path = filepath.Join(config.CredentialsDirectory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return "", path, fmt.Errorf("load credentials: %w", err)
	}
	return strings.TrimSpace(string(content)), path, nil
}
