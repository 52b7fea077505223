package kvtest

import (
	"math"
	"slices"
	"strconv"

	"jubilee.example/jubilee/kv"
)

// getPrefixEnd returns the smallest key above all keys of the shardClient. The prefix ends with '/'.
func (s *shardClient) getPrefixEnd() string {
	return s.prefix[:len(s.prefix)-1] + "0"
}

// scanAll reads all pages of a range. It returns nil for an empty range.
func (s *shardClient) scanAll(start, end string, limit int) []kv.Entry {
	var entries []kv.Entry
	for {
		page, err := s.caller.scanPage(s.config.Store, s.shard, kv.ScanRequest{Start: start, End: end, Limit: limit})
		s.NoError(err, "Scan")
		entries = append(entries, page.Entries...)
		if !page.HasMore {
			return entries
		}
		start = entries[len(entries)-1].Key + "\x00"
	}
}

func checkScanRange(s *shardClient) {
	expected := make([]kv.Entry, len(binarySuffixes))
	for index, suffix := range slices.Backward(binarySuffixes) {
		key := s.prefix + suffix
		expected[index] = kv.Entry{Key: key, Value: []byte(key), Version: s.mustSwap(key, 0, key)}
	}
	s.Equal(expected, s.scanAll(s.prefix, s.getPrefixEnd(), 100), "entries in byte order")
	s.Equal(expected[2:9], s.scanAll(expected[2].Key, expected[9].Key, 100), "Start is inclusive and End is exclusive")
	s.Empty(s.scanAll(expected[2].Key, expected[2].Key, 100), "Start equals End")
	s.Empty(s.scanAll(expected[9].Key, expected[2].Key, 100), "Start is above End")

	s.mustDelete(expected[3].Key, expected[3].Version)
	expected = slices.Delete(expected, 3, 4)
	s.Equal(expected, s.scanAll(s.prefix, s.getPrefixEnd(), 100), "entries after a deletion")

	const lowKey, highKey = "\x00\x00low", "\xff\xff\xffhigh"
	lowest := kv.Entry{Key: lowKey, Value: []byte("low"), Version: s.mustSwap(lowKey, 0, "low")}
	highest := kv.Entry{Key: highKey, Value: []byte("high"), Version: s.mustSwap(highKey, 0, "high")}
	s.Contains(s.scanAll("", "\x01", 100), lowest, "an empty Start has no lower bound")
	s.Equal([]kv.Entry{highest}, s.scanAll("\xff\xff", "", 100), "an empty End has no upper bound")
}

func checkScanPages(s *shardClient) {
	expected := s.createKeys(30)
	for _, limit := range []int{1, 7, 29, 30, 31, math.MaxInt} {
		s.Equal(expected, s.scanAll(s.prefix, s.getPrefixEnd(), limit), "entries with Limit %d", limit)
	}
}

// checkScanDuringWrites scans while other keys of the range are created, and while the
// keys that it expects are overwritten.
func checkScanDuringWrites(s *shardClient) {
	entries := s.createKeys(20)
	for round := range 10 {
		var operations []kv.Operation
		for _, entry := range entries {
			operations = append(operations, newSwap(entry.Key, entry.Version, strconv.Itoa(round)))
		}
		for _, entry := range entries {
			operations = append(operations, newSwap(entry.Key+"/"+strconv.Itoa(round), 0, "other"))
		}
		completion := make(chan []kv.Result, 1)
		go func() {
			results, _ := s.caller.submitBatch(s.config.Store, s.shard, kv.Batch{Operations: operations})
			completion <- results
		}()
		scannedVersions := make(map[string]kv.Version)
		for _, entry := range s.scanAll(s.prefix, s.getPrefixEnd(), 16) {
			scannedVersions[entry.Key] = entry.Version
		}
		results := <-completion
		s.NotEmpty(results, "results of the concurrent batch")
		for index, entry := range entries {
			s.Contains([]kv.Version{entry.Version, results[index].Version}, scannedVersions[entry.Key], "scanned version of key %q", entry.Key)
			entries[index].Version = results[index].Version
		}
	}
}
