package twin

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReadingsWithAnOldDateExpireByTheirArrival(t *testing.T) {
	const oldMs = startMs - 7*365*24*hourMs
	for _, isBackfill := range []bool{false, true} {
		f := newFixture(t, Options{Retention: 3 * time.Hour})
		device := f.addUncountedDevice()
		f.advance(4 * hourMs)
		f.save(device.startSegment(schema.High, isBackfill).encodeRange(oldMs, oldMs+2000)...)
		expectCount := func(sampleCount int, expectedGaps ...history.Gap) {
			t.Helper()
			expect.NoError(t, f.site.maintainDevice(t.Context(), "a"))
			f.restoreSnapshot(f.takeSnapshot())
			samples, gaps := f.readHistory("a", "speed", oldMs, oldMs+hourMs)
			expect.Equal(t, "sample count", len(samples), sampleCount)
			expect.Equal(t, "gaps", gaps, expectedGaps)
			for _, length := range []time.Duration{time.Minute, history.RollupLength} {
				expect.Equal(t, "good count", int(f.readWindows("speed", oldMs, oldMs+1, length)[0].GoodCount),
					sampleCount)
			}
		}
		gap := history.Gap{FromMs: oldMs + 2000, ToMs: oldMs + hourMs, Reason: history.GapBeyondRetention}
		expectCount(20, gap)
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.advance(3*hourMs - 2000)
		expectCount(20, gap)
		f.advance(hourMs / 2)
		gap.FromMs = oldMs
		expectCount(0, gap)
	}
}

func TestRowsAfterTheHorizonStayReadableUnderAShorterRetention(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 2000)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.advance(5 * hourMs)
	f.options.Retention = time.Hour
	f.restoreSnapshot(f.takeSnapshot())
	f.advance(60_000)
	expect.Equal(t, "horizon", f.site.GetStatus().HorizonMs, startMs)
	f.expectCompleteHistory(startMs, startMs+2000, 0.02)
}

func TestNewSiteReportsReadingsOlderThanItsRetention(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	f.save(f.addDevice("a").startSegment(schema.Low, true).encodeTimes(startMs-2*hourMs, startMs-hourMs/2))
	expect.Equal(t, "expired readings", f.site.GetStatus().ExpiredReadings, 1)
}

func TestLiveSampleThatHasExpiredBetweenLateOnesIsInAGap(t *testing.T) {
	f := newFixture(t, Options{Retention: 3 * time.Hour})
	device := f.addUncountedDevice()
	f.save(device.startSegment(schema.High, false).encodeTimes(startMs + 200))
	f.advance(2 * hourMs)
	f.save(device.startSegment(schema.High, true).encodeTimes(startMs, startMs+100, startMs+300, startMs+400))
	f.advance(2 * hourMs)
	samples, gaps := f.readHistory("a", "speed", startMs, startMs+500)
	expect.Equal(t, "sample count", len(samples), 4)
	expect.Equal(t, "gaps", gaps,
		[]history.Gap{{FromMs: startMs + 200, ToMs: startMs + 300, Reason: history.GapBeyondRetention}})
}

// newRetentionSource returns the source of a revision whose author knew of ancestors.
func newRetentionSource(revision uint64, ancestors ...uint64) *RetentionSource {
	return &RetentionSource{
		Revision: revision, IsDescendedFrom: func(number uint64) bool { return slices.Contains(ancestors, number) },
	}
}

// installRetention restarts the site with retention for every kind of history.
func (f *fixture) installRetention(retention time.Duration, source *RetentionSource) {
	f.options.Retention, f.options.RollupRetention, f.options.AlarmRetention = retention, retention, retention
	f.options.RetentionSource = source
	f.restoreSnapshot(f.takeSnapshot())
}

func (f *fixture) commitRetention(revision uint64, retention time.Duration) {
	config := SiteConfig{Revision: revision, RetentionMs: retention.Milliseconds()}
	f.applyInput(Input{Configs: [][]byte{config.Append(nil)}})
}

// expectExpiry expects, a minute later, whether the first readings, rollups and alarms have expired.
func (f *fixture) expectExpiry(label string, expected ...bool) {
	f.t.Helper()
	f.advance(minuteMs)
	expect.Equal(f.t, label, []bool{
		f.site.retention.horizonMs > startMs, f.site.getRollupHorizonMs() > startMs,
		f.site.alarmRetention.horizonMs > startMs,
	}, expected)
}

// newSiteWithRetention returns a site that has run for 3 hours with revision 20, which keeps everything for 5.
func newSiteWithRetention(t *testing.T) *fixture {
	f := newFixture(t, Options{})
	f.installRetention(5*time.Hour, newRetentionSource(20, 10))
	f.commitRetention(20, 5*time.Hour)
	f.advance(3 * hourMs)
	return f
}

func TestExpiryFollowsTheCommittedRevision(t *testing.T) {
	for _, source := range []*RetentionSource{newRetentionSource(10), newRetentionSource(30, 10, 20)} {
		f := newSiteWithRetention(t)
		f.installRetention(time.Hour, source)
		f.expectExpiry("under a revision that is not committed", false, false, false)
		f.advance(3 * hourMs)
		f.expectExpiry("after the committed retention", true, false, false)
		f.installRetention(time.Hour, newRetentionSource(40, 20))
		f.commitRetention(40, time.Hour)
		f.expectExpiry("under the committed revision", true, true, true)
	}
}

func TestRemovedSiteFollowsTheDescendantsOfItsLastRevision(t *testing.T) {
	for ancestor, isExpired := range map[uint64]bool{10: false, 20: true} {
		f, source := newSiteWithRetention(t), newRetentionSource(30, ancestor)
		source.IsSiteRemoved = true
		f.installRetention(time.Hour, source)
		f.expectExpiry("expiry", isExpired, isExpired, isExpired)
	}
}

func TestRestoredSiteKeepsItsRetentionUntilAnOperatorShortensIt(t *testing.T) {
	for _, installed := range []uint64{10, 30} {
		for _, isDescendant := range []bool{false, true} {
			f := newSiteWithRetention(t)
			f.installRetention(time.Hour, newRetentionSource(installed))
			for epoch := range protocol.Epoch(2) {
				f.applyInput(Input{Epoch: 7 + epoch, IsRollback: true})
				f.expectExpiry("after the restore", false, false, false)
				f.commitRetention(installed, time.Hour)
				f.restoreSnapshot(f.takeSnapshot())
				f.expectExpiry("under the installed revision", false, false, false)
			}
			revision, retention := f.site.GetRestoredRetention()
			expect.Equal(t, "restored revision and retention", []any{revision, retention},
				[]any{uint64(20), 5 * time.Hour})
			if retention = 2 * time.Hour; isDescendant {
				retention = time.Hour
				f.installRetention(retention, newRetentionSource(40, installed, 20))
			} else {
				f.installRetention(retention, newRetentionSource(40, installed))
			}
			f.commitRetention(40, retention)
			f.expectExpiry("with consent", true, true, true)
		}
	}
}

func TestChannelListsOfARestoredSiteOutliveAnOutdatedRetention(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.installRetention(100*time.Hour, newRetentionSource(20))
	f.commitRetention(20, 100*time.Hour)
	f.reachListLimit(f.addDevice("a"))
	f.advance(3 * hourMs)
	f.installRetention(time.Hour, newRetentionSource(10))
	f.applyInput(Input{Epoch: 7, IsRollback: true})
	f.proposeRetention()
	f.advance(minuteMs)
	expect.Equal(t, "whether the horizon has moved", f.site.retention.horizonMs > startMs, false)
}

// proposeRetention commits the installed revision as the replica proposes it.
func (f *fixture) proposeRetention() {
	source := f.options.RetentionSource
	retentionMs := f.site.ChooseRetentionMs(source, f.options.Retention.Milliseconds())
	f.commitRetention(source.Revision, time.Duration(retentionMs)*time.Millisecond)
}

func TestRestoredSiteProposesTheRetentionOfItsBackupUntilAnOperatorConsents(t *testing.T) {
	for _, consent := range []struct {
		retention time.Duration
		source    *RetentionSource
	}{
		{2 * time.Hour, newRetentionSource(40, 30)}, {5 * time.Hour, newRetentionSource(40, 30)},
		{time.Hour, newRetentionSource(40, 30, 20)},
	} {
		f := newSiteWithRetention(t)
		f.installRetention(time.Hour, newRetentionSource(10))
		f.applyInput(Input{Epoch: 7, IsRollback: true})
		for _, revision := range []uint64{10, 30} {
			f.installRetention(time.Hour, newRetentionSource(revision))
			f.advance(minuteMs)
			f.proposeRetention()
			f.expectExpiry("under an outdated plan", false, false, false)
			expect.Equal(t, "the retention of the outdated plan", f.site.GetConfig().RetentionMs, 5*hourMs)
		}
		f.installRetention(consent.retention, consent.source)
		f.advance(minuteMs)
		f.proposeRetention()
		f.advance(minuteMs)
		expect.Equal(t, "the retention with consent", f.site.GetConfig().RetentionMs, consent.retention.Milliseconds())
		expect.Equal(t, "the restored revision", f.site.GetRestoredRevision(), 0)
	}
}
