package twin

import (
	"fmt"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPackedUpdatesEqualTheirSources(t *testing.T) {
	device := &Device{Schema: expect.Must(schema.New(newTestChannels()))}
	var sources []*LaneUpdate
	for index, rowCount := range []int{2, 0, 1, 3} {
		priority := [...]schema.Priority{schema.High, schema.Low}[index%2]
		update := &LaneUpdate{Device: device, Priority: priority, Parameters: schema.Parameters{Level: uint8(index)}}
		update.Rows.Width = len(device.Schema.Lanes[priority].Channels)
		for row := range rowCount {
			qualities, values := update.Rows.AppendRow(int64(10*index + row))
			qualities[0], values[0] = schema.Good, schema.Value(100*index+row)
		}
		if index >= 2 {
			update.Rows.Bounds = slices.Repeat([]float64{float64(index)}, len(update.Rows.Values))
		}
		sources = append(sources, update)
	}
	updates := packUpdates(slices.Values(sources))
	expect.Equal(t, "updates", updates.Len(), len(sources))
	for index, source := range sources {
		expect.Equal(t, "update", fmt.Sprint(updates.Get(index)), fmt.Sprint(*source))
	}
}

func TestLaterEntriesLeaveABatchUnchanged(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(segment, 1000)
	batch := f.getLastBatch()
	expected := fmt.Sprint(batch.Updates.Get(0))
	f.runLive(segment, 3000)
	expect.Equal(t, "update", fmt.Sprint(batch.Updates.Get(0)), expected)
}
