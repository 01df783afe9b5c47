package codec

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestGoldenSegmentWithRows(t *testing.T) {
	end := uint64(1 << 40)
	s := sendMixedFrames(t, 42, 60, func(frame, rowCount int) schema.FrameRows {
		rows := schema.FrameRows{IsStated: true, Start: end, LacksSamples: frame%13 == 5}
		if frame%11 == 3 {
			rows.Start += uint64(frame-30) * 1000
		}
		rows.End = rows.Start + uint64(rowCount*(1+frame/20*9)+frame%7/6)
		end = rows.End
		return rows
	})
	checkGolden(t, "testdata/segment_with_rows.golden", s)
	restored, err := RestoreDecoder(s.channels, s.decoder.AppendState(nil))
	if err != nil || restored.rows != s.decoder.rows || !restored.statesRows {
		t.Fatalf("the restored decoder lacks the rows' state: %v", err)
	}
}

func TestRowsOfADecimatedLaneCostLessThanABitPerFrame(t *testing.T) {
	const frameCount = 400
	var bitCounts [2]int
	for variant := range bitCounts {
		s, end := newSegment(newFloatChannel(0.5)), uint64(0)
		for frame := range frameCount {
			start := end
			end += uint64(12 + frame*7%5)
			rows := schema.RowTable{Width: 1}
			qualities, values := rows.AppendRow(1_800_000_000_000 + int64(end)*100 + int64(frame*13%21))
			qualities[0], values[0] = schema.Good, schema.FloatValue(float64(frame*frame%17))
			p := schema.Parameters{Decimated: true}
			if variant == 1 {
				p.Rows = schema.FrameRows{IsStated: true, Start: start, End: end}
			}
			bitCounts[variant] += s.sendFrame(t, &rows, p)
		}
	}
	if addedCount := bitCounts[1] - bitCounts[0]; addedCount > frameCount/2 {
		t.Fatalf("the rows of %d frames take %d bits", frameCount, addedCount)
	}
}
