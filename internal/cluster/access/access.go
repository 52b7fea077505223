// Package access defines the credentials of services: their entries in the placement table, their API tokens, and
// the requests that they permit. docs/internals/access.md has the rules.
package access

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Feature gates the first credential, since a node of release 0.4.0 would ignore Message.CredentialId (A1).
var Feature = version.Feature{Name: "a service credential", Version: 5}

// DefaultName stands for the API token and the certificates of `jubilee init`, which have the ID 0 and all rights.
const DefaultName = "default"

const (
	// tokenPrefix lets a coordinator recognize a token that a newer table may have.
	tokenPrefix = "service-"
	// Every process holds the table, and each request scans the prefixes of its credential.
	maxPrefixCount, maxCredentialsBytes = 64, 256 << 10
)

// NewCredential returns a credential with a random ID, and its API token.
func NewCredential(name string, readPrefixes, writePrefixes []string) (*topologypb.Credential, string, error) {
	var id [8]byte
	rand.Read(id[:])
	token := tokenPrefix + rand.Text() + rand.Text()
	digest := sha256.Sum256([]byte(token))
	credential := &topologypb.Credential{
		Id: binary.BigEndian.Uint64(id[:]) | 1, Name: name, TokenDigest: digest[:], ReadPrefixes: readPrefixes, WritePrefixes: writePrefixes,
	}
	return credential, token, validateCredential(credential)
}

func validateCredential(credential *topologypb.Credential) error {
	if err := credentials.ValidateServiceName(credential.GetName()); err != nil {
		return err
	}
	prefixes := slices.Concat(credential.ReadPrefixes, credential.WritePrefixes)
	switch {
	case credential.Name == DefaultName:
		return fmt.Errorf("the name %q stands for the credentials of `jubilee init`", DefaultName)
	case credential.Id == 0 || len(credential.TokenDigest) != sha256.Size:
		return errors.New("the credential has no ID or no token digest")
	case len(prefixes) == 0 || len(prefixes) > maxPrefixCount:
		return fmt.Errorf("the credential has %d prefixes, expected 1 to %d; the empty prefix matches every key", len(prefixes), maxPrefixCount)
	}
	for _, prefix := range prefixes {
		if len(prefix) > record.MaxNameBytes || !utf8.ValidString(prefix) {
			return fmt.Errorf("prefix %.64q is not UTF-8 of at most %d bytes", prefix, record.MaxNameBytes)
		}
	}
	return nil
}

// AddCredential adds credential to table. Repeating it has no effect.
func AddCredential(table *topologypb.Table, credential *topologypb.Credential) error {
	if err := validateCredential(credential); err != nil {
		return err
	}
	sizeBytes := credential.SizeVT()
	for _, existing := range table.Credentials {
		if proto.Equal(existing, credential) {
			return nil
		}
		if existing.Name == credential.Name || existing.Id == credential.Id {
			return fmt.Errorf("credential %s exists: revoke it, or choose another name", existing.Name)
		}
		sizeBytes += existing.SizeVT()
	}
	if sizeBytes > maxCredentialsBytes {
		return fmt.Errorf("the credentials would take %d bytes, which exceeds the limit %d", sizeBytes, maxCredentialsBytes)
	}
	table.RevocationVersion = table.Version + 1 // A node with an earlier table would call credential revoked.
	table.Credentials = append(table.Credentials, credential)
	slices.SortFunc(table.Credentials, func(a, b *topologypb.Credential) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

// RemoveCredential removes the credential with id from table, if that has it.
func RemoveCredential(table *topologypb.Table, id uint64) {
	if HasCredential(table, id) {
		table.RevocationVersion = table.Version + 1
	}
	table.Credentials = slices.DeleteFunc(table.Credentials, func(credential *topologypb.Credential) bool { return credential.Id == id })
}

// HasCredential reports whether table has the credential with id.
func HasCredential(table *topologypb.Table, id uint64) bool {
	return slices.ContainsFunc(table.GetCredentials(), func(credential *topologypb.Credential) bool { return credential.Id == id })
}

// HasWriteRights reports whether table has the credential id, with a write prefix.
func HasWriteRights(table *topologypb.Table, id uint64) bool {
	return slices.ContainsFunc(table.GetCredentials(), func(credential *topologypb.Credential) bool {
		return credential.Id == id && len(credential.WritePrefixes) > 0
	})
}

// IsServiceToken reports whether token has the form of those of NewCredential.
func IsServiceToken(token string) bool { return strings.HasPrefix(token, tokenPrefix) }

// FindToken returns the ID of the credential in table that has token, or 0. Its duration depends only on the token's digest.
func FindToken(table *topologypb.Table, token string) uint64 {
	digest := sha256.Sum256([]byte(token))
	for _, credential := range table.GetCredentials() {
		if bytes.Equal(credential.TokenDigest, digest[:]) {
			return credential.Id
		}
	}
	return 0
}
