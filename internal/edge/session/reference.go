package session

import (
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// getReference returns the encoder whose saved rows the live frames of l may refer to, or nil.
func (s *Sender) getReference(l *lane) *codec.Encoder {
	if high := s.lanes[schema.High].live; high != nil && l.priority != schema.High &&
		(l.live == nil || l.live.schemaHash == high.schemaHash) {
		return high.encoder
	}
	return nil
}

// countReferencedRows leaves the newest of rowCount buffered rows of l to the next frame if they will be cheaper then.
func (s *Sender) countReferencedRows(l *lane, rowCount int) int {
	high := s.getReference(l)
	if high == nil || l.live == nil {
		return rowCount
	}
	return l.live.encoder.CountRowsToSend(high, l.buffer.Times[:rowCount])
}
