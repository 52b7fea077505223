package admin

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/protocol/record"
)

const maxListedShards = 20

// KeyReport tells who blocks one key.
type KeyReport struct {
	Key   string `json:"key"`
	Shard int    `json:"shard"`
	// Status is nil if the shard is unavailable.
	Status *adminpb.KeyStatus `json:"status"`
}

// addDiagnosis lists the unavailable shards, and takes the status of key from the leader of its shard.
func (s *ClusterStatus) addDiagnosis(key string) {
	s.UnavailableShards = []int{}
	for _, shard := range s.Shards {
		if !shard.IsServing {
			s.UnavailableShards = append(s.UnavailableShards, shard.Shard)
		}
	}
	if key == "" {
		return
	}
	s.Key = &KeyReport{Key: key, Shard: record.GetKeyShard(key, len(s.Shards))}
	for _, node := range s.Nodes {
		if shard := s.Shards[s.Key.Shard]; shard.IsServing && node.ID == shard.Leader {
			s.Key.Status = node.Status.GetKey()
		}
	}
}

func (s *ClusterStatus) writeUnavailableShards(table io.Writer) {
	if len(s.UnavailableShards) > 0 {
		fmt.Fprintf(table, "unavailable shards\t%s\n", formatShards(s.UnavailableShards))
	}
}

func formatShards(shards []int) string {
	if len(shards) > maxListedShards {
		return fmt.Sprintf("%v and %d more", shards[:maxListedShards], len(shards)-maxListedShards)
	}
	return fmt.Sprint(shards)
}

func (r *KeyReport) writeReport(table io.Writer) {
	if r == nil {
		return
	}
	fmt.Fprintf(table, "\nkey %q is on shard %d", r.Key, r.Shard)
	if r.Status == nil {
		fmt.Fprint(table, ", which is unavailable\n")
		return
	}
	fmt.Fprintf(table, "; blockers: %d, waiting writes: %d, writes/s: %d\n", r.Status.BlockerCount, r.Status.WaitingWriteCount, r.Status.WritesPerSecond)
	header := "BLOCKER\tKIND\tAGE\tSTATUS SHARD\n"
	for _, blocker := range r.Status.Blockers {
		note := ""
		if blocker.IsStatusUnreachable {
			note = " (unreachable)"
		}
		fmt.Fprintf(table, "%s%s\t%s\t%.3fs\t%d%s\n", header, blocker.TransactionId, blocker.Kind, blocker.AgeSeconds, blocker.StatusShard, note)
		header = ""
	}
}

// CheckAuthority returns nil if every node trusts the CA with the given fingerprint. With
// isRequiredInUse, every node and each of its peers must also present a certificate of that CA.
func (s *ClusterStatus) CheckAuthority(fingerprint string, isRequiredInUse bool) error {
	var problems []error
	for _, node := range s.Nodes {
		switch certificates := node.Status.GetCertificates(); {
		case node.Status == nil:
			problems = append(problems, errors.New(node.Error))
		case !slices.Contains(certificates.GetTrustedAuthorities(), fingerprint):
			problems = append(problems, fmt.Errorf("node %d trusts the CAs %v, expected %s: copy ca.crt to it", node.ID, certificates.GetTrustedAuthorities(), fingerprint))
		case isRequiredInUse && certificates.Issuer != fingerprint:
			problems = append(problems, fmt.Errorf("node %d has a certificate of CA %s, expected %s: copy storage-%[1]d.crt and storage-%[1]d.key to it", node.ID, certificates.Issuer, fingerprint))
		case isRequiredInUse && len(certificates.OutdatedPeers) > 0:
			problems = append(problems, fmt.Errorf("node %d has connections from %v with certificates of the old CA", node.ID, slices.Sorted(maps.Keys(certificates.OutdatedPeers))))
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d nodes are not ready; the first: %w", len(problems), len(s.Nodes), problems[0])
}
