package codec

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newEventSegment() *segment {
	channels := []schema.Channel{newFloatChannel(0.5), {Kind: schema.Uint}, newFloatChannel(2), {}}
	channels[0].Interval = 100 * time.Millisecond
	return newSegment(channels...)
}

// sendDecimatedFrames sends frames of 0.7 to 0.9 s, and returns their bits. addEarlierRows may add rows after startMs.
func (s *segment) sendDecimatedFrames(
	t *testing.T, frameCount int, addEarlierRows func(rows *schema.RowTable, startMs int64, random uint64),
) (bitCount int) {
	t.Helper()
	noise, end := signal.NewNoise(7), uint64(0)
	for frame := range frameCount {
		start, rows := end, schema.RowTable{Width: len(s.channels)}
		end += 7 + noise.Uint64()%3
		addEarlierRows(&rows, 1_800_000_000_000+int64(start)*100, noise.Uint64())
		qualities, values := rows.AppendRow(1_800_000_000_000 + int64(end)*100)
		for column := range qualities {
			qualities[column] = schema.Good
		}
		values[0], values[2] = schema.FloatValue(noise.GetNoise()), schema.FloatValue(float64(frame))
		bitCount += s.sendFrame(t, &rows, schema.Parameters{
			Decimated: true, Rows: schema.FrameRows{IsStated: true, Start: start, End: end},
			Omissions: schema.Omissions{IsStated: true},
		})
	}
	return bitCount
}

// addMixedRows adds up to three rows: events of either exact channel, at any time, and rows that are no events.
func addMixedRows(rows *schema.RowTable, startMs int64, random uint64) {
	for count := random % 4; count > 0; count-- {
		random /= 64
		startMs += []int64{100, 200, 37, -900}[random/4%4]
		qualities, values := rows.AppendRow(startMs)
		for _, column := range [][]int{{1}, {3}, {1, 3}, {0, 1}}[random%4] {
			qualities[column], values[column] = schema.Good, schema.FloatValue(float64(random%5))
			if random%23 == 0 {
				qualities[column], values[column] = schema.SensorFault, 0
			}
		}
	}
}

func TestGoldenSegmentWithEvents(t *testing.T) {
	s := newEventSegment()
	s.isRestoring = true
	s.sendDecimatedFrames(t, 600, addMixedRows)
	checkGolden(t, "testdata/events.golden", s)
}

// The fourth release has encoded the same rows as TestGoldenSegmentWithEvents.
func TestSegmentOfVersion4Decodes(t *testing.T) {
	channels := newEventSegment().channels
	frames, digest, _ := strings.Cut(string(expect.Must(os.ReadFile("testdata/version4.golden"))), "state ")
	decoder := NewDecoder(channels, testIdentity)
	for frame := range strings.FieldsSeq(frames) {
		expect.Must(decoder.Decode(expect.Must(hex.DecodeString(frame)), new(schema.RowTable)))
		decoder = expect.Must(RestoreDecoder(channels, decoder.AppendState(nil)))
	}
	expect.Equal(t, "digest of the state", fmt.Sprintf("%x\n", sha256.Sum256(decoder.AppendState(nil))), digest)
}

// An event's time takes 3 bits, and whether a frame has one 2 per event. As a scan, it took 23 bits.
func TestEventCostsLittleMoreThanItsTime(t *testing.T) {
	const frameCount, maxEventBits = 1000, 9
	eventCount := 0
	plainBits := newEventSegment().sendDecimatedFrames(t, frameCount, func(*schema.RowTable, int64, uint64) {})
	bitCount := newEventSegment().sendDecimatedFrames(t, frameCount,
		func(rows *schema.RowTable, startMs int64, random uint64) {
			if random%2 == 0 {
				qualities, _ := rows.AppendRow(startMs + 100*int64(1+random/2%6))
				qualities[1] = schema.Good
				eventCount++
			}
		})
	if bitCount-plainBits > maxEventBits*eventCount {
		t.Errorf("%d events take %d bits, expected at most %d each", eventCount, bitCount-plainBits, maxEventBits)
	}
}
