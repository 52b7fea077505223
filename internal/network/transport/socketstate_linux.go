package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func readSocketState(descriptor uintptr) socketState {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return socketState{}
	}
	return socketState{
		receivedBytes:     info.Bytes_received,
		acknowledgedBytes: info.Bytes_acked,
		outputIdleTime:    time.Duration(max(info.Last_data_sent, info.Last_ack_recv)) * time.Millisecond,
		isAcknowledging:   info.State == unix.BPF_TCP_ESTABLISHED && info.Retransmits == 0,
		isClosedByPeer:    info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE,
	}
}
