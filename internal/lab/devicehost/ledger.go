package devicehost

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Session is what one run of a host process did for one device.
type Session struct {
	DeviceIndex int64
	// The device took the first WrittenCount rows that were due from workload time FirstMs on, and
	// reported the first SavedCount of them saved. Unless IsFinished, it may have taken one more write.
	FirstMs, WrittenCount, SavedCount int64
	// MaxLateMs is the longest time from when a write was due until the host made it.
	MaxLateMs int64
	// ModelHash names the model that the device has, or is 0.
	ModelHash uint64
	// IsAccepted means that the twin has accepted the device, IsStarted that FirstMs is set, and
	// IsFinished that the source has ended. IsDrained means, in addition, that the device holds
	// nothing unsaved from this session or an earlier one.
	IsAccepted, IsStarted, IsFinished, IsDrained bool
}

// ledger is the file of one host process. It is overwritten in place after each round of rows.
// It needs no sync, because it has to survive only the end of the process.
type ledger struct{ file *os.File }

func createLedger(directory string) (*ledger, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// The names sort by start time, which is the order of ReadSessions.
	file, err := os.CreateTemp(directory, fmt.Sprintf("%020d-*", time.Now().UnixNano()))
	return &ledger{file: file}, err
}

// write replaces the sessions from firstIndex on. It returns buffer, which the next call can reuse.
func (l *ledger) write(buffer []byte, firstIndex int, sessions []Session) ([]byte, error) {
	buffer, err := binary.Append(buffer[:0], binary.LittleEndian, sessions)
	if err == nil {
		_, err = l.file.WriteAt(buffer, int64(firstIndex*binary.Size(Session{})))
	}
	return buffer, err
}

// ReadSessions returns, for each of deviceCount devices, its sessions from oldest to newest.
func ReadSessions(ledgerDirectory string, deviceCount int) ([][]Session, error) {
	devices := make([][]Session, deviceCount)
	entries, err := os.ReadDir(ledgerDirectory)
	if os.IsNotExist(err) {
		return devices, nil
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(ledgerDirectory, entry.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		sessions := make([]Session, len(data)/binary.Size(Session{}))
		if _, err := binary.Decode(data, binary.LittleEndian, sessions); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, session := range sessions {
			if session.DeviceIndex < 0 || session.DeviceIndex >= int64(deviceCount) {
				return nil, fmt.Errorf("%s: device index %d is not below the device count %d", path,
					session.DeviceIndex, deviceCount)
			}
			devices[session.DeviceIndex] = append(devices[session.DeviceIndex], session)
		}
	}
	return devices, nil
}
