package storage

import (
	"errors"

	"twinsync.example/twinsync/internal/base/wire"
)

// InstallStore installs staged as the store of l's site. The caller then resets l to staged.Snapshot, and after a crash
// Open does. The log's own entries could not be applied to the new store, which has sealed the frames that they need.
func (l *Log) InstallStore(staged *Import) error {
	err := staged.writePair(getSitePrefix(keyInstall, l.Site), staged.Snapshot.appendTo(nil))
	if err = errors.Join(err, staged.closeTable()); err == nil {
		err = staged.Install()
	}
	l.isStoreDisabled.Store(err != nil)
	return err
}

// finishInstalls resets each log whose store a crash has left at a peer's snapshot.
func (d *Disk) finishInstalls() error {
	isChanged := false
	for _, log := range d.logs {
		key := getSitePrefix(keyInstall, log.Site)
		err := scanPrefix(d.db, key, nil, func(_, value []byte) (bool, error) {
			reader := wire.NewReader(value)
			snapshot := readSnapshot(reader)
			// A log without data applies nothing, and waits for another transfer.
			if reader.Err() == nil && log.Snapshot.Index > 0 && snapshot.Index > log.Snapshot.Index {
				log.Reset(snapshot)
			}
			d.deletePrefix(key)
			isChanged = true
			return false, reader.Finish()
		})
		if err != nil {
			return err
		}
	}
	if !isChanged {
		return nil
	}
	write := d.Seal(d.Clock)
	defer write.Finish()
	return write.Commit()
}

// IsStoreEmpty reports whether the store of l's site has no key.
func (l *Log) IsStoreEmpty() (bool, error) {
	isEmpty := true
	err := scanPrefix(l.disk.db, getSitePrefix(keyStore, l.Site), nil, func(_, _ []byte) (bool, error) {
		isEmpty = false
		return false, nil
	})
	return isEmpty, err
}
