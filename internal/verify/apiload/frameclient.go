package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
)

const grpcPrefixBytes, maxFrameBytes, defaultWindowBytes = 5, 16384, 65535

// frameClient makes small unary gRPC calls by writing HTTP/2 frames, without TLS. A call of grpc-go takes as much CPU time
// as the coordinator needs to execute it, so ten times one core's peak would saturate the load generator first.
type frameClient struct {
	requests   callQueue
	calls      sync.Map // By stream ID.
	sendWindow atomic.Int64
}

func startFrameClient(address, apiToken string) (callQueue, error) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	c := &frameClient{requests: make(callQueue, maxOpenLoopCallCount)}
	c.sendWindow.Store(defaultWindowBytes)
	go func() { log.Fatal(c.writeRequests(bufio.NewWriterSize(socket, 64<<10), apiToken)) }()
	go func() { log.Fatal(c.readReplies(bufio.NewReaderSize(socket, 64<<10))) }()
	return c.requests, nil
}

// writeRequests leaves the errors of output to Flush. The receive window suffices for the replies of a run.
func (c *frameClient) writeRequests(output *bufio.Writer, apiToken string) (err error) {
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(output, nil), hpack.NewEncoder(&block)
	_, _ = output.WriteString(http2.ClientPreface)
	_, _, _ = framer.WriteSettings(), framer.WriteSettingsAck(), framer.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes)
	fields := []hpack.HeaderField{
		{Name: ":path"}, {Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "apiload"},
		{Name: "content-type", Value: "application/grpc"}, {Name: "authorization", Value: "Bearer " + apiToken},
		{Name: "grpc-timeout", Value: fmt.Sprint(callTimeout.Milliseconds(), "m")},
	}
	data := make([]byte, grpcPrefixBytes)
	err = output.Flush()
	for id := uint32(1); err == nil; id += 2 {
		call := <-c.requests
		c.calls.Store(id, call)
		block.Reset()
		if fields[0].Value = jubileev1connect.TransactionServiceCommitProcedure; call.isRead {
			fields[0].Value = jubileev1connect.TransactionServiceReadProcedure
		}
		if data, err = (proto.MarshalOptions{}).MarshalAppend(data[:grpcPrefixBytes], call.newRequest()); err != nil || len(data) > maxFrameBytes {
			return errors.Join(err, fmt.Errorf("request of %d bytes must be valid and fit a frame of %d bytes", len(data), maxFrameBytes))
		}
		binary.BigEndian.PutUint32(data[1:], uint32(len(data)-grpcPrefixBytes))
		for _, field := range fields {
			_ = encoder.WriteField(field)
		}
		for c.sendWindow.Add(-int64(len(data))); c.sendWindow.Load() < 0 && output.Flush() == nil; {
			time.Sleep(time.Millisecond)
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		if _ = framer.WriteData(id, true, data); len(c.requests) == 0 {
			err = output.Flush()
		}
	}
	return err
}

func (c *frameClient) readReplies(input *bufio.Reader) error {
	framer := http2.NewFramer(nil, input)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		id := frame.Header().StreamID
		found, isFound := c.calls.Load(id)
		call, _ := found.(*queuedCall)
		switch frame := frame.(type) {
		case *http2.WindowUpdateFrame:
			if id == 0 {
				c.sendWindow.Add(int64(frame.Increment))
			}
		case *http2.DataFrame:
			call.reply = append(call.reply, frame.Data()...)
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				c.calls.Delete(id)
				call.finish(checkReply(call, convertTrailer(frame)))
			}
		case *http2.RSTStreamFrame:
			if isFound {
				c.calls.Delete(id)
				call.finish(fmt.Errorf("stream reset with %s", frame.ErrCode))
			}
		}
	}
}

func convertTrailer(frame *http2.MetaHeadersFrame) error {
	for _, field := range frame.Fields {
		if code, err := strconv.Atoi(field.Value); field.Name == "grpc-status" && err == nil && code == 0 {
			return nil
		} else if field.Name == "grpc-status" && err == nil {
			return connect.NewError(connect.Code(code), nil)
		}
	}
	return errors.New("reply has no grpc-status")
}

// checkReply returns statusErr, or the error of decoding the reply of a read.
func checkReply(call *queuedCall, statusErr error) error {
	if statusErr != nil || !call.isRead {
		return statusErr
	}
	response := &jubileev1.ReadResponse{}
	err := proto.Unmarshal(call.reply[grpcPrefixBytes:], response)
	if err == nil {
		call.checkItems(response.GetItems())
	}
	return err
}
