package kvtest

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func TestCheckHistory(t *testing.T) {
	create := event{kind: kv.CompareAndSwap, valueID: "a", version: 1}
	replace := event{kind: kv.CompareAndSwap, expectedVersion: 1, valueID: "b", version: 2}
	unknownReplace := event{kind: kv.CompareAndSwap, expectedVersion: 1, valueID: "b", isUnknown: true}
	mismatch := event{kind: kv.CompareAndSwap, expectedVersion: 1, valueID: "b", isMismatch: true}
	unknownDelete := event{kind: kv.CompareAndDelete, expectedVersion: 1, isUnknown: true}
	readFirst := event{kind: kv.Get, valueID: "a", version: 1}
	readSecond := event{kind: kv.Get, valueID: "b", version: 2}
	readAbsent := event{kind: kv.Get}
	relaxedFirst := event{kind: kv.GetRelaxed, valueID: "a", version: 1}
	relaxedElsewhere := event{kind: kv.GetRelaxed, valueID: "a", version: 1, store: 1}
	relaxedAfterDelivery := event{kind: kv.GetRelaxed, valueID: "a", version: 1, store: 1, deliveredCallTime: 4}
	relaxedSecond := event{kind: kv.GetRelaxed, valueID: "b", version: 2}
	tests := map[string]struct {
		history       []event
		expectedError string
	}{
		"unknown swap never applies":      {[]event{create, unknownReplace, readFirst}, ""},
		"unknown swap applies late":       {[]event{create, unknownReplace, readFirst, readSecond}, ""},
		"unknown deletion applies late":   {[]event{create, unknownDelete, readFirst, readAbsent}, ""},
		"unknown deletion never applies":  {[]event{create, unknownDelete, replace, readSecond}, ""},
		"relaxed read on another store":   {[]event{create, replace, relaxedElsewhere, readSecond}, ""},
		"acknowledged write is lost":      {[]event{create, replace, readFirst}, "not linearizable"},
		"key disappears":                  {[]event{create, readAbsent}, "not linearizable"},
		"unknown swap is undone":          {[]event{create, unknownReplace, readSecond, readFirst}, "not linearizable"},
		"unknown deletion is undone":      {[]event{create, unknownDelete, readAbsent, readFirst}, "not linearizable"},
		"read precedes its write":         {[]event{create, readSecond, unknownReplace, readSecond}, "not linearizable"},
		"mismatch on the current version": {[]event{create, mismatch, readFirst}, "not linearizable"},
		"mismatched swap applies":         {[]event{create, mismatch, readSecond}, "not linearizable"},
		"relaxed read is not durable":     {[]event{create, unknownReplace, relaxedSecond, readFirst}, "not linearizable"},
		"relaxed read of nothing written": {[]event{create, relaxedSecond, readFirst}, "no write had produced"},
		"relaxed read misses own store":   {[]event{create, replace, relaxedFirst, readSecond}, "older than a delivered result"},
		"relaxed read misses a delivery":  {[]event{create, replace, relaxedAfterDelivery, readSecond}, "older than a delivered result"},
		"version repeats":                 {[]event{create, {kind: kv.CompareAndDelete, expectedVersion: 1}, create, readFirst}, "assigned twice"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			for index := range test.history {
				test.history[index].callTime, test.history[index].returnTime = int64(2*index), int64(2*index+1)
			}
			if err := checkHistory(test.history, false, time.Minute); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

// The search must try every subset of 64 concurrent mismatches before it can refuse the last read.
func TestCheckerTimeoutIsAnError(t *testing.T) {
	var history []event
	for index := range 64 {
		history = append(history, event{kind: kv.CompareAndSwap, expectedVersion: 1, valueID: strconv.Itoa(index), isMismatch: true, returnTime: 1})
	}
	history = append(history, event{kind: kv.Get, valueID: "never written", version: 1, callTime: 2, returnTime: 3})
	require.ErrorContains(t, checkHistory(history, false, 10*time.Millisecond), "undecided")
}
