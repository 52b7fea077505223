// Package credentials generates and loads the certificates and secrets of a cluster.
//
// Each cluster has its own certificate authority (CA), so a peer of another cluster fails the TLS
// handshake. A certificate names a role, and for a storage node its ID; host names matter only in
// the coordinators' server certificate. Each Load function reads only the files that it needs:
//
//	ca.crt                      every process
//	storage-N.crt, .key         storage node N
//	client.crt, .key            library clients and coordinators
//	service-NAME.crt, .key      library clients with the credential NAME
//	session-token.key           library clients and coordinators
//	admin.crt, .key             administration commands
//	agent.crt, .key             agent nodes in front of this cluster's store
//	coordinator.crt, .key       coordinators that serve TLS
//	api-token                   coordinators and their callers
//	ca.key                      no process; it signs further certificates
//
// Running processes follow changes of the files, and rotate.go replaces them in three steps.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	authorityName     = "ca"
	certificateSuffix = ".crt"
	keySuffix         = ".key"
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
	// ServiceName is set only with RoleClient, which then has the rights of the credential CredentialID.
	ServiceName  string
	CredentialID uint64
}

// String returns the name of the identity's files, such as "storage-3" or "client".
func (i Identity) String() string {
	if i.Role == RoleStorage {
		return fmt.Sprintf("%s-%d", i.Role, i.NodeID)
	}
	if i.ServiceName != "" {
		return servicePrefix + i.ServiceName
	}
	return string(i.Role)
}

// getServerName returns the DNS name in a storage node's certificate. It is never resolved.
func (i Identity) getServerName() string { return i.String() + ".jubilee.invalid" }

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	identity, err := parseIdentityName(certificate.Subject.CommonName)
	if err == nil && identity.ServiceName != "" {
		identity.CredentialID, err = parseCredentialID(certificate)
	}
	return identity, err
}

func parseIdentityName(name string) (Identity, error) {
	if serviceName, isService := strings.CutPrefix(name, servicePrefix); isService {
		return Identity{Role: RoleClient, ServiceName: serviceName}, ValidateServiceName(serviceName)
	}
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

// Credentials is the certificate of one identity, with the CAs that verify its peers. Its TLS
// configurations use the files that Watch has read last.
type Credentials struct {
	Identity Identity
	*Source[Material]
}

// Material is one version of the files of Credentials.
type Material struct {
	// IssuerFingerprint identifies the CA of the certificate, and TrustedFingerprints those of ca.crt,
	// from the oldest to the newest.
	IssuerFingerprint   string
	TrustedFingerprints []string
	certificate         tls.Certificate
	authority           *x509.CertPool
}

// VerifyPeer returns the fingerprint of the trusted CA that issued certificate.
func (m *Material) VerifyPeer(certificate *x509.Certificate) (issuerFingerprint string, err error) {
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: m.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	if err != nil {
		return "", err
	}
	return getFingerprint(chains[0][len(chains[0])-1]), nil
}

// HasSameCertificate reports whether m and other present the same certificate.
func (m *Material) HasSameCertificate(other *Material) bool {
	return m.certificate.Leaf.Equal(other.certificate.Leaf)
}

// Load reads the certificate and key of identity, and checks that the cluster's CA issued them.
func Load(config *topology.Config, identity Identity) (*Credentials, error) {
	prefix := filepath.Join(config.CredentialsDirectory, identity.String())
	source, err := newSource(func() (*Material, error) { return loadMaterial(config, identity, prefix) },
		filepath.Join(config.CredentialsDirectory, authorityName+certificateSuffix), prefix+certificateSuffix, prefix+keySuffix)
	if err != nil {
		return nil, err
	}
	return &Credentials{Identity: identity, Source: source}, nil
}

func loadMaterial(config *topology.Config, identity Identity, prefix string) (*Material, error) {
	trusted, err := readAuthorities(config)
	if err != nil {
		return nil, err
	}
	material := &Material{authority: trusted.newPool()}
	for _, authority := range trusted {
		material.TrustedFingerprints = append(material.TrustedFingerprints, getFingerprint(authority))
	}
	if material.certificate, err = tls.LoadX509KeyPair(prefix+certificateSuffix, prefix+keySuffix); err != nil {
		return nil, fmt.Errorf("load certificate and key %s: %w", prefix, err)
	}
	if material.IssuerFingerprint, err = material.VerifyPeer(material.certificate.Leaf); err != nil {
		return nil, fmt.Errorf("verify certificate %s: %w", prefix+certificateSuffix, err)
	}
	if name := material.certificate.Leaf.Subject.CommonName; name != identity.String() {
		return nil, fmt.Errorf("certificate %s has identity %q, expected %q", prefix+certificateSuffix, name, identity)
	}
	return material, nil
}

// NewServerConfig returns the TLS configuration of a storage node's listener. It accepts every
// client certificate of the cluster; the caller authorizes by GetPeerIdentity.
func (c *Credentials) NewServerConfig() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAndVerifyClientCert, SessionTicketsDisabled: true}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		material, current := c.GetCurrent(), config.Clone()
		current.Certificates, current.ClientCAs = []tls.Certificate{material.certificate}, material.authority
		return current, nil
	}
	return config
}

// NewClientConfig returns the TLS configuration of one dial, which accepts only storage node nodeID as the server.
func (c *Credentials) NewClientConfig(nodeID topology.NodeID) *tls.Config {
	config := c.newDialConfig()
	config.ServerName = Identity{Role: RoleStorage, NodeID: nodeID}.getServerName()
	return config
}

// NewSeedConfig returns the TLS configuration of one dial, which accepts any storage node of the cluster as the server.
func (c *Credentials) NewSeedConfig() *tls.Config {
	config := c.newDialConfig()
	// The built-in verification needs the name of one node. VerifyConnection replaces it.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if _, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: config.RootCAs}); err != nil {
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

func (c *Credentials) newDialConfig() *tls.Config {
	material := c.GetCurrent()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: material.authority, Certificates: []tls.Certificate{material.certificate},
		// The handshake must not present an older certificate than the one that is current when it starts.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.GetCurrent().certificate, nil },
	}
}

// NewCoordinatorConfig returns the TLS configuration of the coordinator API. It requests no client
// certificate: callers authenticate with the API token.
func (c *Credentials) NewCoordinatorConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.GetCurrent().certificate, nil },
	}
}
