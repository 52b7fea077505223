// Package peers runs PostgreSQL and etcd with three synchronous replicas on loopback, and adapts
// them to package bench.
package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	replicaCount = 3
	// A member of a list is a row of its own, as in an application's schema. Its key is that of the
	// list, memberSeparator and its name, and is therefore below the list's key plus memberLimit.
	memberSeparator = "#"
	memberLimit     = "$"
)

var errFalseCondition = fmt.Errorf("%w: %w", jubilee.ErrNotCommitted, &jubilee.ConditionError{})

// row is one key of a peer. Its version is 0 if the peer has none.
type row struct {
	key     string
	value   []byte
	version jubilee.Version
}

// rowStore executes one transaction per call.
type rowStore interface {
	// readRows returns, from one snapshot, the existing rows among keys and the members of listKeys.
	readRows(ctx context.Context, keys, listKeys []string) ([]row, error)
	// writeRows stores rows, which are sorted by key, and deletes deletedKeys. It returns the version of the commit.
	writeRows(ctx context.Context, rows []row, deletedKeys []string) (jubilee.Version, error)
	// writeRowsIfExists is writeRows if the row requiredKey exists. Otherwise it returns errFalseCondition.
	writeRowsIfExists(ctx context.Context, rows []row, requiredKey string) (jubilee.Version, error)
	// updateRows reads the existing rows of readKeys and then writes rows, in one serializable transaction.
	updateRows(ctx context.Context, readKeys []string, rows []row) (previous []row, version jubilee.Version, err error)
}

// Peer is a running cluster and its client. It implements bench.System.
type Peer struct {
	// Version is the release that the server reports.
	Version string
	// URL addresses the cluster for `jubilee agent`, with its password.
	URL string

	store       rowStore
	hasVersions bool
	closeClient func()
	servers     serverGroup
	// listKeys is the set of the keys that were put with fields. It stands for the schema.
	listKeys sync.Map
}

// Close ends the client and the servers.
func (p *Peer) Close() error {
	if p.closeClient != nil {
		p.closeClient()
	}
	return p.servers.stopAll()
}

// HasVersions implements bench.System.
func (p *Peer) HasVersions() bool { return p.hasVersions }

// Settle implements bench.System. It is never called, because the commits of a peer have no ID.
func (p *Peer) Settle(context.Context, uuid.UUID) (jubilee.OutcomeResult, error) {
	return jubilee.OutcomeResult{}, errors.ErrUnsupported
}

// Execute implements bench.System. A peer cannot leave a commit half done, so an abandoned commit runs to its end.
func (p *Peer) Execute(ctx context.Context, transaction *workload.Transaction) (bench.SystemResult, error) {
	switch {
	case transaction.Kind == workload.Read:
		return p.readItems(ctx, transaction.Reads)
	case len(transaction.Conditions) > 1:
		return bench.SystemResult{}, fmt.Errorf("%w: several conditions: %w", jubilee.ErrNotCommitted, errors.ErrUnsupported)
	}
	rows := make([]row, 0, len(transaction.Writes))
	var deletedKeys []string
	for _, write := range transaction.Writes {
		key := formatRowKey(write.Key, write.Field)
		if write.Operation == workload.SetField {
			p.listKeys.LoadOrStore(write.Key, nil)
		}
		if write.Operation == workload.Delete || write.Operation == workload.DeleteField {
			deletedKeys = append(deletedKeys, key)
			continue
		}
		rows = append(rows, row{key: key, value: write.Value})
		for name, value := range write.Fields {
			p.listKeys.Store(write.Key, nil)
			rows = append(rows, row{key: formatRowKey(write.Key, name), value: value})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.key, b.key) })
	var result bench.SystemResult
	var err error
	switch {
	case transaction.Kind == workload.Commit && len(transaction.Conditions) == 0:
		result.Version, err = p.store.writeRows(ctx, rows, deletedKeys)
	case len(deletedKeys) > 0:
		err = fmt.Errorf("%w: conditional deletion: %w", jubilee.ErrNotCommitted, errors.ErrUnsupported)
	case transaction.Kind == workload.Commit:
		result.Version, err = p.store.writeRowsIfExists(ctx, rows, formatRowKey(transaction.Conditions[0].Key, transaction.Conditions[0].Field))
	default:
		readKeys := make([]string, len(transaction.Reads))
		for index, selector := range transaction.Reads {
			readKeys[index] = selector.Key
		}
		rows, result.Version, err = p.store.updateRows(ctx, readKeys, rows)
		result.Items = make([]jubilee.Item, len(transaction.Reads))
		fillItems(result.Items, transaction.Reads, rows, nil)
	}
	return result, err
}

func listRowKeys(rows []row) []string {
	keys := make([]string, len(rows))
	for index := range rows {
		keys[index] = rows[index].key
	}
	return keys
}

func formatRowKey(key, field string) string {
	if field == "" {
		return key
	}
	return key + memberSeparator + field
}

func (p *Peer) readItems(ctx context.Context, selectors []workload.Selector) (bench.SystemResult, error) {
	keys, items := make([]string, len(selectors)), make([]jubilee.Item, len(selectors))
	var listKeys []string
	for index, selector := range selectors {
		keys[index] = formatRowKey(selector.Key, selector.Field)
		_, isList := p.listKeys.Load(selector.Key)
		isWholeList := isList && selector.Field == ""
		if selector.RangeLimit > 0 {
			return bench.SystemResult{}, fmt.Errorf("read a range at key %q: %w", selector.Key, errors.ErrUnsupported)
		}
		if isList {
			items[index] = jubilee.Item{Exists: true, Fields: map[string][]byte{}}
		}
		if isWholeList {
			listKeys = append(listKeys, selector.Key)
		}
	}
	rows, err := p.store.readRows(ctx, keys, listKeys)
	fillItems(items, selectors, rows, listKeys)
	return bench.SystemResult{Items: items, RoundCount: 1}, err
}

func fillItems(items []jubilee.Item, selectors []workload.Selector, rows []row, listKeys []string) {
	for _, found := range rows {
		key, field, isMember := strings.Cut(found.key, memberSeparator)
		item := &items[slices.IndexFunc(selectors, func(selector workload.Selector) bool { return selector.Key == key })]
		if isMember {
			if item.Fields == nil { // The list was created during the read.
				*item = jubilee.Item{Exists: true, Fields: map[string][]byte{}}
			}
			item.Fields[field] = found.value
		} else if !slices.Contains(listKeys, key) {
			item.Exists, item.Value, item.Version = true, found.value, found.version
		}
	}
}
