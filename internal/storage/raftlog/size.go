package raftlog

// GetEntryBytes returns the size of the data of an entry, without I/O. Its errors are those of ReadEntries.
func (l *Log) GetEntryBytes(groupID, index uint64) (int, error) {
	locations, err := l.locateEntries(groupID, index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return int(locations[0].length), nil
}
