package supervise

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Disk is the machine's disk, with syncs that SlowDisk can delay. It is safe for concurrent use.
type Disk struct{ syncDelayNs atomic.Int64 }

// SetSyncDelay applies to the syncs that start afterwards.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.syncDelayNs.Store(int64(delay)) }

// NewFS returns the disk's file system. That of an unsupervised node has no wrapper.
func (d *Disk) NewFS() vfs.FS {
	if !IsSupervised() {
		return vfs.Default
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(d.syncDelayNs.Load()))
		}
		return nil
	}))
}
