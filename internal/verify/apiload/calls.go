package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

const (
	callTimeout   = 5 * time.Second
	smallKeyCount = 50_000
	keysPerCall   = 4
)

var smallValue, heavyValue = bytes.Repeat([]byte("s"), 300), bytes.Repeat([]byte("h"), 1<<20)

// sendSmallCall reads or writes keysPerCall random keys, with equal probability.
func sendSmallCall(client *apiclient.Client) error {
	keys := listKeys("apiload/small/", rand.IntN(smallKeyCount), keysPerCall)
	if rand.IntN(2) == 0 {
		return readKeys(client, keys, smallValue)
	}
	return writeKeys(client, keys, smallValue)
}

func prepareHeavyCall(client *apiclient.Client) (func() error, error) {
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

func writeKeys(client *apiclient.Client, keys []string, value []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	request := &jubileev1.CommitRequest{TransactionId: record.NewID(time.Now().UnixMilli(), rand.Uint64(), rand.Uint64()).String()}
	for _, key := range keys {
		request.Writes = append(request.Writes, &jubileev1.Write{Key: key, Kind: &jubileev1.Write_Put{Put: &jubileev1.Put{Value: value}}})
	}
	_, err := client.Commit(ctx, connect.NewRequest(request))
	return err
}

func readKeys(client *apiclient.Client, keys []string, expected []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	request := &jubileev1.ReadRequest{}
	for _, key := range keys {
		request.Keys = append(request.Keys, &jubileev1.KeySelector{Key: key})
	}
	response, err := client.Read(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	for index, key := range keys {
		if item := response.Msg.Items[index]; item.Key != key || item.Exists && !bytes.Equal(item.Value, expected) {
			log.Panicf("the read of key %q returned key %q with %d bytes", key, item.Key, len(item.Value))
		}
	}
	return nil
}
