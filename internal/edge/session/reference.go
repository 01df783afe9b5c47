package session

import (
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// getReference returns the encoder whose saved rows the live frames of l may refer to, or nil.
func (s *Sender) getReference(l *lane) *codec.Encoder {
	if high := s.lanes[schema.High].live; high != nil && l.priority != schema.High {
		return high.encoder
	}
	return nil
}

// countReferencedRows leaves the newest of rowCount buffered rows of l to the next frame if they
// will be cheaper then, because shore will have saved the high lane's rows of their time. At least
// half of the rows stay, so that the frame still does most of what was requested.
func (s *Sender) countReferencedRows(l *lane, rowCount int) int {
	high := s.getReference(l)
	if high == nil || l.live == nil {
		return rowCount
	}
	endMs, isUseful := l.live.encoder.GetReferenceEnd(high)
	count := rowCount
	for isUseful && count > 0 && l.buffer.Times[count-1] >= endMs {
		count--
	}
	if 2*count < rowCount {
		return rowCount
	}
	return count
}
