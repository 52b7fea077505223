package main

import (
	"context"
	"log"
	"sync"

	"connectrpc.com/connect"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

// maxBatchCallCount keeps a message of small calls below 256 KiB.
const maxBatchCallCount = 128

// batchClient sends small calls through one Execute stream.
type batchClient struct {
	stream *connect.BidiStreamForClient[jubileev1.ExecuteRequest, jubileev1.ExecuteResponse]
	calls  sync.Map // By call ID.
}

func startBatchClient(service *apiclient.Client) callQueue {
	c, queue := &batchClient{stream: service.Execute(context.Background())}, make(callQueue, maxOpenLoopCallCount)
	go func() { log.Fatal(c.sendCalls(queue)) }()
	go func() { log.Fatal(c.receiveResults()) }()
	return queue
}

func (c *batchClient) sendCalls(queue callQueue) error {
	request := &jubileev1.ExecuteRequest{}
	for id := int64(1); ; id++ {
		queued, encoded := <-queue, &jubileev1.Call{CallId: id, TimeoutMs: int32(callTimeout.Milliseconds())}
		switch message := queued.newRequest().(type) {
		case *jubileev1.ReadRequest:
			encoded.Request = &jubileev1.Call_Read{Read: message}
		case *jubileev1.CommitRequest:
			encoded.Request = &jubileev1.Call_Commit{Commit: message}
		}
		c.calls.Store(id, queued)
		if request.Calls = append(request.Calls, encoded); len(queue) > 0 && len(request.Calls) < maxBatchCallCount {
			continue
		}
		if err := c.stream.Send(request); err != nil {
			return err
		}
		request.Calls = request.Calls[:0]
	}
}

func (c *batchClient) receiveResults() error {
	for {
		response, err := c.stream.Receive()
		if err != nil {
			return err
		}
		for _, result := range response.GetResults() {
			found, _ := c.calls.LoadAndDelete(result.GetCallId())
			queued := found.(*queuedCall)
			if result.GetError() != nil {
				code := connect.CodeUnknown
				parseErr := code.UnmarshalText([]byte(result.GetError().GetCode()))
				queued.finish(connect.NewError(code, parseErr))
				continue
			}
			if queued.isRead {
				queued.checkItems(result.GetRead().GetItems())
			}
			queued.finish(nil)
		}
	}
}
