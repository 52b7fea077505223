package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

const rotationPollInterval = 500 * time.Millisecond

func init() {
	registerCommand[rotateCommand]("rotate", "Take one step of replacing the certificates, the API token or the session token key.")
}

type rotateCommand struct {
	configFlag
	Kind    string           `arg:"" enum:"certificates,api-token,session-token-key" help:"What to replace: certificates, api-token or session-token-key."`
	Step    credentials.Step `arg:"" enum:"begin,switch,finish" help:"begin accepts the new credential, switch uses it, and finish refuses the old one."`
	Timeout time.Duration    `default:"30s" help:"How long to wait until every node has the certificates of the previous step."`
	Force   bool             `help:"Do not wait for the nodes. Each process without the files of the previous step loses its connections."`
}

// nextRotationActions holds what the operator does after copying the files of a step.
var nextRotationActions = map[[2]string]string{
	{"certificates", "begin"}:       "Include the coordinators, the library clients, and the callers of TLS coordinators. Then run the step switch.",
	{"certificates", "switch"}:      "Include each service that has a certificate. Then run the step finish.",
	{"api-token", "begin"}:          "Include every coordinator. Then run the step switch.",
	{"api-token", "switch"}:         "Give api-token to every caller. Run the step finish once jubilee_coordinator_alternate_token_requests_total stops increasing.",
	{"session-token-key", "begin"}:  "Include every coordinator and library client. Then run the step switch.",
	{"session-token-key", "switch"}: "Run the step finish once no stored session token, such as a cookie, is older than this step.",
}

func (c *rotateCommand) Run(ctx context.Context, env *environment) error {
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	lock, err := c.lockCredentials(ctx, c.Timeout)
	if err != nil {
		return err
	}
	defer lock.Close()
	var files []string
	switch c.Kind {
	case "certificates":
		files, err = credentials.RotateCertificates(cluster, c.Step, func(fingerprint string) ([]credentials.Identity, error) {
			return c.waitForNodes(ctx, cluster, fingerprint)
		})
	case "api-token":
		files, err = credentials.RotateAPIToken(cluster, c.Step)
	default:
		files, err = credentials.RotateSessionTokenKey(cluster, c.Step)
	}
	if errors.Is(err, credentials.ErrStepOrder) {
		err = withExitCode(exitUsage, err)
	}
	if err != nil {
		return fmt.Errorf("rotate %s: %w", c.Kind, err)
	}
	text := fmt.Sprintf("Changed in %s: %s\nCopy each file to the hosts that need it. Running processes reload it within a second.\n%s",
		cluster.CredentialsDirectory, strings.Join(files, " "), nextRotationActions[[2]string{c.Kind, string(c.Step)}])
	if err := env.printResult(map[string]any{"credentials_directory": cluster.CredentialsDirectory, "changed_files": files}, strings.TrimSpace(text)); err != nil {
		return err
	}
	return credentials.MarkReported(cluster.CredentialsDirectory, c.Step, files)
}

// waitForNodes returns the identities of the storage nodes and services once the step can disconnect no node. With
// --force it waits only for one node, whose placement table lists them.
func (c *rotateCommand) waitForNodes(ctx context.Context, cluster *topology.Config, fingerprint string) (identities []credentials.Identity, err error) {
	if c.Force && c.Step == credentials.StepFinish {
		return nil, nil
	}
	err = c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		var status *admin.ClusterStatus
		if err := wait.ForSuccess(ctx, rotationPollInterval, func() error {
			status = client.GetClusterStatus(ctx, nil)
			if c.Step == credentials.StepSwitch && status.ReachableNodeCount == 0 && !credentials.HasEmptyStorageCertificate(cluster) {
				return fmt.Errorf("no storage node answers, so the nodes that need a certificate are unknown; start one, or create an empty storage-N.crt for each added node: %s", status.Nodes[0].Error)
			}
			if err := status.CheckAuthority(fingerprint, c.Step == credentials.StepFinish); err != nil && !c.Force {
				return fmt.Errorf("%w (--force skips this check)", err)
			}
			return nil
		}); err != nil {
			return fmt.Errorf("step %s changed nothing within --timeout %s: %w", c.Step, c.Timeout, err)
		}
		for _, node := range status.Nodes {
			identities = append(identities, credentials.Identity{Role: credentials.RoleStorage, NodeID: node.ID})
		}
		for _, credential := range client.GetPlacement().GetTable().GetCredentials() {
			identities = append(identities, credentials.Identity{Role: credentials.RoleClient, ServiceName: credential.Name, CredentialID: credential.Id})
		}
		return nil
	})
	return identities, err
}
