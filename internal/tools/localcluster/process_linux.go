package localcluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// suspensionTimeout bounds the wait for a thread that is blocked in the kernel, or for a process that another caller has resumed.
const suspensionTimeout = 5 * time.Second

func newKillWithParentAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// waitUntilSuspended returns when the child process pid has stopped or ended. On a busy host, it runs on for milliseconds after SIGSTOP.
func waitUntilSuspended(pid int) {
	for deadline := time.Now().Add(suspensionTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || info.Signo != 0 {
			return
		}
	}
}
