// Package twin is the deterministic replicated state machine of one site.
package twin

import (
	"context"
	"errors"
	"io"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/store"
	"twinsync.example/twinsync/internal/twin/history"
)

// Errors that the history reads wrap.
var (
	ErrUnknownStream = errors.New("unknown stream")
	ErrInvalidQuery  = errors.New("invalid query")
)

// Options configures a Site. The zero value selects the defaults.
type Options struct {
	Retention   time.Duration
	Parallelism int
}

// Site is the state of one site.
type Site struct{ name string }

// View is a consistent view of the live values.
type View struct{}

func New(name string, _ store.Store, _ Options) *Site                { return &Site{name: name} }
func (s *Site) Name() string                                         { return s.name }
func (s *Site) Apply(Input) (Output, error)                          { return Output{}, nil }
func (s *Site) Snapshot() (func(io.Writer) error, error)             { return nil, errors.ErrUnsupported }
func (s *Site) Restore(io.Reader) error                              { return errors.ErrUnsupported }
func (s *Site) InjectDivergence(device string) error                 { return errors.ErrUnsupported }
func (s *Site) RunMaintenance(ctx context.Context) error             { return nil }
func (s *Site) View(read func(*View))                                { read(&View{}) }
func (v *View) Index() uint64                                        { return 0 }
func (v *View) TimeMs() int64                                        { return 0 }
func (v *View) Devices() []*Device                                   { return nil }
func (v *View) FindDevice(name string) (*Device, bool)               { return nil, false }
func (v *View) GetValue(device *Device, channelIndex int) Value      { return Value{} }
func (v *View) GetLane(device *Device, p schema.Priority) LaneStatus { return LaneStatus{} }
func (s *Site) GetStatus() Status                                    { return Status{} }
func (s *Site) ListGuards() []Guard                                  { return nil }
func (s *Site) ListLeases() []Lease                                  { return nil }
func (s *Site) ReadBatches(afterIndex uint64) (batches []*Batch, wake <-chan struct{}, ok bool) {
	return nil, nil, true
}
func (s *Site) WaitForResult(ctx context.Context, requestID string) (Result, error) {
	return Result{}, errors.ErrUnsupported
}
func (s *Site) ReadHistory(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return errors.ErrUnsupported
}

// ReadWindows returns, for each of query.Channels, the windows that overlap the query's range.
// Windows start at multiples of length since the Unix epoch.
func (s *Site) ReadWindows(ctx context.Context, query history.Query, length time.Duration) ([][]history.Window, error) {
	return nil, errors.ErrUnsupported
}

// ListAnnouncements calls visit for each selected announcement until it returns false.
func (s *Site) ListAnnouncements(query AnnouncementQuery, visit func(Announcement) bool) error {
	return errors.ErrUnsupported
}

// ListDecisions returns the newest limit decisions of a time range, newest first.
func (s *Site) ListDecisions(fromMs, toMs int64, limit int) ([]Decision, error) {
	return nil, errors.ErrUnsupported
}
