package main

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// The test binary initializes the same packages as the program, and the runtime reports each.
func TestHangupDuringPackageInitializationDoesNotEndTheProcess(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^$")
	command.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	trace := bufio.NewScanner(expect.Must(command.StderrPipe()))
	expect.NoError(t, command.Start())
	isSent := false
	for trace.Scan() {
		if strings.HasPrefix(trace.Text(), "init twinsync.example/twinsync/api/twinsync/v1 ") {
			expect.NoError(t, command.Process.Signal(syscall.SIGHUP))
			isSent = true
		}
	}
	expect.NoError(t, command.Wait())
	expect.Equal(t, "SIGHUP was sent", isSent, true)
}
