package spool

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// noCopyOnWriteFlag is FS_NOCOW_FL of ioctl_iflags(2).
const noCopyOnWriteFlag = 0x00800000

// disableCopyOnWrite lets Btrfs overwrite the file at path without free space, and creates it if it is missing. Only an
// empty file takes the flag, so a file without it is replaced by a copy.
func disableCopyOnWrite(path string) error {
	var system unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &system); err != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return err
	}
	original, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	flags, flagsErr := unix.IoctlGetUint32(int(original.Fd()), unix.FS_IOC_GETFLAGS)
	content, err := io.ReadAll(original)
	if err := errors.Join(flagsErr, err, original.Close()); err != nil || flags&noCopyOnWriteFlag != 0 {
		return err
	}
	replacement, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	flagsErr = unix.IoctlSetPointerInt(int(replacement.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	// Btrfs keeps a file below one block in its metadata, which is always copied.
	_, err = replacement.Write(append(content, make([]byte, max(blockSize-len(content), 0))...))
	if err := errors.Join(flagsErr, err, replacement.Close()); err != nil {
		return errors.Join(err, os.Remove(replacement.Name()))
	}
	return os.Rename(replacement.Name(), path)
}
