package writer

import "slices"

// admittedOperation is an operation that starts new work on the shards, and that a host may therefore
// delay or refuse.
type admittedOperation interface {
	appendShards(shards []int, shardCount int) []int
	refuseOperation(cause error)
}

// AppendShards appends the shards on which operation, which has not started, would start new work. A shard
// may occur more than once. There are none if other transactions wait for the operation to end.
func AppendShards(shards []int, operation Operation, shardCount int) []int {
	if admitted, isAdmitted := operation.(admittedOperation); isAdmitted {
		return admitted.appendShards(shards, shardCount)
	}
	return shards
}

func (t *Transaction) hasReservations() bool { return t != nil && len(t.reservedShards) > 0 }

func (r *Read) appendShards(shards []int, _ int) []int {
	if r.transaction.hasReservations() {
		return shards
	}
	return r.appendLookupShards(shards)
}

func (r *Read) appendLookupShards(shards []int) []int {
	for index := range r.snapshot.lookups {
		if s := &r.snapshot.lookups[index]; s.state == nil {
			shards = append(shards, s.shard)
		}
	}
	return shards
}

func (r *Read) refuseOperation(cause error) { r.finishOperation(cause) }

func (c *Commit) appendShards(shards []int, shardCount int) []int {
	if c.transaction.hasReservations() || c.failure != nil || c.isGenerated && c.transaction != nil && len(c.plan.writtenShards) == 0 {
		return shards
	}
	if !c.isGenerated {
		shards = append(shards, c.id.GetShard(shardCount))
	}
	return append(shards, c.plan.shards...)
}

func (c *Commit) refuseOperation(cause error) { c.finishRefused(cause) }

// GetWriteBytes returns the size of the Prepares of operation.
func GetWriteBytes(operation Operation) (byteCount int) {
	if commit, isCommit := operation.(*Commit); isCommit {
		for index := range commit.plan.parts {
			byteCount += commit.plan.parts[index].byteCount
		}
	}
	return byteCount
}

// ListPreparedShards returns the shards to which operation sends a Prepare.
func ListPreparedShards(operation Operation) []int {
	if commit, isCommit := operation.(*Commit); isCommit {
		return slices.Clone(commit.plan.shards)
	}
	return nil
}
