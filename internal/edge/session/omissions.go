package session

import (
	"math"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
)

// openOmissionEnd is an element of lane.omissionEnds until the channel has its next accepted sample.
const openOmissionEnd = math.MaxUint64

// takeOmittedChannels returns the schema.Omissions.Channels of the next live frame, which has rows and covers covered.
func (l *lane) takeOmittedChannels(rows *schema.RowTable, covered schema.FrameRows) (channels rangeset.Set) {
	// The frames up to l.sent can be in an abandoned segment, or in an earlier epoch.
	isIncomplete := covered.LacksSamples || covered.Start != l.sent.Rows.End ||
		l.wasSuspended && l.sentEnd < covered.Start
	for column, end := range l.omissionEnds {
		isSampled := end != 0 && hasSample(rows, column)
		if isSampled && end <= covered.End {
			l.omissionEnds[column] = 0
		}
		if isSampled || isIncomplete && (end != 0 || l.hasUnsentSample[column]) {
			channels.AddIndex(uint64(column))
		}
	}
	if l.wasSuspended && len(channels) > 0 {
		channels = rangeset.Set{{End: uint64(len(l.Channels))}}
	}
	// Resumed samples can take several frames, and the skipped rows can precede any of them.
	unsent := l.buffer.infos[len(rows.Times):]
	l.wasSuspended = l.wasSuspended && len(unsent) > 0 && unsent[0].endIndex == 0
	return channels
}

func hasSample(rows *schema.RowTable, column int) bool {
	for cell := column; cell < len(rows.Qualities); cell += rows.Width {
		if rows.Qualities[cell] != schema.Absent {
			return true
		}
	}
	return false
}
