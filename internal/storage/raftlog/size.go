package raftlog

// GetGroupBytes returns the size of the entries of a group as ReadEntries counts it, without I/O.
func (l *Log) GetGroupBytes(groupID uint64) (totalBytes int64) {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	for _, location := range l.getGroupOrEmpty(groupID).locations {
		totalBytes += int64(location.length) + entryOverheadBytes
	}
	return totalBytes
}

// GetEntryBytes returns the size of the data of an entry, without I/O. Its errors are those of ReadEntries.
func (l *Log) GetEntryBytes(groupID, index uint64) (int, error) {
	locations, err := l.locateEntries(groupID, index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return int(locations[0].length), nil
}
