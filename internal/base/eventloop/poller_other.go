//go:build !linux

package eventloop

import "time"

// poller is never created: without epoll there is no Watch, and each connection has a reader goroutine.
type poller struct{}

func (*poller) closeFiles() {}

func (*poller) visitReadable(func(*Task), *admission) {}

func (*poller) setTimeout(time.Duration) {}

func (*poller) waitForEvent(bool) {}

func (*poller) enableWakeOnInput() bool { return false }

func (*poller) disableWakeOnInput() {}

func yieldThread() {}

func (*poller) blockUntilEvent(time.Duration, bool) {}

func (*poller) hasInput() bool { return false }

func (*poller) wakeThread() {}

func (*poller) setInterrupted(bool) {}
