package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNoSecondUploadIsRequestedWhileOneProgresses(t *testing.T) {
	f := newFixture(t, Options{})
	for _, name := range []string{"a", "b"} {
		device := newTestDevice(t, name, newTestChannels())
		f.apply(device.encodeControl(&device.register))
	}
	for range 4 {
		f.nowMs += schemaTimeoutMs
		output := f.applyInput(Input{HasPartialUpload: func(int64) bool { return true }})
		expect.Equal(t, "requests during the upload", len(output.Replies), 0)
	}
	f.nowMs += sweepIntervalMs
	expect.Equal(t, "requests after the upload has stopped", len(f.apply().Replies), 1)
}
