package history

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// runParallel calls runTask for each index below taskCount, on workerCount goroutines at most.
func runParallel(ctx context.Context, workerCount, taskCount int, runTask func(worker, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for worker := range min(workerCount, taskCount) {
		group.Go(func() error {
			for groupContext.Err() == nil {
				index := int(nextIndex.Add(1) - 1)
				if index >= taskCount {
					return nil
				}
				if err := runTask(worker, index); err != nil {
					return err
				}
			}
			return groupContext.Err()
		})
	}
	return group.Wait()
}

// partitioned is a shuffle: workers add records by hash, then each partition is sorted and
// processed by itself. The stages of the checker share data only through these and the event rows.
type partitioned[T any] struct {
	pending [][][]T // By worker, then by partition.
	sorted  [][]T
	compare func(T, T) int
}

func newPartitioned[T any](workerCount, partitionCount int, compare func(T, T) int) *partitioned[T] {
	p := &partitioned[T]{pending: make([][][]T, workerCount), sorted: make([][]T, partitionCount), compare: compare}
	for worker := range p.pending {
		p.pending[worker] = make([][]T, partitionCount)
	}
	return p
}

// getPartition uses the high half of hash, which leaves the low half to order a partition.
func (p *partitioned[T]) getPartition(hash uint64) int {
	return int(hash >> 32 * uint64(len(p.sorted)) >> 32)
}

func (p *partitioned[T]) addRecord(worker int, hash uint64, record T) {
	records := &p.pending[worker][p.getPartition(hash)]
	*records = append(*records, record)
}

// processPartitions sorts each partition and passes it to process, in parallel.
func (p *partitioned[T]) processPartitions(ctx context.Context, process func(worker int, records []T)) error {
	// The largest partition, which holds a hot key, takes the longest and so starts first.
	order, sizes := make([]int, len(p.sorted)), make([]int, len(p.sorted))
	for partition := range order {
		order[partition] = partition
		for _, partitions := range p.pending {
			sizes[partition] += len(partitions[partition])
		}
	}
	slices.SortFunc(order, func(a, b int) int { return sizes[b] - sizes[a] })
	return runParallel(ctx, len(p.pending), len(order), func(worker, rank int) error {
		partition := order[rank]
		parts := make([][]T, len(p.pending))
		for index, partitions := range p.pending {
			parts[index], partitions[partition] = partitions[partition], nil
		}
		p.sorted[partition] = slices.Concat(parts...)
		slices.SortFunc(p.sorted[partition], p.compare)
		process(worker, p.sorted[partition])
		return nil
	})
}

// findRecords returns the sorted records of the partition of hash, from the first that is not below target.
func (p *partitioned[T]) findRecords(hash uint64, target T) []T {
	records := p.sorted[p.getPartition(hash)]
	index, _ := slices.BinarySearchFunc(records, target, p.compare)
	return records[index:]
}

// countPrefix returns the number of leading records for which isMember is true.
func countPrefix[T any](records []T, isMember func(*T) bool) (count int) {
	for count < len(records) && isMember(&records[count]) {
		count++
	}
	return count
}

// visitGroups calls visit for each maximal run of records that isSameGroup relates to its first.
func visitGroups[T any](records []T, isSameGroup func(first, other *T) bool, visit func([]T)) {
	for len(records) > 0 {
		count := countPrefix(records, func(other *T) bool { return isSameGroup(&records[0], other) })
		visit(records[:count])
		records = records[count:]
	}
}
