package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
)

// stopSettleTime lets the threads of a process that received SIGSTOP finish their system calls.
const stopSettleTime = 10 * time.Millisecond

// CopyDisk pauses the node during the copy, so the copy is a state that a crash could have left.
func (n *node) CopyDisk() (faults.DiskCopy, error) {
	directory, err := os.MkdirTemp(filepath.Dir(n.dataDirectory), "disk-copy-")
	if err != nil {
		return faults.DiskCopy{}, err
	}
	if err = n.ChangeFaults(func(state *faults.State) { state.PauseCount++ }); err == nil {
		time.Sleep(stopSettleTime)
		err = os.CopyFS(directory, os.DirFS(n.dataDirectory))
	}
	return faults.DiskCopy{
		Restore: func() error {
			return errors.Join(os.RemoveAll(n.dataDirectory), os.Rename(directory, n.dataDirectory))
		},
		Discard: func() error { return os.RemoveAll(directory) },
	}, errors.Join(err, n.ChangeFaults(func(state *faults.State) { state.PauseCount-- }))
}

func (n *node) WipeDisk() error {
	return errors.Join(os.RemoveAll(n.dataDirectory), os.Mkdir(n.dataDirectory, 0o700))
}
