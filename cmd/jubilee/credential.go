package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func init() {
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.DynamicCommand("credential", "Give each service its own permissions.", "", &credentialCommands{})
	})
}

type credentialCommands struct {
	Add    credentialAddCommand    `cmd:"" help:"Create an API token and a certificate that permit only some keys."`
	List   credentialListCommand   `cmd:"" help:"Show the credentials and their prefixes."`
	Revoke credentialRevokeCommand `cmd:"" help:"Refuse all further requests of a credential."`
}

// credentialFlag selects the certificate of a command that uses the library.
type credentialFlag struct {
	Credential string `placeholder:"NAME" help:"Use the certificate and the rights of this credential instead of client.crt."`
}

type credentialResult struct {
	Name          string   `json:"name"`
	ID            string   `json:"id"`
	ReadPrefixes  []string `json:"read_prefixes"`
	WritePrefixes []string `json:"write_prefixes"`
}

func newCredentialResult(credential *topologypb.Credential) credentialResult {
	return credentialResult{
		Name: credential.Name, ID: fmt.Sprintf("%016x", credential.Id),
		ReadPrefixes: append([]string{}, credential.ReadPrefixes...), WritePrefixes: append([]string{}, credential.WritePrefixes...),
	}
}

type credentialAddCommand struct {
	changeFlags
	Name      string   `arg:"" help:"Name of the service."`
	Read      []string `sep:"none" placeholder:"PREFIX" help:"Permit reading the keys that begin with this. Repeatable."`
	Write     []string `sep:"none" placeholder:"PREFIX" help:"Permit reading and writing the keys that begin with this. Repeatable."`
	TokenOnly bool     `help:"Issue no certificate for the Go library, which needs ca.key."`
}

type credentialAddResult struct {
	credentialResult
	APIToken string   `json:"api_token"`
	Files    []string `json:"files"`
}

func (c *credentialAddCommand) Run(ctx context.Context, env *environment) error {
	credential, token, err := access.NewCredential(c.Name, c.Read, c.Write)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	lock, err := c.lockCredentials(ctx, c.Timeout)
	if err != nil {
		return err
	}
	defer lock.Close()
	writeFiles, err := c.issueCertificate(credential)
	if err != nil {
		return err
	}
	result := credentialAddResult{credentialResult: newCredentialResult(credential), APIToken: token}
	err = c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) (err error) {
		if err := client.AddCredential(ctx, credential); err != nil {
			return err
		}
		if result.Files, err = writeFiles(); err == nil {
			lock.Close() // Other commands need not wait for a silent node.
			_, err = client.WaitForTable(ctx)
		}
		if err != nil {
			return fmt.Errorf("credential %s is stored but unusable; revoke it and add it again: %w", c.Name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	text := fmt.Sprintf("added credential %s; its API token is shown only now:\n%s", c.Name, token)
	if len(result.Files) > 0 {
		text += "\nThe Go library needs " + strings.Join(result.Files, " and ")
	}
	return env.printResult(result, text)
}

// issueCertificate precedes the change of the table, so that a missing ca.key leaves no credential behind.
func (c *credentialAddCommand) issueCertificate(credential *topologypb.Credential) (writeFiles func() ([]string, error), err error) {
	if c.TokenOnly {
		return func() ([]string, error) { return []string{}, nil }, nil
	}
	config, err := c.loadConfig()
	if err != nil {
		return nil, err
	}
	if writeFiles, err = credentials.IssueServiceCertificate(config, credential.Name, credential.Id); err != nil {
		return nil, withExitCode(exitUsage, fmt.Errorf("%w; a service that uses only the API needs no certificate: add --token-only", err))
	}
	return writeFiles, nil
}

type credentialListCommand struct{ changeFlags }

func (c *credentialListCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		listed, err := client.ListCredentials(ctx)
		if err != nil {
			return err
		}
		var text strings.Builder
		results, table := []credentialResult{}, tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "NAME\tID\tREAD\tWRITE")
		for _, credential := range listed {
			result := newCredentialResult(credential)
			results = append(results, result)
			fmt.Fprintf(table, "\n%s\t%s\t%q\t%q", result.Name, result.ID, result.ReadPrefixes, result.WritePrefixes)
		}
		table.Flush()
		return env.printResult(map[string]any{"credentials": results}, text.String())
	})
}

type credentialRevokeCommand struct {
	changeFlags
	Name string `arg:"" help:"Name of the credential."`
}

func (c *credentialRevokeCommand) Run(ctx context.Context, env *environment) error {
	var isFound bool
	var silentNodes []topology.NodeID
	err := c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) (err error) {
		if isFound, err = client.RevokeCredential(ctx, c.Name); err != nil {
			return err
		}
		// An absent name may be that of an earlier command that has failed here.
		if silentNodes, err = client.WaitForRevocations(ctx); err != nil {
			return fmt.Errorf("the table has no credential %.64q now, but that is not in effect on every shard; repeat the command: %w", c.Name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if !isFound {
		return &exitError{error: fmt.Errorf("credential %.64q does not exist, and no shard serves a revoked one", c.Name), exitCode: exitFailure, errorCode: "not_found"}
	}
	text := "revoked credential " + c.Name
	if len(silentNodes) > 0 {
		text += fmt.Sprintf("; nodes %v do not answer, and learn it before they serve again", silentNodes)
	}
	return env.printResult(map[string]any{"name": c.Name, "unconfirmed_nodes": silentNodes}, text)
}
