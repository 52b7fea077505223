package kv

import (
	"fmt"
	"slices"
)

// Validate returns an error that matches ErrInvalidRequest if the batch is malformed or exceeds a limit.
func (b Batch) Validate() error {
	count := len(b.Operations)
	if count > MaxBatchOperations {
		return fmt.Errorf("%w: operation count %d exceeds MaxBatchOperations %d", ErrInvalidRequest, count, MaxBatchOperations)
	}
	if b.HasFinalGet && (count == 0 || b.Operations[count-1].Kind != Get) {
		return fmt.Errorf("%w: HasFinalGet is set, but the batch does not end with a Get", ErrInvalidRequest)
	}
	totalBytes := 0
	for index, operation := range b.Operations {
		switch {
		case operation.Kind < Get || operation.Kind > CompareAndDelete:
			return fmt.Errorf("%w: operation %d: unknown kind %d", ErrInvalidRequest, index, operation.Kind)
		case operation.Key == "" || len(operation.Key) > MaxKeyBytes:
			return fmt.Errorf("%w: operation %d: key size %d bytes is outside 1 to MaxKeyBytes %d", ErrInvalidRequest, index, len(operation.Key), MaxKeyBytes)
		case slices.Contains(operation.GetSourceKeys(), ""):
			return fmt.Errorf("%w: operation %d: a source key is empty", ErrInvalidRequest, index)
		case len(operation.Value) > MaxValueBytes:
			return fmt.Errorf("%w: operation %d: value size %d bytes exceeds MaxValueBytes %d", ErrInvalidRequest, index, len(operation.Value), MaxValueBytes)
		}
		totalBytes += len(operation.Key) + len(operation.Value)
	}
	if totalBytes > MaxBatchBytes {
		return fmt.Errorf("%w: batch size %d bytes exceeds MaxBatchBytes %d", ErrInvalidRequest, totalBytes, MaxBatchBytes)
	}
	return nil
}

// Validate returns an error that matches ErrInvalidRequest if the request is malformed.
func (r ScanRequest) Validate() error {
	if r.Limit <= 0 {
		return fmt.Errorf("%w: scan Limit %d is not positive", ErrInvalidRequest, r.Limit)
	}
	return nil
}
