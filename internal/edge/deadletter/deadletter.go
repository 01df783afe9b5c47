// Package deadletter keeps the messages that a source could not read, until other settings can. The files are
// described in docs/format/input.md.
package deadletter

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

const (
	// MaxBytes limits a Store. Beyond it, the oldest files are deleted.
	MaxBytes = 1 << 30
	// maxFileBytes is the size from which a file takes no more messages.
	maxFileBytes = 1 << 20
	nameFormat   = "%010d-%016x.jsonl"
)

// Message is one line of a file.
type Message struct {
	Topic string `json:"topic"`
	// ArrivalMs is 0 unless it can stand for the time of values that have no timestamp.
	ArrivalMs int64 `json:"arrival_ms,omitempty"`
	// IsClusterTime means that ArrivalMs is no mere estimate by the device's own clock.
	IsClusterTime bool `json:"is_cluster_time,omitempty"`
	// IsCopy means that another Message supplies the values that have a timestamp.
	IsCopy bool `json:"is_copy,omitempty"`
	// WrittenMs holds, by channel name, the ascending timestamps of the samples that were valid, and have been written.
	WrittenMs map[string][]int64 `json:"written_ms,omitempty"`
	// IsTruncated means that Payload is incomplete.
	IsTruncated bool   `json:"is_truncated,omitempty"`
	Error       string `json:"error"`
	Payload     []byte `json:"payload"`
}

type file struct {
	sequence, settingsHash uint64
	size                   int64
	// isPostponed means that the file is outdated, but waits for ResumePostponed.
	isPostponed bool
}

// Store is a directory of files, each named after the settings that could not read it. It is not safe for concurrent
// use.
type Store struct {
	directory    string
	settingsHash uint64
	maxBytes     int64
	// files is ascending by sequence. isAppendable means that the last one has no incomplete line.
	files        []file
	isAppendable bool
}

// Open lists directory, which need not exist.
func Open(directory string, settingsHash uint64) (*Store, error) {
	s := &Store{directory: directory, settingsHash: settingsHash, maxBytes: MaxBytes}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	for _, entry := range entries {
		var f file
		_, nameErr := fmt.Sscanf(entry.Name(), nameFormat, &f.sequence, &f.settingsHash)
		if info, err := os.Stat(s.getPath(f)); nameErr == nil && err == nil && info.Name() == entry.Name() {
			f.size = info.Size()
			s.files = append(s.files, f)
		}
	}
	return s, nil
}

func (s *Store) getPath(f file) string {
	return filepath.Join(s.directory, fmt.Sprintf(nameFormat, f.sequence, f.settingsHash))
}

func encodeMessages(messages []Message) []byte {
	var text bytes.Buffer
	for _, message := range messages {
		_ = json.NewEncoder(&text).Encode(message) // A Message has no value that JSON lacks.
	}
	return text.Bytes()
}

// Append returns once messages are synced. It reports how many files it has deleted to stay within MaxBytes.
func (s *Store) Append(messages []Message) (deletedCount int, err error) {
	if len(messages) == 0 {
		return 0, nil
	}
	text := encodeMessages(messages)
	last := append([]file{{}}, s.files...)[len(s.files)]
	if s.isAppendable && last.size < maxFileBytes {
		s.files[len(s.files)-1].size += int64(len(text))
		err = appendFile(s.getPath(last), text)
	} else if err = atomicfile.CreateDirectory(s.directory); err == nil {
		next := file{sequence: last.sequence + 1, settingsHash: s.settingsHash, size: int64(len(text))}
		if err = atomicfile.Write(s.getPath(next), text); err == nil {
			s.files = append(s.files, next)
		}
	}
	if wasAppendable := s.isAppendable; errors.Is(err, fs.ErrNotExist) && wasAppendable { // It has been deleted.
		s.isAppendable = false
		return s.Append(messages)
	}
	s.isAppendable = err == nil
	var size int64
	for _, f := range s.files {
		size += f.size
	}
	for ; size > s.maxBytes && len(s.files) > 1; s.files = s.files[1:] {
		if size -= s.files[0].size; os.Remove(s.getPath(s.files[0])) == nil {
			deletedCount++
		}
	}
	return deletedCount, err
}

func appendFile(path string, text []byte) error {
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = output.Write(text)
	return cmp.Or(err, output.Sync(), output.Close())
}

func (s *Store) findOutdated() int {
	return slices.IndexFunc(s.files, func(f file) bool { return f.settingsHash != s.settingsHash && !f.isPostponed })
}

// HasOutdated reports whether a file has yet to be tried with the present settings.
func (s *Store) HasOutdated() bool { return s.findOutdated() >= 0 }

// ReadOutdated returns the messages of the oldest such file. After an error, s leaves that file alone.
func (s *Store) ReadOutdated() (messages []Message, err error) {
	index := s.findOutdated()
	text, err := os.ReadFile(s.getPath(s.files[index]))
	if err != nil {
		s.files[index].settingsHash = s.settingsHash
	}
	for line := range bytes.Lines(text) {
		var message Message
		if json.Unmarshal(line, &message) == nil { // A line that a crash has cut off was never acknowledged.
			messages = append(messages, message)
		}
	}
	return messages, err
}

// ResumePostponed makes the postponed files outdated again, as Open does.
func (s *Store) ResumePostponed() {
	for index := range s.files {
		s.files[index].isPostponed = false
	}
}

// ReplaceOutdated keeps only remaining of the messages that ReadOutdated has returned. isPostponed means that the
// present settings may still read some of them.
func (s *Store) ReplaceOutdated(remaining []Message, isPostponed bool) error {
	f := &s.files[s.findOutdated()]
	oldPath, text := s.getPath(*f), encodeMessages(remaining)
	if f.isPostponed = isPostponed; isPostponed && int64(len(text)) == f.size {
		return nil
	} else if isPostponed {
		f.size = int64(len(text))
		return atomicfile.Write(oldPath, text)
	}
	f.settingsHash = s.settingsHash
	if len(remaining) > 0 {
		if err := atomicfile.Write(s.getPath(*f), text); err != nil {
			return err
		}
	}
	f.size = int64(len(text))
	return os.Remove(oldPath)
}
