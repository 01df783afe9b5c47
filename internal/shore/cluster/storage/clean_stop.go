package storage

import "twinsync.example/twinsync/internal/base/wire"

// CleanStop describes a replica's last clean stop. The zero value means that there was none.
type CleanStop struct {
	// Witness is another voter, whose node had counted ProcessCount processes of this one.
	Witness, ProcessCount uint64
	MembershipIndex       uint64
}

// SetCleanStop stores stop with the next write.
func (l *Log) SetCleanStop(stop CleanStop) {
	value := wire.AppendUint64(wire.AppendUint64(nil, stop.Witness), stop.ProcessCount)
	l.disk.set(getSitePrefix(keyCleanStop, l.Site), wire.AppendUint64(value, stop.MembershipIndex))
}

func (l *Log) loadCleanStop() error {
	return scanPrefix(l.disk.db, getSitePrefix(keyCleanStop, l.Site), nil, func(_, value []byte) (bool, error) {
		reader := wire.NewReader(value)
		l.CleanStop = CleanStop{reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()}
		return false, reader.Finish()
	})
}
