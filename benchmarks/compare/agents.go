package main

import (
	"context"
	"errors"
	"path/filepath"

	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

// These systems are `jubilee agent` processes in front of another system.
const (
	systemOnPostgres = "jubilee-postgres"
	systemOnEtcd     = "jubilee-etcd"
	systemAgents     = "jubilee-agents"
)

var underlyingSystems = map[string]string{systemOnPostgres: systemPostgres, systemOnEtcd: systemEtcd, systemAgents: systemJubilee}

// listPrograms returns the systems whose executables system needs.
func listPrograms(system string) []string {
	if underlying, hasAgents := underlyingSystems[system]; hasAgents {
		return []string{underlying, systemJubilee}
	}
	return []string{system}
}

// startStack starts the system of current. Agents share the server cores with their store, which
// has the same settings as when it is measured alone.
func (c *command) startStack(ctx context.Context, current *run, binaryPaths map[string]string, directory string) (*runningSystem, error) {
	system := listPrograms(current.System)[0]
	store, err := c.startSystem(ctx, system, current, binaryPaths[system], directory)
	if err != nil || system == current.System {
		return store, err
	}
	definition, err := externalstore.ParseDefinition([]string{store.storeAddress}, "jubilee")
	if err != nil {
		return nil, errors.Join(err, store.close())
	}
	options := localcluster.Options{
		BinaryPath: binaryPaths[systemJubilee], Directory: filepath.Join(directory, "agents"), KillWithParent: true,
		StorageNodeCount: c.AgentNodes, Initialize: definition.CreateCluster,
	}
	if current.System == systemAgents {
		options.StorageNodeCount = c.StorageNodes
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	agents, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, errors.Join(err, store.close())
	}
	return &runningSystem{version: store.version, configPath: agents.ConfigPath, close: func() error { return errors.Join(agents.Close(), store.close()) }}, nil
}
