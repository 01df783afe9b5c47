package deadletter

import (
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyOtherSettingsReadMessagesAgain(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "letters")
	messages := []Message{{Topic: "a", Payload: []byte("\xff\n")}, {Topic: "b", ArrivalMs: 5, Payload: []byte("{")}}
	s := expect.Must(Open(directory, 1))
	expect.Must(s.Append(messages[:1]))
	expect.NoError(t, appendFile(s.getPath(s.files[0]), []byte(`{"topic": "cut off`)))
	s = expect.Must(Open(directory, 1))
	expect.Must(s.Append(messages[1:]))
	expect.Equal(t, "whether the same settings have a file to read", s.HasOutdated(), false)

	s = expect.Must(Open(directory, 2))
	expect.Equal(t, "the first file", expect.Must(s.ReadOutdated()), messages[:1])
	expect.NoError(t, s.ReplaceOutdated(nil, false))
	expect.Equal(t, "the second file", expect.Must(s.ReadOutdated()), messages[1:])
	expect.NoError(t, s.ReplaceOutdated(messages[1:], false))
	expect.Equal(t, "whether a file is left to read", s.HasOutdated(), false)
	expect.Equal(t, "the remaining messages", expect.Must(expect.Must(Open(directory, 3)).ReadOutdated()), messages[1:])
}

func TestOldestFilesAreDeletedBeyondTheLimit(t *testing.T) {
	s := expect.Must(Open(t.TempDir(), 1))
	s.maxBytes = 3 * maxFileBytes
	for _, expected := range []int{0, 0, 1, 1} {
		deletedCount := expect.Must(s.Append([]Message{{Payload: make([]byte, maxFileBytes)}}))
		expect.Equal(t, "the deleted count", deletedCount, expected)
	}
}

func TestAppendSurvivesTheDeletionOfTheDirectory(t *testing.T) {
	s := expect.Must(Open(t.TempDir(), 1))
	expect.Must(s.Append([]Message{{}}))
	expect.NoError(t, os.RemoveAll(s.directory))
	expect.Must(s.Append([]Message{{}}))
	expect.Equal(t, "the file count", len(expect.Must(os.ReadDir(s.directory))), 1)
}
