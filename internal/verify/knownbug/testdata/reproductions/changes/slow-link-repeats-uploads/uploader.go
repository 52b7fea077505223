// Command uploader opens several clients, each of which makes one commit of values of 1 MiB.
// Its arguments are the configuration, the numbers of clients and of values, the timeout, and the key prefix.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"jubilee.example/jubilee"
)

func main() {
	clientCount, _ := strconv.Atoi(os.Args[2])
	valueCount, _ := strconv.Atoi(os.Args[3])
	timeout, _ := time.ParseDuration(os.Args[4])
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	var group sync.WaitGroup
	for index := range clientCount {
		client, err := jubilee.Open(os.Args[1], jubilee.Options{})
		if err != nil {
			panic(err)
		}
		var request jubilee.CommitRequest
		for number := range valueCount {
			request.Writes = append(request.Writes, jubilee.PutValue(fmt.Sprint(os.Args[5], index, "/", number), value))
		}
		if request.ID, err = client.NewTransactionID(context.Background()); err != nil {
			panic(err)
		}
		group.Go(func() {
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			start := time.Now()
			_, err := client.NewSession().Commit(ctx, request)
			fmt.Printf("%.1f s %.200v\n", time.Since(start).Seconds(), err)
		})
	}
	group.Wait()
}
