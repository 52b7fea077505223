package writerhost

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/token"
)

// OpenHandle returns a Handle that follows the cluster.yaml at configPath. routers creates the router of each configuration.
func OpenHandle(configPath string, options Options, routers *router.Factory) (*Handle, error) {
	configs, err := credentials.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	cluster, err := describeCluster(configs.GetCurrent(), routers, logger)
	if err != nil {
		return nil, err
	}
	handle, err := NewHandle(cluster, options)
	if err != nil {
		return nil, err
	}
	handle.StartWatcher(func(ctx context.Context, replace func(Cluster) error) {
		followConfig(ctx, configs, routers, logger, replace)
	})
	return handle, nil
}

// describeCluster loads the session token keys of config.
func describeCluster(config *topology.Config, routers *router.Factory, logger *slog.Logger) (Cluster, error) {
	keys, err := credentials.LoadSessionTokenKeys(config)
	if err != nil {
		return Cluster{}, err
	}
	retiredKeys, err := credentials.LoadRetiredSessionTokenKeys(config)
	if err != nil {
		return Cluster{}, err
	}
	installedKeys := keys.GetCurrent()
	tokens := token.NewCodec((*installedKeys)[0], config.ClusterID)
	tokens.SetSecrets(*installedKeys)
	tokens.ReadLatestSecrets = func() [][]byte { return *keys.ReadLatest() }
	tokens.ReadRetiredSecrets = func() [][]byte { return *retiredKeys.ReadLatest() }
	return Cluster{
		StoreServerCount: len(cmp.Or(config.Store, &topology.Store{}).Servers),

		CredentialsID: credentials.FormatID(config),
		ShardCount:    config.ShardCount,
		VersionGate:   routers.GetVersionGate(config),
		Tokens:        tokens,
		WatchTokens: func(ctx context.Context) {
			keys.Watch(ctx, logger, func() {
				if current := keys.GetCurrent(); current != installedKeys {
					installedKeys = current
					tokens.SetSecrets(*current)
				}
			})
		},
		Connect: func(receiver router.Receiver) (router.Router, error) {
			return routers.NewClient(config, receiver, logger)
		},
	}, nil
}

// followConfig calls replace whenever configs changes in a field that a client uses, until ctx ends. It
// repeats a failed call, because the credentials may arrive after cluster.yaml.
func followConfig(ctx context.Context, configs *credentials.Source[topology.Config], routers *router.Factory, logger *slog.Logger, replace func(Cluster) error) {
	applied, loggedError := configs.GetCurrent(), ""
	configs.Watch(ctx, logger, func() {
		next := configs.GetCurrent()
		if next.HasSameConnections(applied) {
			return
		}
		cluster, err := describeCluster(next, routers, logger)
		if err == nil {
			err = replace(cluster)
		}
		if err == nil {
			logger.Info("client reconnected", "cluster_id", next.ClusterID, "previous_cluster_id", applied.ClusterID)
			applied, loggedError = next, ""
		} else if err.Error() != loggedError && !errors.Is(err, ErrCredentialsPinned) {
			logger.Error("client keeps its previous configuration", "error", err)
			loggedError = err.Error()
		}
	})
}
