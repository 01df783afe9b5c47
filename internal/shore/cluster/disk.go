package cluster

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

const memtableBytes = 16 << 20

func (n *Node) openDisk() (err error) {
	directory := n.options.DataDirectory
	n.loadRecordedRetention()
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
	options := storage.Options{
		FS: fs, Directory: directory, MemoryBytes: memtableBytes, Logger: n.options.Logger, OnDamage: n.reportDiskError,
		OnFatal: func(err error) {
			if !opened.Load() {
				panic(err) // there is no node to stop yet, and Pebble must not continue
			}
			n.stopDisk(err)
		},
	}
	n.disk, err = storage.Open(options)
	if errors.Is(err, storage.ErrDamaged) {
		n.disk, err = n.replaceDamagedDisk(options)
	}
	opened.Store(true)
	return err
}

// replaceDamagedDisk opens an empty disk, whose replicas then rejoin as new members.
func (n *Node) replaceDamagedDisk(options storage.Options) (*storage.Disk, error) {
	path, err := storage.Quarantine(options.FS, options.Directory)
	if err != nil {
		return nil, fmt.Errorf("set aside the damaged database in %s: %w", options.Directory, err)
	}
	n.options.Logger.Error("the database is damaged, so the node starts empty and copies its peers; "+
		"delete the old one once every site is ready", "old_database", path)
	select {
	case cause := <-n.diskErr:
		n.options.Logger.Debug("the failed Open has reported the damage", "error", cause.Error())
	default:
	}
	return storage.Open(options)
}

// reportDiskError stops the node soon. It takes no lock, because Pebble's caller may hold any.
func (n *Node) reportDiskError(err error) {
	select {
	case n.diskErr <- err:
	default:
	}
}

// stopDisk stops the node and never returns, so that the failed write is never acknowledged.
func (n *Node) stopDisk(err error) {
	n.reportDiskError(err)
	select {}
}
