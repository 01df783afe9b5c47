package session

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTagOfARefusedRowHasTheLastAcceptedTimeOfItsLane(t *testing.T) {
	h := newLiveHarness(t)
	h.run(time.Second)
	expectedMs := map[schema.Priority]int64{}
	for _, written := range h.readings {
		expectedMs[written.channel.Priority] = written.timeMs
	}
	index, qualities := h.sender.spool.EndIndex(), slices.Repeat([]schema.Quality{schema.Good}, len(testChannels))
	_ = h.sender.WriteAt(h.now, h.getWallMs(), epochMs, qualities, make([]schema.Value, len(testChannels)))
	h.start(testChannels)
	for priority, acceptedMs := range expectedMs {
		reader := h.sender.spool.NewReader(priority)
		expect.Must(reader.Read(rangeset.Range{Start: index, End: index + 1}, 1, new(schema.RowTable)))
		tags, _, err := protocol.ParseRowTags(protocol.AppendRowTags(nil, reader.GetTags()))
		expect.NoError(t, err)
		expect.Equal(t, "tags", tags, []protocol.RowTag{{Index: index, AcceptedMs: acceptedMs}})
	}
}
