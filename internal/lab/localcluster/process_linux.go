package localcluster

import "syscall"

// newProcessAttributes detaches a node from the terminal's Ctrl-C, so that the cluster stops it
// in order. Pdeathsig also ends a paused node, which cannot notice that its input has closed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
