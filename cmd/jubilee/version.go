package main

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/tools/backup"
)

func init() { registerCommand[versionCommand]("version", "Print the release and the format versions.") }

type versionCommand struct{}

type versionResult struct {
	Release       string `json:"release"`
	Commit        string `json:"commit"`
	GoVersion     string `json:"go_version"`
	WireFormat    int    `json:"wire_format"`
	StorageFormat int    `json:"storage_format"`
	RecordFormat  int    `json:"record_format"`
	ConfigFormat  int    `json:"config_format"`
	BackupFormat  int    `json:"backup_format"`

	MinClusterVersion version.Version `json:"min_cluster_version"`
	MaxClusterVersion version.Version `json:"max_cluster_version"`
}

func (*versionCommand) Run(_ context.Context, env *environment) error {
	build, hasBuildInfo := debug.ReadBuildInfo()
	if !hasBuildInfo {
		return errors.New("the executable has no build information")
	}
	result := versionResult{
		Release: version.Release, MinClusterVersion: version.Previous, MaxClusterVersion: version.Current,
		Commit: "unknown", GoVersion: build.GoVersion,
		WireFormat: transport.WireVersion, StorageFormat: storage.FormatVersion, RecordFormat: record.FormatVersion, ConfigFormat: topology.FormatVersion,
		BackupFormat: max(backup.FormatVersion, backup.ContinuousFormatVersion),
	}
	for _, setting := range build.Settings {
		if setting.Key == "vcs.revision" {
			result.Commit = setting.Value
		}
	}
	return env.printResult(result, fmt.Sprintf("jubilee %s (commit %s, %s)\ncluster versions %d to %d\n"+
		"wire format %d, storage format %d, record format %d, configuration format %d, backup format %d",
		result.Release, result.Commit, result.GoVersion, result.MinClusterVersion, result.MaxClusterVersion,
		result.WireFormat, result.StorageFormat, result.RecordFormat, result.ConfigFormat, result.BackupFormat))
}
