package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// openTerminal returns a pseudoterminal at which typed has been typed.
func openTerminal(t *testing.T, typed string) *os.File {
	master := expect.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	expect.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number := expect.Must(unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN))
	terminal := expect.Must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))
	t.Cleanup(func() { expect.NoError(t, terminal.Close(), master.Close()) })
	expect.Must(master.WriteString(typed))
	return terminal
}

func TestRestoreHasTheClockConfirmedOnlyAtATerminal(t *testing.T) {
	for _, test := range []struct {
		typed                   string
		isRedirected, isAllowed bool
	}{{"yes\n", false, true}, {"no\n", false, false}, {"no\n", true, true}} {
		command, terminal := new(cobra.Command), openTerminal(t, test.typed)
		command.SetIn(terminal)
		command.SetErr(terminal)
		if command.SetOut(terminal); test.isRedirected {
			command.SetOut(new(strings.Builder))
		}
		expect.Equal(t, fmt.Sprintf("%+v is allowed", test), confirmClock(command) == nil, test.isAllowed)
	}
}
