// Package externalstore opens and initializes the store that a topology.Store describes.
package externalstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"jubilee.example/jubilee/internal/base/serverurl"
	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/remotestore"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/etcd"
	"jubilee.example/jubilee/kv/postgres"
)

// Store is an open store.
type Store interface {
	kv.Store
	Close()
}

// Definition is a store as a user describes it.
type Definition struct {
	topology.Store
	// IsInitialized makes CreateCluster write only the files, for a store that holds the cluster already.
	IsInitialized bool
	// passwords is indexed like Servers.
	passwords []string
}

// ParseDefinition accepts the URLs of PostgreSQL servers or etcd clusters, which may contain
// passwords, or the path of the cluster.yaml of a bundled store.
func ParseDefinition(servers []string, prefix string) (*Definition, error) {
	if len(servers) == 1 && strings.HasSuffix(servers[0], ".yaml") && !strings.Contains(servers[0], "://") {
		path, err := filepath.Abs(servers[0])
		return &Definition{Store: topology.Store{Kind: topology.StoreBundled, Servers: []string{path}}, passwords: []string{""}}, err
	}
	definition := &Definition{Store: topology.Store{Prefix: prefix}}
	for index, server := range servers {
		kind := topology.GetStoreKind(server)
		if kind == "" || index > 0 && kind != definition.Kind {
			return nil, fmt.Errorf("server %d: expected only postgres:// URLs, only etcd:// or etcds:// URLs, or the path of one cluster.yaml", index+1)
		}
		parsed, err := serverurl.ParseURL(server)
		if err != nil {
			return nil, fmt.Errorf("server %d %w", index+1, err)
		}
		definition.passwords = append(definition.passwords, removePassword(parsed))
		definition.Kind, definition.Servers = kind, append(definition.Servers, parsed.String())
	}
	return definition, nil
}

func removePassword(server *url.URL) string {
	password, hasPassword := server.User.Password()
	if hasPassword {
		server.User = url.User(server.User.Username())
	}
	// libpq does not decode '+'. ParseURL has validated the query.
	if parameters, _ := url.ParseQuery(strings.ReplaceAll(server.RawQuery, "+", "%2B")); parameters.Has("password") {
		password = parameters.Get("password")
		parameters.Del("password")
		server.RawQuery = strings.ReplaceAll(parameters.Encode(), "+", "%20")
	}
	return password
}

// GetPasswordFileName returns the name, in the credentials directory, of the password of Servers[index].
func GetPasswordFileName(index int) string { return fmt.Sprintf("store-%d.password", index+1) }

// CreateCluster initializes the store for the new cluster config, and writes that cluster's files to
// directory. It sets config.Store.
func (d *Definition) CreateCluster(ctx context.Context, directory string, config *topology.Config) error {
	config.Store = &d.Store
	if err := config.Validate(); err != nil {
		return fmt.Errorf("%w: %w", kv.ErrMisconfigured, err)
	}
	store, err := openStore(ctx, config, d.passwords, !d.IsInitialized, nil)
	if err != nil {
		return err
	}
	defer store.Close()
	secrets := map[string][]byte{}
	for index, password := range d.passwords {
		if password != "" {
			secrets[GetPasswordFileName(index)] = []byte(password + "\n")
		}
	}
	if d.IsInitialized {
		return lease.RecreateFiles(ctx, store, directory, config, secrets)
	}
	return lease.CreateCluster(ctx, store, directory, config, secrets)
}

// Open opens the store of cluster, with the passwords in its credentials directory.
func Open(ctx context.Context, cluster *topology.Config, logger *slog.Logger) (Store, error) {
	return openWithStoredPasswords(ctx, cluster, false, logger)
}

// RecreateUnservedShards runs lease.RecreateUnservedShards on the store of cluster. It first creates a missing table.
func RecreateUnservedShards(ctx context.Context, cluster *topology.Config, logger *slog.Logger, isServed func(shard int) bool) (bool, error) {
	store, err := openWithStoredPasswords(ctx, cluster, true, logger)
	if err != nil {
		return false, err
	}
	defer store.Close()
	return lease.RecreateUnservedShards(ctx, store, cluster, logger, isServed)
}

func openWithStoredPasswords(ctx context.Context, cluster *topology.Config, createsTable bool, logger *slog.Logger) (Store, error) {
	if cluster.Store == nil {
		return nil, fmt.Errorf("%w: cluster.yaml has no store section: create the cluster with `jubilee init --store`", kv.ErrMisconfigured)
	}
	passwords := make([]string, len(cluster.Store.Servers))
	for index := range passwords {
		content, err := os.ReadFile(filepath.Join(cluster.CredentialsDirectory, GetPasswordFileName(index)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		passwords[index] = strings.TrimRight(string(content), "\r\n")
	}
	return openStore(ctx, cluster, passwords, createsTable, logger)
}

// countCandidates returns the number of agent nodes that can hold a shard of the server with serverIndex.
func countCandidates(cluster *topology.Config, serverIndex int) int {
	placement, candidates := topology.NewPlacement(cluster), map[topology.NodeID]bool{}
	for shard := serverIndex; shard < cluster.ShardCount; shard += len(cluster.Store.Servers) {
		for _, node := range placement.GetReplicas(shard) {
			candidates[node] = true
		}
	}
	return len(candidates)
}

func openStore(ctx context.Context, cluster *topology.Config, passwords []string, isNew bool, logger *slog.Logger) (Store, error) {
	switch store := cluster.Store; store.Kind {
	case topology.StorePostgres:
		config := postgres.Config{ShardCount: cluster.ShardCount, Table: store.Prefix, CreatesTable: isNew, AllowAsynchronousStandbys: store.AllowAsynchronousStandbys}
		for index, server := range store.Servers {
			config.Servers = append(config.Servers, postgres.Server{URL: server, Password: passwords[index]})
		}
		return postgres.Open(ctx, config)
	case topology.StoreEtcd:
		config := etcd.Config{ShardCount: cluster.ShardCount, Prefix: store.Prefix, Logger: logger}
		for index, server := range store.Servers {
			config.Clusters = append(config.Clusters, etcd.Cluster{URL: server, Password: passwords[index], WriterCount: countCandidates(cluster, index)})
		}
		return etcd.Open(ctx, config)
	case topology.StoreBundled:
		storageCluster, err := topology.Load(store.Servers[0])
		if err == nil && storageCluster.ShardCount != cluster.ShardCount {
			err = fmt.Errorf("shard_count %d differs from %d in %s", cluster.ShardCount, storageCluster.ShardCount, store.Servers[0])
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", kv.ErrMisconfigured, err)
		}
		return remotestore.NewClient(storageCluster, logger)
	}
	return nil, fmt.Errorf("%w: store.kind is custom: run the agents from the program that has the adapter, with package jubileeagent", kv.ErrMisconfigured)
}
