package workload

import "twinsync.example/twinsync/internal/schema"

// Write holds the rows that a device takes with one call. Its times are milliseconds from the start of the run.
type Write struct {
	schema.RowTable
	// DueMs is the time of the call.
	DueMs int64
	// LeadMs is the most by which a time resolution has made a sample's time later than its reading's.
	LeadMs int64
}

// Feed yields one device's writes in order of DueMs. It is not safe for concurrent use.
type Feed interface {
	// NextWrite fills write, or returns io.EOF at the end.
	NextWrite(write *Write) error
	// SkipTo discards the writes that are due before timeMs. The later ones are the same as without the call.
	SkipTo(timeMs int64) error
}

// OpenFeed returns what Devices[deviceIndex] writes, positioned at the start.
func (w *Workload) OpenFeed(deviceIndex int) (Feed, error) {
	readings, err := w.OpenReadings(deviceIndex)
	if err != nil {
		return nil, err
	}
	if w.Delivery.Mode == DeliveryOnChange {
		return newChangeFeed(readings, w.Devices[deviceIndex].Channels, mixSeed(w.seed, uint64(deviceIndex))), nil
	}
	return rowFeed{readings}, nil
}

// rowFeed writes each row at its own time.
type rowFeed struct{ Source }

func (f rowFeed) NextWrite(write *Write) error {
	err := f.Next(&write.RowTable)
	if err == nil {
		write.DueMs, write.LeadMs = write.Times[0], 0
	}
	return err
}

// OpenSource returns the rows that Devices[deviceIndex] writes, in that order, positioned at the start.
func (w *Workload) OpenSource(deviceIndex int) (*RowSource, error) {
	feed, err := w.OpenFeed(deviceIndex)
	return &RowSource{feed: feed}, err
}

// RowSource yields the writes of a Feed row by row.
type RowSource struct {
	// Write has the last row, which is its row number RowNumber, counted from 1.
	Write     Write
	RowNumber int
	feed      Feed
}

// Next resets row to the next row. It returns io.EOF at the end.
func (s *RowSource) Next(row *schema.RowTable) error {
	if s.RowNumber == len(s.Write.Times) {
		if err := s.feed.NextWrite(&s.Write); err != nil {
			s.RowNumber = len(s.Write.Times)
			return err
		}
		s.RowNumber = 0
	}
	row.Reset(s.Write.Width)
	row.AppendRows(&s.Write.RowTable, s.RowNumber, s.RowNumber+1)
	s.RowNumber++
	return nil
}

// SkipTo discards the rows that are written before timeMs.
func (s *RowSource) SkipTo(timeMs int64) error {
	if s.Write.DueMs < timeMs {
		s.RowNumber = len(s.Write.Times)
	}
	return s.feed.SkipTo(timeMs)
}
