package etcd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"

	"jubilee.example/jubilee/kv"
)

const maxVersionResponseBytes = 4096

// firstSafeVersions has the first release of each series whose linearizable reads are never stale after a
// process pause (https://github.com/etcd-io/etcd/issues/20418), in ascending order.
var firstSafeVersions = []*semver.Version{semver.New("3.5.28"), semver.New("3.6.9"), semver.New("3.7.0")}

func checkVersion(text string) error {
	actual, err := semver.NewVersion(text)
	if err != nil {
		return fmt.Errorf("%w: version %.40q is not that of an etcd release", kv.ErrMisconfigured, text)
	}
	series := semver.Version{Major: actual.Major, Minor: actual.Minor}
	for _, required := range firstSafeVersions {
		if required.LessThan(series) {
			continue
		}
		if actual.LessThan(*required) {
			return fmt.Errorf("%w: etcd %s can return stale reads after a member pauses; upgrade to %s or later", kv.ErrMisconfigured, actual, required)
		}
		break
	}
	return nil
}

// verifyVersion falls back to /version, because some releases give the status only to the root role.
func (m *member) verifyVersion(ctx context.Context) error {
	memberStatus, err := etcdserverpb.NewMaintenanceClient(m.client.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
	if err == nil {
		return checkVersion(memberStatus.Version)
	} else if !isAccessError(err) {
		return fmt.Errorf("read the version: %w", err)
	}
	var versions version.Versions
	response, err := m.fetchPath(ctx, "/version")
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(io.LimitReader(response.Body, maxVersionResponseBytes)).Decode(&versions)
	}
	switch {
	case err == nil:
		return checkVersion(versions.Server)
	case ctx.Err() != nil:
		return fmt.Errorf("read the version: %w", err)
	}
	return unverifiedError{fmt.Errorf("%w: the version is unknown, and old releases return stale reads: the user may not read the member's status, "+
		"and /version failed: %w; upgrade etcd, or serve HTTP on this port", kv.ErrMisconfigured, err)}
}
