package audit

import (
	"crypto/rand"
	"errors"
	"math"
	"os/user"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A command that changes a stopped twin writes a log of its own, which the twin takes at its start. It must not create
// the twin's, whose presence tells that the twin has run on its data.
const offlineDirectoryName = "offline-audit"

func openOfflineLog(fs vfs.FS, dataDirectory, twin string) (*Log, error) {
	return Open(Options{
		FS: fs, Directory: fs.PathJoin(dataDirectory, offlineDirectoryName), Twin: twin,
		GetRetention: func() time.Duration { return math.MaxInt64 },
	})
}

// RunOfflineCommand calls run, which changes dataDirectory, between a Change and its Result. The actor is the user of
// the operating system.
func RunOfflineCommand(fs vfs.FS, dataDirectory, twin, method, details string, run func() error) error {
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
	return errors.Join(err, log.Record(event.NewResult(err)))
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
