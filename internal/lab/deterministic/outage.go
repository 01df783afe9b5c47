package deterministic

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
)

// liveAgeLimit exceeds the age of any frame that a device or gateway still holds after an outage.
const liveAgeLimit = time.Minute

// outage is the run's latest link outage. Its times are 0 until they have passed.
type outage struct{ start, end, backfillEnd time.Duration }

// observeLink follows the outages. It is called after each change of the link's conditions.
func (s *simulation) observeLink() {
	isDown := s.conditions.UplinkDown || s.conditions.DownlinkDown
	if isDown && !s.outage.isInProgress() {
		s.outage = outage{start: s.now}
	} else if !isDown && s.outage.isInProgress() {
		s.outage.end = s.now
	}
}

func (o outage) isInProgress() bool { return o.start > 0 && o.end == 0 }

// observeBackfill notes when no device has rows of the outage left for backfill.
func (s *simulation) observeBackfill() {
	hasBackfill := func(d *deviceProcess) bool { return d.isRunning && d.sender.GetStatus(d.getNow()).BackfillPending > 0 }
	if s.outage.end > 0 && s.outage.backfillEnd == 0 && !slices.ContainsFunc(s.devices, hasBackfill) {
		s.outage.backfillEnd = s.now
	}
}

// releaseTruth frees the readings that no client can receive any more.
func (s *simulation) releaseTruth() {
	s.checker.ReleaseTruth(truthMargin.Milliseconds())
	if s.outage.isInProgress() {
		// Subscribers keep their values through an outage, and a lane resumes with its latest samples.
		for _, device := range s.devices {
			device.truth.ReleaseSuperseded(getTimeMs(s.outage.start+liveAgeLimit), getTimeMs(s.now-truthMargin))
		}
	}
}

func (o outage) measure(report *check.Report) *check.Outage {
	if o.backfillEnd == 0 {
		return nil
	}
	return report.MeasureOutage(getTimeMs(o.start), getTimeMs(o.end), getTimeMs(o.backfillEnd))
}
