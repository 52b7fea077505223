package agent

import (
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// requestValidator checks the form and the routing of requests. Its results do not depend on the state of the shard.
type requestValidator struct {
	config *Config
}

// validateRequest refuses what no correct writer sends, before it can reach a stored record.
func (v *requestValidator) validateRequest(m *message.Message) error {
	switch body := m.Body.(type) {
	case *message.Message_Read:
		return v.validateRead(body.Read)
	case *message.Message_Prepare:
		return v.validatePrepare(body.Prepare)
	case *message.Message_Begin:
		return v.validateBegin(body.Begin, body.Begin.GetAttempt())
	case *message.Message_Snapshot:
		return errors.Join(validateSnapshot(body.Snapshot), v.validateSnapshotIDs(body.Snapshot), validateFeedFields(body.Snapshot),
			v.validateRestoredItems(body.Snapshot.GetItems()))
	case *message.Message_Feed:
		return errors.Join(validateTimestamp(max(body.Feed.GetAfterTs(), body.Feed.GetClockTs())),
			validateDelegation(body.Feed.GetBarrier().GetDelegation(), v.config.ShardCount))
	case *message.Message_KeyScan:
		return validateKeyScan(body.KeyScan)
	case *message.Message_Commit:
		return errors.Join(v.validateStatusKey(body.Commit.GetAttempt()), validateTimestamp(body.Commit.GetMinCommitTs()))
	default:
		for _, query := range m.GetStatus().GetQueries() {
			if err := v.validateStatusKey(query.GetAttempt()); err != nil {
				return err
			}
		}
		return validateTimestamp(m.GetStatus().GetReadTs())
	}
}

func (v *requestValidator) validateRead(read *message.ReadRequest) error {
	if read.GetSyncMember() != nil {
		if read.Reserver != nil || read.SnapshotTs != 0 {
			return errors.New("read of a synchronized round has a reserver or a snapshot timestamp")
		}
		if err := v.validateSyncMember(read.SyncMember); err != nil {
			return err
		}
	} else if len(read.GetKeys()) == 0 {
		return errors.New("read has no keys")
	}
	for _, key := range read.Keys {
		if err := v.validateKey(key.GetKey()); err != nil {
			return err
		}
	}
	if read.Reserver != nil {
		if err := validateAttempt(read.Reserver.Attempt); err != nil {
			return err
		}
	}
	return validateTimestamp(read.SnapshotTs)
}

func (v *requestValidator) validatePrepare(prepare *message.PrepareRequest) error {
	if count := len(prepare.GetKeys()); count == 0 || count > record.MaxRequestKeys {
		return fmt.Errorf("key count %d is outside 1 to MaxRequestKeys %d", count, record.MaxRequestKeys)
	}
	isSeen := make(map[string]bool, len(prepare.Keys))
	for _, key := range prepare.Keys {
		if err := v.validateKey(key.GetKey()); err != nil {
			return err
		}
		if isSeen[key.Key] {
			return fmt.Errorf("key %q occurs twice in one Prepare", key.Key)
		}
		isSeen[key.Key] = true
		if err := validateKeyPrepare(key); err != nil {
			return fmt.Errorf("prepare key %q: %w", key.Key, err)
		}
	}
	if prepare.Begin != nil {
		//mutation:C12.validation false
		if err := v.validateBegin(prepare.Begin, prepare.Attempt); err != nil {
			return err
		}
	}
	return errors.Join(validateAttempt(prepare.Attempt), validateTimestamp(prepare.Delegation.GetMinCommitTs()))
}

func validateKeyPrepare(key *message.KeyPrepare) error {
	for _, condition := range key.Conditions {
		if kind := condition.GetKind(); kind < record.Condition_VERSION_EQUALS || kind > record.Condition_COUNTER_IN_RANGE {
			return fmt.Errorf("condition kind %d is unknown", kind)
		}
	}
	for _, operation := range key.Operations {
		switch kind := operation.GetKind(); {
		case kind < record.Operation_PUT || kind > record.Operation_ADD_COUNTER:
			return fmt.Errorf("operation kind %d is unknown", kind)
		case len(operation.Name) > record.MaxNameBytes:
			return fmt.Errorf("name size %d bytes exceeds MaxNameBytes %d", len(operation.Name), record.MaxNameBytes)
		case len(operation.Value) > record.MaxValueBytes:
			return fmt.Errorf("value size %d bytes exceeds MaxValueBytes %d", len(operation.Value), record.MaxValueBytes)
		}
	}
	if sizeBytes := key.SizeVT(); sizeBytes > maxVersionBytes {
		return fmt.Errorf("encoded size %d bytes exceeds the limit %d", sizeBytes, maxVersionBytes)
	}
	return nil
}

func (v *requestValidator) validateBegin(begin *message.BeginRequest, attempt *record.AttemptRef) error {
	if len(begin.GetDigest()) > record.MaxDigestBytes {
		return fmt.Errorf("digest size %d bytes exceeds MaxDigestBytes %d", len(begin.Digest), record.MaxDigestBytes)
	}
	if len(begin.GetWrittenShards()) > record.MaxRequestKeys {
		return fmt.Errorf("written shard count %d exceeds MaxRequestKeys %d", len(begin.WrittenShards), record.MaxRequestKeys)
	}
	for _, shard := range begin.GetWrittenShards() {
		if int(shard) >= v.config.ShardCount {
			return fmt.Errorf("written shard %d is not below the shard count %d", shard, v.config.ShardCount)
		}
	}
	if attempt.GetNumber() == record.FinalAttemptNumber {
		return errors.New("the final attempt cannot begin")
	}
	return v.validateStatusKey(attempt)
}

func (v *requestValidator) validateKey(key string) error {
	if key == "" || len(key) > record.MaxNameBytes {
		return fmt.Errorf("key size %d bytes is outside 1 to MaxNameBytes %d", len(key), record.MaxNameBytes)
	}
	if shard := record.GetKeyShard(key, v.config.ShardCount); shard != v.config.Shard {
		return fmt.Errorf("key %q is on shard %d of %d, not on shard %d", key, shard, v.config.ShardCount, v.config.Shard)
	}
	return nil
}

func (v *requestValidator) validateStatusKey(attempt *record.AttemptRef) error {
	id := attempt.Decode().ID
	if shard := id.GetShard(v.config.ShardCount); shard != v.config.Shard {
		return fmt.Errorf("transaction ID %s is on shard %d of %d, not on shard %d", id, shard, v.config.ShardCount, v.config.Shard)
	}
	return validateAttempt(attempt)
}

func validateAttempt(encoded *record.AttemptRef) error {
	attempt := encoded.Decode()
	if !attempt.ID.IsValid() || attempt.Number == 0 {
		return fmt.Errorf("attempt %s needs a UUIDv7 and a positive number", attempt)
	}
	return nil
}

func validateTimestamp(timestamp hlc.Timestamp) error {
	if timestamp > hlc.MaxValid {
		return fmt.Errorf("timestamp %d exceeds the limit %d", timestamp, hlc.MaxValid)
	}
	return nil
}
