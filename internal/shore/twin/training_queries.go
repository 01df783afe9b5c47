package twin

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// GetTrafficTime returns for how long the site has received messages.
func (s *Site) GetTrafficTime() time.Duration {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return time.Duration(s.trafficMs) * time.Millisecond
}

// ListSpans returns the result of history.Reader.ListSpanSummaries for a device.
func (s *Site) ListSpans(deviceName string, channels *schema.Schema) (spans []history.SpanSummary, err error) {
	err = s.useReader(deviceName, nil, func(reader *history.Reader) (err error) {
		spans, err = reader.ListSpanSummaries(channels)
		return err
	})
	return spans, err
}

// ReadHistorySerially is ReadHistory on one core.
func (s *Site) ReadHistorySerially(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return s.useReader(query.Device, query.Channels, func(reader *history.Reader) error {
		reader.DecodeSerially()
		return reader.ReadSamples(ctx, query.FromMs, query.ToMs, visit)
	})
}

// HasTraining reports whether training is the newest report on its channel list.
func (s *Site) HasTraining(training Training) bool {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return slices.Contains(s.models.trainings, training)
}
