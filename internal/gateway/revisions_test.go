package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The certificates of 600 devices have about this size, which takes longer than revisionFetchTimeout.
func TestSlowDownloadOfARevisionIsNotRestarted(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 1)
	s.shore.Demux.SetObjectSource(func(string) ([]byte, bool) { return make([]byte, 300_000), true })
	hasArrived := false
	s.runUntil(5*time.Minute, func() bool {
		s.cores[0].fetchRevisionObject(s.now, "certificates", func([]byte) { hasArrived = true })
		return hasArrived
	})
	expect.Equal(t, "has arrived", hasArrived, true)
}

func TestAbsentObjectOfARevisionDoesNotStopAModel(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 1)
	s.shore.Demux.SetObjectSource(func(name string) ([]byte, bool) { return make([]byte, 1000), name == "model" })
	hasArrived := false
	expect.Must(s.cores[0].sender.FetchObject("model", func([]byte) { hasArrived = true }))
	s.runUntil(2*revisionFetchTimeout, func() bool {
		s.cores[0].fetchRevisionObject(s.now, "absent", func([]byte) {})
		return hasArrived
	})
	expect.Equal(t, "has arrived", hasArrived, true)
}

// The device that needed the object has disconnected, so nothing requests it again.
func TestModelResumesAfterAnAbsentObjectThatNoNodeNeeds(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 1)
	s.shore.Demux.SetObjectSource(func(name string) ([]byte, bool) { return make([]byte, 50_000), name == "model" })
	hasArrived := false
	expect.Must(s.cores[0].sender.FetchObject("model", func([]byte) { hasArrived = true }))
	s.run(3 * time.Second)
	expect.Equal(t, "has arrived before the revision", hasArrived, false)
	s.cores[0].fetchRevisionObject(s.now, "absent", func([]byte) {})
	s.runUntil(2*revisionFetchTimeout, func() bool { return hasArrived })
	expect.Equal(t, "has arrived", hasArrived, true)
}
