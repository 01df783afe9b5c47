package audit

import (
	"crypto/rand"
	"errors"
	"io"
	"math"
	"os/user"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A command that changes a stopped twin writes a log of its own, which the twin takes at its start. It must not create
// the twin's, whose presence tells that the twin has run on its data.
const offlineDirectoryName = "offline-audit"

func openWithoutExpiry(fs vfs.FS, directory, twin string) (*Log, error) {
	return Open(Options{
		FS: fs, Directory: directory, Twin: twin, GetRetention: func() time.Duration { return math.MaxInt64 },
	})
}

func openOfflineLog(fs vfs.FS, dataDirectory, twin string) (*Log, error) {
	return openWithoutExpiry(fs, fs.PathJoin(dataDirectory, offlineDirectoryName), twin)
}

// findStartTime returns the time of the first event of the log in directory, or the present if none is readable.
func findStartTime(fs vfs.FS, directory string) time.Time {
	start := time.Now().UTC()
	if log, err := openWithoutExpiry(fs, directory, ""); err == nil {
		_, _ = log.Read(time.Time{}, start, func(event *Event) error {
			start = event.Time
			return io.EOF // It ends the read.
		})
	}
	return start
}

// RunOfflineCommand calls run, which changes dataDirectory, between a Change and its Result. The actor is the user of
// the operating system. A success ends the sessions that precede the twin's log in auditDirectory, because their
// sign-outs can have been lost with the disks.
func RunOfflineCommand(fs vfs.FS, dataDirectory, auditDirectory, twin, method, details string, run func() error) error {
	event := Event{Kind: Change, Actor: "system/unknown", Method: method, RequestID: rand.Text(), Details: details}
	if current, err := user.Current(); err == nil {
		event.Actor = "system/" + current.Username
	}
	log, err := openOfflineLog(fs, dataDirectory, twin)
	if err == nil {
		err = log.Record(event)
	}
	if err != nil {
		return err
	}
	err = run()
	result := event.NewResult(err)
	if err == nil {
		result.Policy, result.Through = &SessionPolicy{}, findStartTime(fs, auditDirectory)
	}
	return errors.Join(err, log.Record(result))
}

// ImportOfflineEvents moves the events of RunOfflineCommand into l.
func (l *Log) ImportOfflineEvents(dataDirectory string) error {
	offline, err := openOfflineLog(l.options.FS, dataDirectory, l.options.Twin)
	if err != nil || len(offline.sizes) == 0 {
		return err
	} else if err := l.CopyFrom(offlineDirectoryName, offline.Answer); err != nil {
		return err
	}
	return l.options.FS.RemoveAll(offline.options.Directory)
}
