package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestDecimationHidesNoEvent(t *testing.T) {
	for name, test := range map[string]struct {
		isAnnounced, isShed bool
		rows                [2]int
		isFlagged           bool
		guard               float64
		isInterrupted       bool
		replacedRow         int
		expectedCounts      Violations
	}{
		"announced and flagged": {isAnnounced: true, rows: [2]int{40, 48}, isFlagged: true},
		"not announced": {
			rows: [2]int{40, 48}, isFlagged: true, expectedCounts: Violations{UnannouncedDecimations: 1},
		},
		"not flagged": {
			isAnnounced: true, rows: [2]int{40, 48},
			expectedCounts: Violations{UnannouncedDecimations: 1},
		},
		"after an interruption": {rows: [2]int{40, 48}, isInterrupted: true},
		"after a wipe":          {rows: [2]int{40, 48}, replacedRow: 44},
		"before a wipe": {
			rows: [2]int{40, 48}, replacedRow: 49, expectedCounts: Violations{UnannouncedDecimations: 1},
		},
		"after shedding": {isShed: true, rows: [2]int{40, 48}},
		"skips a sensor fault": {
			isAnnounced: true, rows: [2]int{faultRow - 2, faultRow + 3}, isFlagged: true,
			expectedCounts: Violations{HiddenEvents: 1},
		},
		"skips a guard crossing": {
			isAnnounced: true, rows: [2]int{40, 48}, isFlagged: true, guard: 44.5,
			expectedCounts: Violations{HiddenEvents: 1},
		},
		"sends a guard crossing": {
			isAnnounced: true, rows: [2]int{40, 48}, isFlagged: true, guard: 47.5,
		},
	} {
		checker := newChecker(newTruth("a", 0))
		checker.options.WasSpoolReplaced = func(_ int, fromMs, toMs int64) bool {
			return fromMs <= getTimeMs(test.replacedRow) && getTimeMs(test.replacedRow) <= toMs
		}
		subscriber := checker.AddSubscriber("subscriber")
		if test.guard != 0 {
			checker.AddCondition([]Stream{speed}, test.guard).MarkGuarded(speed, startMs)
		}
		subscriber.ObserveDecimation(Announcement{}, test.isAnnounced)
		subscriber.ObserveShedding(Announcement{EffectiveMs: getTimeMs(41)}, test.isShed)
		subscriber.ObserveShedding(Announcement{EffectiveMs: getTimeMs(48)}, false)
		for index, row := range test.rows {
			sample := newSample(row, float64(row), 0.5)
			sample.IsDecimated = test.isFlagged && index == 1
			sample.FollowsInterruption = test.isInterrupted && index == 1
			subscriber.SampleLag(getTimeMs(row))
			subscriber.ObserveUpdate(speed, sample)
		}
		if report := checker.Report(); report.Violations != test.expectedCounts {
			t.Errorf("%s: %+v, expected %+v", name, report.Violations, test.expectedCounts)
		}
	}
}

func TestEveryReadingBetweenTwoWritesNeedsASampleOrAGap(t *testing.T) {
	const afterMs, skippedMs, nextMs = 100, 150, 200
	// A negative time is that of a refused write.
	for name, test := range map[string]struct {
		writtenTimesMs []int64
		expectedCount  int64
	}{
		"skipped":                        {[]int64{afterMs, skippedMs, nextMs}, 1},
		"refused between the samples":    {[]int64{afterMs, -skippedMs, nextMs}, 1},
		"accepted before the samples":    {[]int64{skippedMs, afterMs, nextMs}, 1},
		"accepted after the samples":     {[]int64{afterMs, nextMs, skippedMs}, 1},
		"refused as future":              {[]int64{-afterMs, -skippedMs, afterMs, nextMs}, 0},
		"refused as backward":            {[]int64{afterMs, nextMs, -skippedMs, -nextMs}, 0},
		"backward during the skip":       {[]int64{afterMs, skippedMs, -(skippedMs - 1), nextMs}, 1},
		"in sequence during the skip":    {[]int64{afterMs, -(skippedMs - 1), skippedMs, nextMs}, 2},
		"skipped, and repeated backward": {[]int64{afterMs, skippedMs, nextMs, -skippedMs}, 1},
	} {
		written := NewTruth("a", []schema.Channel{{Name: "speed"}})
		for _, timeMs := range test.writtenTimesMs {
			rows := schema.RowTable{Width: 1}
			qualities, _ := rows.AppendRow(max(timeMs, -timeMs))
			qualities[0] = schema.Good
			if timeMs < 0 {
				written.RecordRefused(&rows, 0)
			} else {
				written.Record(&rows, 0)
			}
		}
		checker := newChecker(written)
		checker.CheckSkippedHistory(Stream{}, afterMs, nextMs, func(int64) bool { return false })
		if count := checker.Report().UnreportedSkips; count != test.expectedCount {
			t.Errorf("%s: %d unreported skips, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestWatchedConditionOnDecimatedLaneNeedsGuard(t *testing.T) {
	for verdict, expectedCount := range map[Verdict]int64{False: 1, Decimated: 0} {
		checker := newChecker(newTruth("a", 0))
		condition := checker.AddCondition([]Stream{speed}, 1000)
		sample := newSample(40, 40, 0.5)
		sample.IsDecimated = true
		condition.ObserveEvent(speed, sample.AsOfMs, verdict, false)
		condition.ObserveLiveSample(speed, &sample)
		if count := checker.Report().ConditionViolations; count != expectedCount {
			t.Errorf("verdict %v: %d violations, expected %d", verdict, count, expectedCount)
		}
	}
}
