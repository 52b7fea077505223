package etcd

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

const (
	// maxRequestOperations is etcd's default --max-txn-ops, less two for the operations of a nested conditional write.
	maxRequestOperations = 126
	// maxRequestBytes stays below etcd's default --max-request-bytes of 1.5 MiB.
	maxRequestBytes = 1 << 20
	// maxInlineBytes is the size of the largest value in a head, and of a fragment.
	maxInlineBytes = 256 << 10
	// operationOverheadBytes bounds the encoding of an operation, apart from its keys and its value.
	operationOverheadBytes = 96
	// maxConcurrentRequests bounds the requests of one call of Execute.
	maxConcurrentRequests = 8
	// A page ends at maxPageEntries, or with the entry that reaches maxPageBytes.
	maxPageEntries = 256
	maxPageBytes   = 4 << 20
)

// execution is one call of Execute.
type execution struct {
	*cluster
	operations []adapter.Operation
	results    []kv.Result
	// needsSlowPath marks the writes that swapInSteps executes.
	needsSlowPath []bool
}

// Execute implements adapter.Server. The usual call is one request, whose operations etcd applies in order.
func (c *cluster) Execute(ctx context.Context, operations, finalGets []adapter.Operation) ([]kv.Result, error) {
	e := execution{cluster: c, operations: slices.Concat(operations, finalGets)}
	e.results, e.needsSlowPath = make([]kv.Result, len(e.operations)), make([]bool, len(e.operations))
	valueBytes := 0
	for index, operation := range operations {
		if err := c.verifySpace(operation.Operation); err != nil {
			return nil, err
		}
		e.needsSlowPath[index] = operation.Kind == kv.CompareAndSwap && len(operation.Value) > maxInlineBytes
		valueBytes += len(operation.Value)
	}
	c.writtenBytes.Add(int64(valueBytes))
	requests := e.splitOperations(0, len(e.operations))
	hasFinalResults := len(requests) == 1
	if !hasFinalResults {
		requests = e.splitOperations(0, len(operations))
	}
	if err := e.sendRequests(ctx, requests); err != nil {
		return nil, err
	}
	for index, operation := range operations {
		if e.needsSlowPath[index] {
			var err error
			if e.results[index], err = c.swapInSteps(ctx, operation); err != nil {
				return nil, err
			}
			hasFinalResults = false
		}
	}
	if hasFinalResults {
		return e.results, nil
	}
	return e.results, e.sendRequests(ctx, e.splitOperations(len(operations), len(e.operations)))
}

// IsAtomic implements kv.AtomicityReporter. The adapter combines at most maxRequestOperations, and a call that it
// has combined exceeds maxRequestBytes only with very long keys.
func (s *Store) IsAtomic(batch kv.Batch) bool {
	sizeBytes := 0
	for _, operation := range batch.Operations {
		sizeBytes += 4*len(operation.Key) + len(operation.Value)
	}
	return len(batch.Operations) < maxRequestOperations && sizeBytes <= maxInlineBytes
}

// splitOperations divides the indexes from start to end into requests. etcd refuses a request that
// writes a key twice.
func (e *execution) splitOperations(start, end int) (requests [][]int) {
	var current []int
	sizeBytes := 0
	for index := start; index < end; index++ {
		if e.needsSlowPath[index] {
			continue
		}
		operation := &e.operations[index]
		operationBytes := 4*(len(e.keys)+len(operation.Key)) + operationOverheadBytes
		if operation.Kind == kv.CompareAndSwap {
			operationBytes += len(operation.Value)
		}
		isRepeated := operation.IsWrite() && slices.ContainsFunc(current, func(other int) bool {
			return e.operations[other].Shard == operation.Shard && e.operations[other].Key == operation.Key
		})
		if len(current) == maxRequestOperations || sizeBytes+operationBytes > maxRequestBytes || isRepeated {
			requests, current, sizeBytes = append(requests, current), nil, 0
		}
		current, sizeBytes = append(current, index), sizeBytes+operationBytes
	}
	if len(current) > 0 {
		requests = append(requests, current)
	}
	return requests
}

func (e *execution) sendRequests(ctx context.Context, requests [][]int) error {
	if len(requests) == 1 {
		return e.sendOperations(ctx, requests[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, indexes := range requests {
		group.Go(func() error { return e.sendOperations(ctx, indexes) })
	}
	return group.Wait()
}

func (e *execution) sendOperations(ctx context.Context, indexes []int) error {
	encoded := make([]*etcdserverpb.RequestOp, len(indexes))
	for offset, index := range indexes {
		encoded[offset] = e.encodeOperation(e.operations[index])
	}
	response, err := e.sendRequest(ctx, encoded...)
	if err != nil {
		return err
	}
	for offset, index := range indexes {
		conditional := response.Responses[offset].GetResponseTxn()
		switch {
		case conditional == nil:
			if e.results[index], err = e.decodeHead(ctx, getFirstKey(response.Responses[offset].GetResponseRange()), response.Header.Revision); err != nil {
				return err
			}
		case !conditional.Succeeded:
			e.results[index].Mismatch = true
			e.needsSlowPath[index] = len(conditional.Responses) > 0 && isReserved(getFirstKey(conditional.Responses[0].GetResponseRange()).GetValue())
		case e.operations[index].Kind == kv.CompareAndSwap:
			e.results[index].Version = kv.Version(response.Header.Revision)
		}
	}
	return nil
}

// encodeOperation makes a write that expects an absent key return what it found, which may be a reservation.
// Any other write also deletes the fragments of its key, which no head can name afterwards. See collectFragments.
func (c *cluster) encodeOperation(operation adapter.Operation) *etcdserverpb.RequestOp {
	head := c.keys.getHeadKey(operation.Shard, operation.Key)
	switch {
	case !operation.IsWrite():
		return newRange(&etcdserverpb.RangeRequest{Key: head})
	case operation.ExpectedVersion == 0:
		return newConditional(head, 0, newInlineWrite(head, operation), newRange(&etcdserverpb.RangeRequest{Key: head}))
	}
	write, fragmentPrefix := newConditional(head, int64(operation.ExpectedVersion), newInlineWrite(head, operation)), c.keys.getHeadFragmentPrefix(head)
	conditional := write.GetRequestTxn()
	conditional.Success = append(conditional.Success, newDelete(fragmentPrefix, getPrefixEnd(fragmentPrefix)))
	return write
}

func newInlineWrite(head []byte, operation adapter.Operation) *etcdserverpb.RequestOp {
	if operation.Kind == kv.CompareAndDelete {
		return newDelete(head, nil)
	}
	return newPut(head, encodeInline(operation.Value))
}

// getFirstKey returns nil if the range is empty.
func getFirstKey(response *etcdserverpb.RangeResponse) *mvccpb.KeyValue {
	if len(response.GetKvs()) == 0 {
		return nil
	}
	return response.Kvs[0]
}

// decodeHead returns the state that head, which may be nil, had at revision.
func (c *cluster) decodeHead(ctx context.Context, head *mvccpb.KeyValue, revision int64) (result kv.Result, err error) {
	if head == nil || isReserved(head.Value) {
		return result, nil
	}
	result.Version = kv.Version(head.ModRevision)
	if len(head.Value) > 0 && head.Value[0] == formatInline {
		result.Value = head.Value[1:]
		return result, nil
	}
	group, sizeBytes, isFragmented := decodeFragmented(head.Value)
	if !isFragmented {
		return result, fmt.Errorf("%s: the value of key %q has an unknown format", c.name, head.Key)
	}
	result.Value, err = c.readFragments(ctx, head.Key, group, sizeBytes, revision)
	return result, err
}

// Scan implements adapter.Server.
func (c *cluster) Scan(ctx context.Context, shard int, request kv.ScanRequest) (page kv.ScanResult, err error) {
	start, end := c.keys.getHeadKey(shard, request.Start), c.keys.getHeadKey(shard, request.End)
	if request.End == "" {
		end = getPrefixEnd(end)
	}
	for { // Repeats only if a page holds nothing but reservations.
		response, revision, err := c.readRange(ctx, &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, Limit: int64(min(request.Limit, maxPageEntries))})
		if err != nil {
			return page, err
		}
		pageBytes := 0
		for _, head := range response.Kvs {
			if page.HasMore = pageBytes >= maxPageBytes; page.HasMore {
				return page, nil
			}
			result, err := c.decodeHead(ctx, head, revision)
			if err != nil {
				return page, err
			}
			if result.Version != 0 {
				page.Entries = append(page.Entries, kv.Entry{Key: c.keys.getStoreKey(head.Key), Value: result.Value, Version: result.Version})
			}
			start, pageBytes = append(head.Key, 0), pageBytes+len(result.Value) //nolint:gocritic // start follows the key.
		}
		if page.HasMore = response.More; len(page.Entries) > 0 || !page.HasMore {
			return page, nil
		}
	}
}
