package jubilee

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/token"
)

// describeCluster loads the session token keys of config.
func describeCluster(config *topology.Config, logger *slog.Logger) (writerhost.Cluster, error) {
	keys, err := credentials.LoadSessionTokenKeys(config)
	if err != nil {
		return writerhost.Cluster{}, err
	}
	installedKeys := keys.GetCurrent()
	tokens := token.NewCodec((*installedKeys)[0], config.ClusterID)
	tokens.SetSecrets(*installedKeys)
	tokens.ReadLatestSecrets = func() [][]byte { return *keys.ReadLatest() }
	return writerhost.Cluster{
		CredentialsID: credentials.FormatID(config),
		ShardCount:    config.ShardCount,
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
			return router.NewClient(config, receiver, logger)
		},
	}, nil
}

// followConfig calls replace whenever configs changes in a field that a client uses, until ctx ends. It
// repeats a failed call, because the credentials may arrive after cluster.yaml.
func followConfig(ctx context.Context, configs *credentials.Source[topology.Config], logger *slog.Logger, replace func(writerhost.Cluster) error) {
	applied, loggedError := configs.GetCurrent(), ""
	configs.Watch(ctx, logger, func() {
		next := configs.GetCurrent()
		if next.ClusterID == applied.ClusterID && next.ShardCount == applied.ShardCount && next.CredentialsDirectory == applied.CredentialsDirectory &&
			slices.Equal(next.Seeds, applied.Seeds) && slices.Equal(next.StorageNodes, applied.StorageNodes) {
			return
		}
		cluster, err := describeCluster(next, logger)
		if err == nil {
			err = replace(cluster)
		}
		if err == nil {
			logger.Info("client reconnected", "cluster_id", next.ClusterID, "previous_cluster_id", applied.ClusterID)
			applied, loggedError = next, ""
		} else if err.Error() != loggedError && !errors.Is(err, writerhost.ErrCredentialsPinned) {
			logger.Error("client keeps its previous configuration", "error", err)
			loggedError = err.Error()
		}
	})
}
