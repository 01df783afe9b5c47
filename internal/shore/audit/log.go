// Package audit is the log of sign-ins, refusals and changes. Each twin appends to segments of its own, and copies
// those
// of the others, so the log needs no quorum. docs/format/accounts.md has the format.
package audit

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"regexp"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Kind classifies an Event.
type Kind string

// The kinds of events. A Change precedes its attempt, and a Result with the same RequestID follows it.
const (
	SignIn  Kind = "sign_in"
	SignOut Kind = "sign_out"
	Refusal Kind = "refusal"
	Change  Kind = "change"
	Result  Kind = "result"
)

// Event is one line of the log.
type Event struct {
	Time time.Time `json:"time"`
	Twin string    `json:"twin"`
	Kind Kind      `json:"kind"`
	// Actor is a token's name, or "user/" and a user's. It is empty if the caller is unknown.
	Actor     string `json:"actor,omitempty"`
	Session   string `json:"session,omitempty"`
	Address   string `json:"address,omitempty"`
	Method    string `json:"method,omitempty"`
	Site      string `json:"site,omitempty"`
	RequestID string `json:"request_id,omitempty"`
	Details   string `json:"details,omitempty"`
	Error     string `json:"error,omitempty"`
	// OmittedCount is the number of refusals before this one that exceeded the rate limit.
	OmittedCount uint64 `json:"omitted_count,omitempty"`
	// SessionEnd is set in a SignIn, except by release 0.5.0, which keeps no file of a session.
	SessionEnd time.Time `json:"session_end,omitzero"`
	// Policy applies to the sessions from before Revision, or if either has none, to those issued up to Through.
	Policy   *SessionPolicy `json:"policy,omitempty"`
	Revision uint64         `json:"revision,omitempty"`
	Through  time.Time      `json:"through,omitzero"`
}

// listTexts returns the fields whose length a request can choose.
func (e *Event) listTexts() []*string {
	return []*string{&e.Details, &e.Error, &e.RequestID, &e.Method}
}

// NewResult returns the Result of e, a Change that has ended with err.
func (e *Event) NewResult(err error) Event {
	result := *e
	if result.Kind, result.Details = Result, "applied"; err != nil {
		result.Details, result.Error = "", err.Error()
	}
	return result
}

const (
	// maxTextLength limits each of an event's texts, and so a line to less than maxLineLength.
	maxTextLength = 32 << 10
	maxLineLength = 1 << 20
)

// Sign-outs have segments of their own, so that a start reads little to find them.
const signOutCategory, generalCategory = "sign-outs", "events"

var segmentPattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)\.(sign-outs|events)\.[A-Z2-7]+\.jsonl$`)

func getSegmentDay(name string) string { return name[:len(time.DateOnly)] }

func formatDay(t time.Time) string { return t.UTC().Format(time.DateOnly) }

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	Twin      string
	// GetRetention returns how long events are kept.
	GetRetention func() time.Duration
}

// Log is one twin's copy of the log. It is safe for concurrent use.
type Log struct {
	options  Options
	refusals refusalLimiter
	changes  changeLimiter
	signIns  signInIndex
	signOuts

	// mutex guards the rest, and each write.
	mutex sync.Mutex
	// sizes holds, by segment, the length of its whole, synced lines.
	sizes map[string]int64
	// runID is in the names of this process's own segments, so that none is continued after a rollback of the disk.
	runID string
	// changeCount rises with each write.
	changeCount uint64
	// copiedVersions holds, by peer, its listing's version as of the last complete copy.
	copiedVersions map[string]string
}

// Open reads the segments' sizes, and the sign-outs.
func Open(options Options) (*Log, error) {
	l := &Log{options: options, sizes: map[string]int64{}, runID: rand.Text(), copiedVersions: map[string]string{}}
	names, err := options.FS.List(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	for _, name := range names {
		if err == nil && segmentPattern.MatchString(name) {
			err = l.loadSegment(name)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the audit log: %w", err)
	}
	return l, nil
}

// NewMemoryLog returns an empty log without a disk.
func NewMemoryLog() *Log {
	l, _ := Open(Options{FS: vfs.NewMem(), Directory: "audit",
		GetRetention: func() time.Duration { return math.MaxInt64 }})
	return l
}

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

func (l *Log) readRange(name string, offset, length int64) ([]byte, error) {
	file, err := l.options.FS.Open(l.getPath(name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	return io.ReadAll(io.NewSectionReader(file, offset, length))
}

func trimPartialLine(data []byte) []byte { return data[:bytes.LastIndexByte(data, '\n')+1] }

func (l *Log) loadSegment(name string) error {
	info, err := l.options.FS.Stat(l.getPath(name))
	if err != nil {
		return err
	}
	start := int64(0)
	if segmentPattern.FindStringSubmatch(name)[2] != signOutCategory {
		if last, err := l.readRange(name, max(info.Size()-1, 0), 1); err != nil || string(last) == "\n" {
			l.sizes[name] = info.Size()
			return err
		}
		start = max(info.Size()-maxLineLength, 0)
	}
	tail, err := l.readRange(name, start, info.Size()-start)
	l.noteLines(name, start, trimPartialLine(tail))
	return err
}

// noteLines takes the lines with which a segment ends.
func (l *Log) noteLines(name string, offset int64, lines []byte) {
	l.sizes[name], l.changeCount = offset+int64(len(lines)), l.changeCount+1
	if segmentPattern.FindStringSubmatch(name)[2] != signOutCategory {
		return
	}
	for line := range bytes.Lines(lines) {
		if event := (Event{}); json.Unmarshal(line, &event) == nil {
			l.addSignOut(&event)
		}
	}
}

func (l *Log) syncDirectory(path string) error {
	directory, err := l.options.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// appendLines makes lines durable at the end of a segment. The caller holds the mutex.
func (l *Log) appendLines(name string, lines []byte) error {
	offset, directory := l.sizes[name], l.options.Directory
	if err := l.options.FS.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := l.options.FS.OpenReadWrite(l.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(lines, offset)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && offset == 0 {
		err = errors.Join(l.syncDirectory(directory), l.syncDirectory(l.options.FS.PathDir(directory)))
	}
	if err == nil {
		l.noteLines(name, offset, lines)
	}
	return err
}

// Record sets event's Time and Twin, and returns once it is on this twin's disk.
func (l *Log) Record(event Event) error {
	for _, text := range event.listTexts() {
		if len(*text) > maxTextLength {
			*text = fmt.Sprintf("%s... (%d bytes in all)", (*text)[:maxTextLength], len(*text))
		}
	}
	category := generalCategory
	if event.Kind == SignOut || event.Policy != nil {
		category = signOutCategory
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event.Time, event.Twin = time.Now().UTC(), l.options.Twin
	line, err := json.Marshal(&event)
	if err == nil {
		err = l.appendLines(fmt.Sprintf("%s.%s.%s.jsonl", formatDay(event.Time), category, l.runID), append(line, '\n'))
	}
	if err != nil {
		// A shorter line would leave the rest of the failed one behind it.
		l.runID = rand.Text()
		return fmt.Errorf("write the audit log: %w", err)
	}
	return nil
}

func (l *Log) isExpired(name string) bool {
	return getSegmentDay(name) < formatDay(time.Now().Add(-l.options.GetRetention()))
}

// DeleteExpired deletes the segments whose day has ended longer than the retention ago. If a wrong clock has caused
// that, they are copied again later.
func (l *Log) DeleteExpired() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.sizes, func(name string, _ int64) bool {
		if !l.isExpired(name) {
			return false
		}
		clear(l.copiedVersions)
		l.changeCount++
		err = errors.Join(err, l.options.FS.Remove(l.getPath(name)))
		return true
	})
	return err
}
