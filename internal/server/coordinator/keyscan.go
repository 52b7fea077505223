package coordinator

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
)

// scanKeys returns one page, and adds its size to admitted.
func (s *service) scanKeys(ctx context.Context, message *jubileev1.ScanKeysRequest, admitted *reservation) (reply *jubileev1.ScanKeysResponse, err error) {
	defer s.metrics.scanKeys.recordCall(time.Now(), &err)
	request := jubilee.ScanKeysRequest{
		Prefix: message.GetPrefix(), After: jubilee.Cursor(message.GetCursor()),
		PartitionIndex: int(message.GetPartitionIndex()), PartitionCount: int(message.GetPartitionCount()),
	}
	for page, err := range s.client.ScanKeys(ctx, request) {
		if err != nil {
			return nil, convertError(err)
		}
		reply = &jubileev1.ScanKeysResponse{Keys: page.Keys, Cursor: string(page.Cursor), IsLast: page.IsLast}
		break
	}
	return reply, admitted.setReservedBytes(admitted.reservedBytes + int64(proto.Size(reply)))
}
