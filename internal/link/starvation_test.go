package link_test

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
)

func TestFirstRegistrationPassesAHighThatFillsTheLink(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 80, DelayMs: 300}, 1)
	high := f.openStream(link.High)
	f.run(3 * time.Second)
	// High always has more than a packet to send, but no backlog that an allocator would act on.
	runBusy := func(duration time.Duration) {
		for end := f.now + duration; f.now < end; f.run(10 * time.Millisecond) {
			for f.sender.GetBacklog(f.now, link.High) < 2*link.MaxPacketSize {
				f.write(high, 100)
			}
		}
	}
	runBusy(3 * time.Second)
	control := f.openStream(link.Control)
	f.write(control, 200)
	runBusy(2 * time.Second)
	if control.deliveredCount != 1 {
		t.Errorf("%d control payloads were delivered after 2 s, expected 1", control.deliveredCount)
	}
}
