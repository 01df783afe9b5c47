package cluster

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

const (
	memtableBytes = 16 << 20
	// minFreeBytes stops a node before a write fails, and leaves Pebble the space to reopen.
	minFreeBytes      = 256 << 20
	freeSpaceInterval = time.Second
)

func (n *Node) openDisk() (err error) {
	directory := n.options.DataDirectory
	if err := n.checkFreeSpace(); err != nil {
		return err
	}
	var opened atomic.Bool
	// Pebble panics on some failed writes and retries others forever.
	fs := vfs.OnDiskFull(n.options.FS, func() {
		if opened.Load() {
			n.stopDisk(fmt.Errorf("the disk of %s is full; free some space and restart the node", directory))
		}
	})
	n.disk, err = storage.Open(storage.Options{FS: fs, Directory: directory, MemoryBytes: memtableBytes, Logger: n.options.Logger, OnFatal: func(err error) {
		if !opened.Load() {
			panic(err) // there is no node to stop yet, and Pebble must not continue
		}
		n.stopDisk(err)
	}})
	opened.Store(true)
	return err
}

// stopDisk stops the node and never returns, so that the failed write is never acknowledged.
func (n *Node) stopDisk(err error) {
	n.diskErr <- err
	select {}
}

func (n *Node) checkFreeSpace() error {
	// The directory may not exist yet, and a file system in memory has no usage.
	if usage, err := n.options.FS.GetDiskUsage(n.options.DataDirectory); err == nil && usage.AvailBytes < minFreeBytes {
		return fmt.Errorf("the disk of %s is full: %d MiB are free and the node needs %d; free some space and restart the node",
			n.options.DataDirectory, usage.AvailBytes>>20, minFreeBytes>>20)
	}
	return nil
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
