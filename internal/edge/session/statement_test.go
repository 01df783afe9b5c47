package session

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRefusedTimestampIsStatedOnlyIfItWaitsForBackfill(t *testing.T) {
	for _, hasCredit := range []bool{true, false} {
		h := newLiveHarness(t)
		if h.hasCredit = hasCredit; !hasCredit {
			h.connect()
		}
		timeMs := h.getTrueMs() - 5050
		err := h.sender.WriteAt(h.now, h.getWallMs(), timeMs, []schema.Quality{schema.Good, 3: schema.Absent},
			make([]schema.Value, len(testChannels)))
		expect.Equal(t, "whether the timestamp is refused", errors.Is(err, ErrTimestampBackward), true)
		h.run(10 * time.Second)
		var stated, expected []int64
		for _, rows := range h.shore.Extents {
			if rows.IsRefused {
				stated = append(stated, rows.MinMs, rows.MaxMs)
			}
		}
		if !hasCredit {
			expected = []int64{timeMs, timeMs}
		}
		expect.Equal(t, "stated times", stated, expected)
	}
}

func TestSpoolEndIsStatedUntilALiveRowFollowsTheRefusedOnes(t *testing.T) {
	h := newLiveHarness(t)
	write := h.write
	h.write = nil
	h.run(time.Minute)
	expect.Equal(t, "statements without a refused row", len(h.shore.SpoolEnds), 0)
	writtenMs := h.getTrueMs()
	err := h.sender.WriteAt(h.now, h.getWallMs(), writtenMs-3600_000, []schema.Quality{schema.Good, 3: schema.Absent},
		make([]schema.Value, len(testChannels)))
	expect.Equal(t, "whether the timestamp is refused", errors.Is(err, ErrTimestampBackward), true)
	h.run(35 * time.Second)
	if ends := h.shore.SpoolEnds; len(ends) != 1 || ends[0].End.Index != h.sender.spool.EndIndex() ||
		ends[0].TimeMs <= writtenMs || ends[0].TimeMs > h.getTrueMs() {
		t.Fatalf("the statements are %+v, expected one after %d with the spool's end", ends, writtenMs)
	}
	h.write = write
	h.run(time.Minute)
	expect.Equal(t, "statements after live rows", len(h.shore.SpoolEnds), 1)
}
