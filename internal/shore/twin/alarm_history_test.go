package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestChannelThatTheTwinsLearnOfAfterEditsIsEvaluatedByTheRuleOfItsTime(t *testing.T) {
	addChannel := func(channels []schema.Channel) []schema.Channel {
		channels[0].Name = "speed_backup"
		return channels
	}
	for _, isListed := range []bool{false, true} {
		for _, lastCondition := range []string{"speed* > 30", "speed > 30"} {
			t.Run(fmt.Sprint(isListed, " ", lastCondition), func(t *testing.T) {
				o := newOrderFixture(t, 0)
				writer := o.device.restart(t, addChannel(newTestChannels()))
				o.device = writer
				// Each revision covers 2 s. The first, "speed > 20", does not select the channel.
				for _, condition := range []string{"speed* > 20", "speed* > 40", lastCondition} {
					o.advance(2000)
					o.setCondition(condition)
				}
				o.advance(2000)
				o.restoreSnapshot(o.takeSnapshot())
				if isListed {
					o.restart(addChannel)
				} else {
					o.restart(slices.Clone)
					o.save(o.device.encodeControl(&protocol.SchemaUpload{Schema: writer.schema}))
					o.apply(o.startBackfill(writer).encodeNumber(startMs+1100, 10))
				}
				for fromMs := int64(startMs + 1100); fromMs < startMs+9000; fromMs += 2000 {
					o.restoreSnapshot(o.takeSnapshot())
					o.backfill(writer, fromMs, fromMs+500, 10)
					o.backfill(writer, fromMs+500, fromMs+1000, 35)
					o.backfill(writer, fromMs+1000, fromMs+2000, 10)
				}
				expected := []string{"raised 3600", "cleared 4100"}
				if lastCondition == "speed* > 30" {
					expected = append(expected, "raised 7600", "cleared 8100")
				}
				o.expectEvents(expected...)
			})
		}
	}
}

func TestRaiseKeepsItsConditionAfterAnEdit(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		o := newOrderFixture(t, 0)
		if isLate {
			o.advance(5000)
		} else {
			o.runNumber(25, time.Second, o.live)
		}
		o.setCondition("speed > 30")
		o.setCondition("speed > 40")
		if isLate {
			o.backfill(o.device, startMs+1100, startMs+2100, 25)
		}
		for _, expected := range []string{"speed > 20", "speed > 40"} {
			o.restoreSnapshot(o.takeSnapshot())
			expect.Equal(t, "condition", new(o.getAlarm("a", "overspeed")).GetRaiseCondition(), expected)
			o.nowMs += tickMs
			o.runNumber(10, time.Second, o.live)
			o.runNumber(45, time.Second, o.live)
		}
	}
}
