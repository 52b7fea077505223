package writer

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// plan is a validated copy of a commit's conditions and writes, grouped by shard. Every attempt
// sends the same KeyPrepare messages.
type plan struct {
	// shards and parts have one element for each shard that gets a Prepare.
	shards        []int
	parts         []planPart
	writtenShards []uint32
	// homeKeys are the written keys in request order, or the first condition's key if there is none.
	homeKeys []string
	// elements has the conditions and writes in the order of the parts.
	elements      []planElement
	digest        []byte
	hasConditions bool
}

type planPart struct {
	keys      []*message.KeyPrepare
	byteCount int
}

func (p planPart) hasConditions() bool {
	return slices.ContainsFunc(p.keys, func(key *message.KeyPrepare) bool { return len(key.Conditions) > 0 })
}

// planElement refers to a condition or a write by its index in the request. After buildParts, the
// condition of a counter bound has the index of its write.
type planElement struct {
	key     string
	shard   int
	index   int
	isWrite bool
}

// maxSharedRequestBytes keeps every message that shares values below bulk.MinBytes, with all overhead of its encoding. The
// transport encodes a larger one after Send has returned, and possibly after the commit has ended.
const maxSharedRequestBytes = 8 << 10

// planBuilder allocates all messages of one type at once.
type planBuilder struct {
	// encodedBytes is the size of the elements so far in the encoding of the digest.
	encodedBytes      int
	sharesValues      bool
	operations        []record.Operation
	operationPointers []*record.Operation
	conditions        []record.Condition
	conditionPointers []*record.Condition
}

func newPlan(shardCount int, request *CommitRequest, needsDigest bool) (plan, error) {
	byteCount, err := validateConditions(request.Conditions)
	if err != nil {
		return plan{}, err
	}
	operationCount := 0
	for index := range request.Writes {
		write := &request.Writes[index]
		writeBytes, err := ValidateWrite(write)
		if err != nil {
			return plan{}, fmt.Errorf("writes[%d]: %w", index, err)
		}
		byteCount += writeBytes
		operationCount += 1 + len(write.Fields) + len(write.Counters)
	}
	request.Conditions = appendBoundConditions(request.Conditions, request.Writes)
	p := plan{hasConditions: len(request.Conditions) > 0}
	keyCount := p.sortElements(shardCount, request)
	if err := checkRequestLimits(keyCount, byteCount); err != nil {
		return plan{}, err
	}
	builder := planBuilder{
		sharesValues:      request.SharesValues && byteCount <= maxSharedRequestBytes,
		operations:        make([]record.Operation, operationCount),
		operationPointers: make([]*record.Operation, operationCount),
		conditions:        make([]record.Condition, len(request.Conditions)),
		conditionPointers: make([]*record.Condition, len(request.Conditions)),
	}
	p.buildParts(&builder, request, keyCount)
	if needsDigest {
		p.digest = p.computeDigest(request.AfterIDs, 1)
	}
	return p, nil
}

// sortElements sets elements and homeKeys, and returns the number of distinct keys. The sort is
// stable, so a key's conditions precede its writes, and both keep the request order.
func (p *plan) sortElements(shardCount int, request *CommitRequest) (keyCount int) {
	p.elements = make([]planElement, 0, len(request.Conditions)+len(request.Writes))
	p.homeKeys = make([]string, 0, len(request.Writes))
	for index := range request.Conditions {
		key := request.Conditions[index].Key
		p.elements = append(p.elements, planElement{key, record.GetKeyShard(key, shardCount), index, false})
	}
	for index := range request.Writes {
		key := request.Writes[index].Key
		p.elements = append(p.elements, planElement{key, record.GetKeyShard(key, shardCount), index, true})
		p.homeKeys = append(p.homeKeys, key)
	}
	if len(request.Writes) == 0 && len(request.Conditions) > 0 {
		p.homeKeys = append(p.homeKeys, request.Conditions[0].Key)
	}
	slices.SortStableFunc(p.elements, func(a, b planElement) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), strings.Compare(a.key, b.key))
	})
	for index, element := range p.elements {
		if index == 0 || element.key != p.elements[index-1].key {
			keyCount++
		}
	}
	return keyCount
}

func (p *plan) buildParts(builder *planBuilder, request *CommitRequest, keyCount int) {
	keys, keyPointers := make([]message.KeyPrepare, keyCount), make([]*message.KeyPrepare, keyCount)
	p.shards, p.parts, p.writtenShards = make([]int, 0, keyCount), make([]planPart, 0, keyCount), make([]uint32, 0, keyCount)
	var part *planPart
	var key *message.KeyPrepare
	for index, element := range p.elements {
		if index == 0 || element.shard != p.elements[index-1].shard {
			p.shards, p.parts = append(p.shards, element.shard), append(p.parts, planPart{keys: keyPointers[:0]})
			part = &p.parts[len(p.parts)-1]
		}
		if index == 0 || element.key != key.Key {
			key, keys, keyPointers = &keys[0], keys[1:], keyPointers[1:]
			key.Key, key.Conditions, key.Operations = element.key, builder.conditionPointers[:0], builder.operationPointers[:0]
			part.keys = append(part.keys, key)
		}
		startOffset := builder.encodedBytes
		if element.isWrite {
			builder.addWrite(key, &request.Writes[element.index])
			if shard := uint32(element.shard); len(p.writtenShards) == 0 || p.writtenShards[len(p.writtenShards)-1] != shard {
				p.writtenShards = append(p.writtenShards, shard)
			}
		} else {
			condition := &request.Conditions[element.index]
			if builder.addCondition(key, condition); condition.Kind == record.Condition_COUNTER_IN_RANGE {
				p.elements[index].index = condition.derived.writeIndex
			}
		}
		part.byteCount += builder.encodedBytes - startOffset
	}
	// Spare capacity is the next key's memory; an in-process receiver must not append into it.
	for index := range p.parts {
		p.parts[index].keys = slices.Clip(p.parts[index].keys)
		for _, key := range p.parts[index].keys {
			key.Conditions, key.Operations = slices.Clip(key.Conditions), slices.Clip(key.Operations)
		}
	}
}

func (b *planBuilder) addWrite(key *message.KeyPrepare, write *Write) {
	write.visitOperations(func(kind record.Operation_Kind, name string, value []byte, delta int64) {
		operation := &b.operations[0]
		b.operations, b.operationPointers = b.operations[1:], b.operationPointers[1:]
		if !b.sharesValues {
			value = bytes.Clone(value)
		}
		operation.Kind, operation.Name, operation.Value, operation.Delta = kind, name, slices.Clip(value), delta
		b.encodedBytes += getElementBytes(key.Key, name, value)
		key.Operations = append(key.Operations, operation)
	})
}

func (b *planBuilder) addCondition(key *message.KeyPrepare, source *Condition) {
	condition := &b.conditions[0]
	b.conditions, b.conditionPointers = b.conditions[1:], b.conditionPointers[1:]
	source.encodeTo(condition)
	condition.Value = bytes.Clone(source.Value)
	if b.encodedBytes += getElementBytes(key.Key, source.Name, source.Value); source.Kind == record.Condition_COUNTER_IN_RANGE {
		b.encodedBytes += record.CounterBytes
	}
	key.Conditions = append(key.Conditions, condition)
}

// newConditionError describes the condition that a valid reply to the Prepare of a part names.
func (p *plan) newConditionError(partIndex int, failed *message.FailedCondition) *ConditionError {
	key := p.parts[partIndex].keys[failed.KeyIndex]
	firstIndex := slices.IndexFunc(p.elements, func(element planElement) bool { return element.key == key.Key })
	return &ConditionError{
		Index: p.elements[firstIndex+int(failed.ConditionIndex)].index,
		Key:   key.Key,
		Name:  key.Conditions[failed.ConditionIndex].Name,

		IsCounterBound: key.Conditions[failed.ConditionIndex].Kind == record.Condition_COUNTER_IN_RANGE,
	}
}
