package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// Equal disks fill together, and only a running site expires history. A node therefore stops at minFreeBytes, and uses
// the space below that only once the operator has shortened the retention, so automatic restarts do not use it up.
const (
	minFreeBytes         = storage.MinFreeBytes
	minExpiringFreeBytes = minFreeBytes / 4
	// recoveredFreeBytes shows that a shorter retention has taken effect.
	recoveredFreeBytes = 2 * minFreeBytes
	freeSpaceInterval  = time.Second
	// retentionName is the file that holds Node.recordedRetention.
	retentionName = "retention"
)

// GetFreeBytes returns the space that is available in the data directory.
func (n *Node) GetFreeBytes() (uint64, error) {
	usage, err := n.options.FS.GetDiskUsage(n.options.DataDirectory)
	return usage.AvailBytes, err
}

func (n *Node) getRetentionPath() string {
	return filepath.Join(n.options.DataDirectory, retentionName)
}

func (n *Node) loadRecordedRetention() {
	// A missing or damaged record gives 0, which checkFreeSpace replaces.
	text, _ := os.ReadFile(n.getRetentionPath())
	n.recordedRetention, _ = time.ParseDuration(string(text))
}

func (n *Node) checkFreeSpace() error {
	freeBytes, usageErr := n.GetFreeBytes()
	// The directory may not exist yet, and a file system in memory has no usage.
	if isKnown := usageErr == nil; !isKnown {
		return nil
	}
	var err error
	retention, neededBytes := n.options.Retention, uint64(minFreeBytes)
	switch {
	case retention < n.recordedRetention && freeBytes < recoveredFreeBytes:
		neededBytes = minExpiringFreeBytes
	case retention != n.recordedRetention:
		n.recordedRetention = retention
		err = atomicfile.Write(n.getRetentionPath(), []byte(retention.String()))
	}
	if freeBytes < neededBytes {
		return errors.Join(fmt.Errorf("the disk of %s is full: %d MiB are free and the node needs %d; "+
			"free some space, or shorten `retention` while %d MiB are free, and restart the node",
			n.options.DataDirectory, freeBytes>>20, neededBytes>>20, minExpiringFreeBytes>>20), err)
	}
	return err
}

func (n *Node) watchFreeSpace() {
	for {
		select {
		case <-time.After(freeSpaceInterval):
			if err := n.checkFreeSpace(); err != nil {
				n.fail(err)
			}
		case <-n.done:
			return
		}
	}
}
