package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"time"
)

// stopSettleTime lets the threads of a process that received SIGSTOP finish their system calls.
const stopSettleTime = 10 * time.Millisecond

// copyDisks copies the nodes' data directories into a new directory, which it returns. Each node
// is paused during its own copy, so the copy is a state that a crash could have left.
func (c *Cluster) copyDisks(nodes []*node) (string, error) {
	backupDirectory, err := os.MkdirTemp(c.getPath(runDirectory), "backup-")
	if err != nil {
		return "", err
	}
	for _, n := range nodes {
		err := n.setFaults(func(faults *faultState) { faults.pauseCount++ }, nil)
		if err == nil {
			time.Sleep(stopSettleTime)
			err = os.CopyFS(filepath.Join(backupDirectory, n.name), os.DirFS(n.dataDirectory))
		}
		if err = errors.Join(err, n.setFaults(func(faults *faultState) { faults.pauseCount-- }, nil)); err != nil {
			return "", err
		}
	}
	return backupDirectory, nil
}

// replaceDisk replaces the data directory of a node that is down with its copy in
// backupDirectory, or with an empty directory if backupDirectory is empty.
func (n *node) replaceDisk(backupDirectory string) error {
	if err := os.RemoveAll(n.dataDirectory); err != nil {
		return err
	}
	if backupDirectory == "" {
		return os.Mkdir(n.dataDirectory, 0o700)
	}
	return os.Rename(filepath.Join(backupDirectory, n.name), n.dataDirectory)
}
