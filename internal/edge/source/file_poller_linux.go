package source

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// newFilePoller returns a function that waits until a Read of reader cannot block, or nil unless reader is a file.
func newFilePoller(reader io.Reader) func() error {
	file, isFile := reader.(*os.File)
	if !isFile {
		return nil
	}
	descriptor := unix.PollFd{Fd: int32(file.Fd()), Events: unix.POLLIN}
	return func() error {
		for {
			if _, err := unix.Poll([]unix.PollFd{descriptor}, -1); !errors.Is(err, unix.EINTR) {
				return os.NewSyscallError("poll", err)
			}
		}
	}
}
