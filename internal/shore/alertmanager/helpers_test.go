package alertmanager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// testSite has characters that a filter must escape.
const testSite = `fen "mark", {a\b}`

// fakeSource has one alarm per device.
type fakeSource struct {
	labels                  atomic.Pointer[label.Site]
	isFollower, lacksQuorum atomic.Bool
	view                    atomic.Pointer[alarm.View]
	events                  atomic.Pointer[[]alarm.Event]
}

func (s *fakeSource) ReadAlarmEvents(afterSequence uint64, maxAge time.Duration, visit func(*alarm.Event) bool) error {
	for _, event := range *cmp.Or(s.events.Load(), new([]alarm.Event)) {
		isRecent := maxAge <= 0 || time.Since(time.UnixMilli(event.Alarm.Raise.TimeMs)) <= maxAge
		if event.Sequence > afterSequence && isRecent && !visit(&event) {
			break
		}
	}
	return nil
}

// setJournal gives wtg0 one event for each of statuses, and the last as its status.
func (s *fakeSource) setJournal(statuses ...alarm.Status) {
	var events []alarm.Event
	view := new(alarm.View)
	for _, status := range statuses {
		view.Sequence, view.Devices = view.Sequence+1, []*alarm.DeviceView{newDeviceView(0, alarmrule.High, status)}
		events = append(events, alarm.Event{Sequence: view.Sequence, Alarm: *view.Devices[0].Alarms[0]})
	}
	s.events.Store(&events)
	s.view.Store(view)
}

func (s *fakeSource) GetLabels() *label.Site {
	return cmp.Or(s.labels.Load(), label.Index{}.GetSite(""))
}

func (s *fakeSource) IsLeader() bool         { return !s.isFollower.Load() }
func (s *fakeSource) GetAlarms() *alarm.View { return s.view.Load() }

func (s *fakeSource) GetConfirmedAlarms(context.Context) (*alarm.View, error) {
	if s.lacksQuorum.Load() {
		return nil, errors.New("no quorum")
	}
	return s.GetAlarms(), nil
}

func newDeviceView(index int, severity alarmrule.Severity, status alarm.Status) *alarm.DeviceView {
	device := &alarm.DeviceView{Name: fmt.Sprint("wtg", index)}
	if status.GetState() != alarm.StateNormal {
		device.Alarms = []*alarm.Alarm{{
			Rule: "hot oil", Device: device.Name, Channel: "oil_temp", Unit: "°C", Severity: severity, Status: status,
		}}
	}
	return device
}

// setStatuses gives device wtgN the status at index N.
func (s *fakeSource) setStatuses(statuses ...alarm.Status) {
	view := new(alarm.View)
	for index, status := range statuses {
		view.Devices = append(view.Devices, newDeviceView(index, alarmrule.High, status))
	}
	s.view.Store(view)
}

// newRaise returns the status of an alarm that the event with sequence has raised at the present time plus offset.
func newRaise(sequence uint64, offset time.Duration) alarm.Status {
	return alarm.Status{
		IsActive: true, IsUnacknowledged: true, NoticeSequence: sequence,
		Raise: alarm.Raise{Sequence: sequence, TimeMs: time.Now().Add(offset).UnixMilli(), Value: 97, Bound: 0.1},
	}
}

// runningNotifier is a Notifier with its source and metrics.
type runningNotifier struct {
	fakeSource
	registry *prometheus.Registry
	stop     func()
}

// startNotifier runs a Notifier until the test ends. transport is nil for a real one.
func startNotifier(
	t testing.TB, settings config.Alertmanager, transport http.RoundTripper, statuses ...alarm.Status,
) *runningNotifier {
	r := &runningNotifier{registry: prometheus.NewRegistry()}
	r.setStatuses(statuses...)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	notifier := NewNotifier(testSite, r, settings, NewMetrics(r.registry), logger)
	notifier.client.transport = transport
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { notifier.Run(ctx) })
	r.stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(r.stop)
	return r
}
