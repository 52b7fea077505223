package topology

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/base/serverurl"
)

// The values of Store.Kind.
const (
	StorePostgres = "postgres"
	StoreEtcd     = "etcd"
	// StoreBundled is another Jubilee cluster, whose storage nodes run no agents.
	StoreBundled = "bundled"
	// StoreCustom is an adapter that a program passes to package jubileeagent.
	StoreCustom = "custom"
)

// storeSchemes lists the URL schemes of the kinds whose servers are URLs.
var storeSchemes = map[string][]string{StorePostgres: {"postgres", "postgresql"}, StoreEtcd: {"etcd", "etcds"}}

// prefixPattern accepts what is both a PostgreSQL identifier and one component of an etcd key.
var prefixPattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,47}$`)

// Store describes a store outside the cluster. A cluster that has one keeps no data itself: its
// StorageNodes run `jubilee agent`, and the replicas of a shard are the candidates for its agent.
type Store struct {
	Kind string `yaml:"kind"`
	// Servers has one URL, with no password, per PostgreSQL server or etcd cluster. Shard s is on
	// server s mod len(Servers). With StoreBundled it has the path of that cluster's cluster.yaml.
	Servers []string `yaml:"servers,omitempty"`
	// Prefix is the name of the PostgreSQL table, or the first component of every etcd key.
	Prefix string `yaml:"prefix,omitempty"`
	// AllowAsynchronousStandbys declares that no asynchronous PostgreSQL standby is ever promoted.
	AllowAsynchronousStandbys bool `yaml:"allow_asynchronous_standbys,omitempty"`
}

// GetStoreKind returns the kind of store that a server URL addresses, or "".
func GetStoreKind(server string) string {
	scheme, _, _ := strings.Cut(server, "://")
	for kind, schemes := range storeSchemes {
		if slices.Contains(schemes, scheme) {
			return kind
		}
	}
	return ""
}

// validateFields accepts a nil Store.
func (s *Store) validateFields(shardCount int) error {
	switch {
	case s == nil:
		return nil
	case s.AllowAsynchronousStandbys && s.Kind != StorePostgres:
		return fmt.Errorf("store.allow_asynchronous_standbys is set, but store.kind is %q, not postgres", s.Kind)
	case s.Kind == StoreCustom && (len(s.Servers) > 0 || s.Prefix != ""):
		return errors.New("store.servers and store.prefix must be absent with store.kind custom")
	case s.Kind == StoreBundled && (len(s.Servers) != 1 || s.Prefix != ""):
		return errors.New("store.kind bundled needs the path of one cluster.yaml in store.servers, and no store.prefix")
	case s.Kind == StoreCustom || s.Kind == StoreBundled:
		return nil
	case storeSchemes[s.Kind] == nil:
		return fmt.Errorf("store.kind %.20q is not postgres, etcd, bundled or custom", s.Kind)
	case len(s.Servers) < 1 || len(s.Servers) > shardCount:
		return fmt.Errorf("store.servers has %d servers, outside the range 1 to shard_count %d", len(s.Servers), shardCount)
	case !prefixPattern.MatchString(s.Prefix):
		return fmt.Errorf("store.prefix %q does not match %s", s.Prefix, prefixPattern)
	}
	for index, server := range s.Servers {
		if err := validateServerURL(s.Kind, server); err != nil {
			return fmt.Errorf("store.servers[%d] %w", index, err)
		}
	}
	return nil
}

func validateServerURL(kind, server string) error {
	if GetStoreKind(server) != kind {
		return fmt.Errorf("does not begin with %s://", strings.Join(storeSchemes[kind], ":// or "))
	}
	parsed, err := serverurl.ParseURL(server)
	if err != nil {
		return err
	}
	_, hasPassword := parsed.User.Password()
	for name := range parsed.Query() {
		hasPassword = hasPassword || strings.Contains(strings.ToLower(name), "password")
	}
	if hasPassword {
		return errors.New("contains a password; put it in the file store-N.password of the credentials directory, where N counts the servers from 1")
	}
	return nil
}
