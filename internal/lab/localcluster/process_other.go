//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes detaches a node from the terminal's Ctrl-C, so that the cluster stops it in order.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
