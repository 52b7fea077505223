package objectstore

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 128 << 10

// limitUnsentBytes makes the writes to a socket follow the link. Its buffer would otherwise accept up to 4 MiB at once.
func limitUnsentBytes(_, _ string, connection syscall.RawConn) error {
	return connection.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // Sandboxes may lack the option.
	})
}
