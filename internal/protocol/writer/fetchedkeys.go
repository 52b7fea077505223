package writer

// ListSnapshotKeys returns the keys of which the current run has a state, also those that no read has returned (R5, R8).
func (t *Transaction) ListSnapshotKeys() (keys []string) {
	for index := range t.snapshot.lookups {
		if fetched := &t.snapshot.lookups[index]; fetched.state != nil {
			keys = append(keys, fetched.selection.Key)
		}
	}
	return keys
}
