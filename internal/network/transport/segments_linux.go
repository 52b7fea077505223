package transport

import "golang.org/x/sys/unix"

// countSegments does not count a retransmission as a loss if the peer has reported it as a duplicate.
func countSegments(descriptor uintptr) (sentCount, lostCount uint32) {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
}
