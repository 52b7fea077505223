package writer

import "jubilee.example/jubilee/internal/record"

// Write is a record.Operation on Key. A PUT may have Fields and Counters.
type Write struct {
	Key      string
	Kind     record.Operation_Kind
	Name     string
	Value    []byte
	Delta    int64
	Fields   map[string][]byte
	Counters map[string]int64
}

// Condition is a record.Condition on Key.
type Condition struct {
	Key     string
	Kind    record.Condition_Kind
	Name    string
	Value   []byte
	Counter int64
	Version uint64
}
