package main

import (
	"bytes"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	callTimeout   = 5 * time.Second
	smallKeyCount = 50_000
	keysPerCall   = 4
)

var (
	smallValue = bytes.Repeat([]byte("s"), 300)
	smallKeys  = listKeys("apiload/small/", 0, smallKeyCount+keysPerCall)
)

// call writes value to all keys, or expects it in each key that exists.
type call struct {
	keys   []string
	value  []byte
	isRead bool
}

// newSmallCall reads or writes keysPerCall random keys, with equal probability.
func newSmallCall() call {
	return call{keys: smallKeys[rand.IntN(smallKeyCount):][:keysPerCall], value: smallValue, isRead: rand.IntN(2) == 0}
}

func listKeys(prefix string, first, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, first+index))
	}
	return keys
}

// newRequest returns a *jubileev1.ReadRequest or a *jubileev1.CommitRequest.
func (c call) newRequest() proto.Message {
	if c.isRead {
		request := &jubileev1.ReadRequest{}
		for _, key := range c.keys {
			request.Keys = append(request.Keys, &jubileev1.KeySelector{Key: key})
		}
		return request
	}
	request := &jubileev1.CommitRequest{TransactionId: record.NewID(time.Now().UnixMilli(), rand.Uint64(), rand.Uint64()).String()}
	for _, key := range c.keys {
		request.Writes = append(request.Writes, &jubileev1.Write{Key: key, Kind: &jubileev1.Write_Put{Put: &jubileev1.Put{Value: c.value}}})
	}
	return request
}

// checkItems ends the process unless items are the correct result of the read c.
func (c call) checkItems(items []*jubileev1.Item) {
	if len(items) != len(c.keys) {
		log.Panicf("the read of %d keys returned %d items", len(c.keys), len(items))
	}
	for index, item := range items {
		if item.Key != c.keys[index] || len(item.Value) > 0 && !bytes.Equal(item.Value, c.value) {
			log.Panicf("the read of key %q returned key %q with %d bytes", c.keys[index], item.Key, len(item.Value))
		}
	}
}
