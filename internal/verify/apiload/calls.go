package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"time"
)

const (
	callTimeout   = 5 * time.Second
	smallKeyCount = 50_000
	keysPerCall   = 4
)

var smallValue, heavyValue = bytes.Repeat([]byte("s"), 300), bytes.Repeat([]byte("h"), 1<<20)

var smallKeys = listKeys("apiload/small/", 0, smallKeyCount+keysPerCall)

// sendSmallCall reads or writes keysPerCall random keys, with equal probability.
func sendSmallCall(client client) error {
	keys := smallKeys[rand.IntN(smallKeyCount):][:keysPerCall]
	if rand.IntN(2) == 0 {
		return readKeys(client, keys, smallValue)
	}
	return writeKeys(client, keys, smallValue)
}

func prepareHeavyCall(client client) (func() error, error) {
	const prefix, keySetCount = "apiload/heavy/", 8
	if !*isHeavyRead {
		return func() error {
			return writeKeys(client, listKeys(prefix, rand.IntN(keySetCount)**heavyMebibytes, *heavyMebibytes), heavyValue)
		}, nil
	}
	keys := listKeys(prefix, 0, *heavyMebibytes)
	for index := range keys {
		if err := writeKeys(client, keys[index:index+1], heavyValue); err != nil {
			return nil, err
		}
	}
	return func() error { return readKeys(client, keys, heavyValue) }, nil
}

func listKeys(prefix string, first, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, first+index))
	}
	return keys
}

func writeKeys(client client, keys []string, value []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	return client.putValues(ctx, keys, value)
}

func readKeys(client client, keys []string, expected []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	itemCount, err := client.readItems(ctx, keys, func(index int, key string, value []byte) {
		if key != keys[index] || len(value) > 0 && !bytes.Equal(value, expected) {
			log.Panicf("the read of key %q returned key %q with %d bytes", keys[index], key, len(value))
		}
	})
	if err == nil && itemCount != len(keys) {
		log.Panicf("the read of %d keys returned %d items", len(keys), itemCount)
	}
	return err
}
