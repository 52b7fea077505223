package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// AddCredential stores credential in the placement table.
func (c *Client) AddCredential(ctx context.Context, credential *topologypb.Credential) error {
	return c.changeCredentials(ctx, &topologypb.Change{Body: &topologypb.Change_AddCredential{AddCredential: credential}})
}

// ListCredentials returns those of the controller's table.
func (c *Client) ListCredentials(ctx context.Context) ([]*topologypb.Credential, error) {
	err := c.removeCredential(ctx, 0) // No credential has that ID.
	return c.GetPlacement().GetTable().GetCredentials(), err
}

func (c *Client) removeCredential(ctx context.Context, id uint64) error {
	return c.changeCredentials(ctx, &topologypb.Change{Body: &topologypb.Change_RemoveCredential{RemoveCredential: id}})
}

// changeCredentials names the cause of a refusal by a controller of release 0.4.0, which does not know change.
func (c *Client) changeCredentials(ctx context.Context, change *topologypb.Change) error {
	if c.cluster.Store != nil {
		return fmt.Errorf("%w: a cluster with an outside store has no service credentials", ErrRefused)
	}
	err := c.ChangeMembership(ctx, change)
	if gateErr := c.transport.GetVersionGate().CheckFeature(access.Feature); errors.Is(err, ErrRefused) && gateErr != nil {
		return fmt.Errorf("%w: %w", ErrRefused, gateErr)
	}
	return err
}

// RevokeCredential removes the credential with name from the placement table, and reports whether that had it.
func (c *Client) RevokeCredential(ctx context.Context, name string) (isFound bool, err error) {
	credentials, err := c.ListCredentials(ctx)
	index := slices.IndexFunc(credentials, func(credential *topologypb.Credential) bool { return credential.Name == name })
	if err != nil || index < 0 {
		return false, err
	}
	return true, c.removeCredential(ctx, credentials[index].Id)
}

// WaitForTable returns once every node that answers has the client's table or a later one. It lists the other nodes.
func (c *Client) WaitForTable(ctx context.Context) (silentNodes []topology.NodeID, err error) {
	return c.waitForReports(ctx, func(*topology.Placement, []NodeReport) error { return nil })
}

// waitForReports is WaitForTable, and also waits until check accepts the reports of the nodes.
func (c *Client) waitForReports(ctx context.Context, check func(*topology.Placement, []NodeReport) error) (silentNodes []topology.NodeID, err error) {
	current := c.GetPlacement()
	err = repeatUntilSuccess(ctx, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		silentNodes = []topology.NodeID{}
		reports := c.querySomeNodes(attemptContext, current.GetNodes(), nil, func(*adminpb.NodeStatus) {})
		for _, report := range reports {
			if report.Error != "" {
				silentNodes = append(silentNodes, report.ID)
			} else if version := report.Status.PlacementVersion; version < current.GetVersion() {
				return fmt.Errorf("node %d has version %d of the placement table, expected %d", report.ID, version, current.GetVersion())
			}
		}
		return check(current, reports)
	})
	return silentNodes, err
}

// CredentialLoad is the load of one credential on all nodes.
type CredentialLoad struct {
	Name                    string `json:"name"`
	RequestsPerSecond       uint64 `json:"requests_per_second"`
	ReadKeysPerSecond       uint64 `json:"read_keys_per_second"`
	WrittenKeysPerSecond    uint64 `json:"written_keys_per_second"`
	DeniedRequestsPerSecond uint64 `json:"denied_requests_per_second"`
	// DeniedRequestCount counts from the start of each node.
	DeniedRequestCount uint64 `json:"denied_request_count"`
}

// LoadReport shows where the load of a cluster comes from.
type LoadReport struct {
	// Credentials is in ascending order of name, and ReadHotKeys in descending order of rate.
	Credentials []*CredentialLoad     `json:"credentials"`
	ReadHotKeys []*adminpb.ReadHotKey `json:"read_hot_keys"`
}

func describeLoad(nodes []NodeReport) LoadReport {
	report, loadsByName := LoadReport{[]*CredentialLoad{}, []*adminpb.ReadHotKey{}}, map[string]*CredentialLoad{}
	for _, node := range nodes {
		report.ReadHotKeys = append(report.ReadHotKeys, node.Status.GetReadHotKeys()...)
		for _, load := range node.Status.GetCredentials() {
			sum := loadsByName[load.Name]
			if sum == nil {
				sum = &CredentialLoad{Name: load.Name}
				loadsByName[load.Name], report.Credentials = sum, append(report.Credentials, sum)
			}
			sum.RequestsPerSecond += load.PerSecond.GetRequests()
			sum.ReadKeysPerSecond += load.PerSecond.GetReadKeys()
			sum.WrittenKeysPerSecond += load.PerSecond.GetWrittenKeys()
			sum.DeniedRequestsPerSecond += load.PerSecond.GetDeniedRequests()
			sum.DeniedRequestCount += load.Total.GetDeniedRequests()
		}
	}
	slices.SortFunc(report.Credentials, func(a, b *CredentialLoad) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortStableFunc(report.ReadHotKeys, func(a, b *adminpb.ReadHotKey) int { return cmp.Compare(b.ReadsPerSecond, a.ReadsPerSecond) })
	report.ReadHotKeys = report.ReadHotKeys[:min(len(report.ReadHotKeys), maxHotKeys)]
	return report
}

// writeLoad omits the credentials that are idle and have had no denial.
func (r LoadReport) writeLoad(table io.Writer) {
	header := "\nREAD-HOT KEY\tCREDENTIAL\tREADS/S\n"
	for _, hotKey := range r.ReadHotKeys {
		fmt.Fprintf(table, "%s%q\t%s\t%d\n", header, hotKey.Key, hotKey.Credential, hotKey.ReadsPerSecond)
		header = ""
	}
	header = "\nCREDENTIAL\tREQUESTS/S\tREAD KEYS/S\tWRITTEN KEYS/S\tDENIED\n"
	for _, load := range r.Credentials {
		if load.RequestsPerSecond+load.DeniedRequestCount > 0 {
			fmt.Fprintf(table, "%s%s\t%d\t%d\t%d\t%d\n", header, load.Name,
				load.RequestsPerSecond, load.ReadKeysPerSecond, load.WrittenKeysPerSecond, load.DeniedRequestCount)
			header = ""
		}
	}
}
