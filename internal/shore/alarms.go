package shore

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/alertmanager"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// startNotifiers posts the alarms of a replica's site, until ctx ends.
func (n *Node) startNotifiers(ctx context.Context, group *cluster.Group) {
	source := alarmSource{
		Group: group, isRemoved: func() bool { return !n.isSitePlanned(group.Site()) }, labels: &n.labels,
	}
	for _, settings := range n.settings.Alertmanagers {
		notifier := alertmanager.NewNotifier(group.Site(), source, settings, n.alertMetrics, n.logger)
		n.workers.Go(func() { notifier.Run(ctx) })
	}
}

// alarmSource adapts a group to alertmanager.Source.
type alarmSource struct {
	*cluster.Group
	isRemoved func() bool
	labels    *atomic.Pointer[label.Index]
}

func (s alarmSource) GetLabels() *label.Site { return s.labels.Load().GetSite(s.Site()) }

// removedSiteView stands for the alarms of a site that has left the plan, which nobody can acknowledge.
var removedSiteView = new(alarm.View)

func (s alarmSource) GetConfirmedAlarms(ctx context.Context) (*alarm.View, error) {
	if s.isRemoved() {
		return removedSiteView, nil
	}
	verify := s.BeginRead()
	if err := s.Barrier(ctx); err != nil {
		return nil, err
	}
	view := s.GetAlarms()
	return view, verify(ctx)
}

func (s alarmSource) IsLeader() bool {
	status := s.GetSummary()
	return status.IsLeader && (status.Ready || s.isRemoved())
}

func (s alarmSource) GetAlarms() *alarm.View {
	if s.isRemoved() {
		return removedSiteView
	}
	return getMachine(s.Group).Twin.GetAlarms()
}

func (s alarmSource) ReadAlarmEvents(afterSequence uint64, maxAge time.Duration, visit func(*alarm.Event) bool) error {
	fromMs := int64(math.MinInt64)
	if nowMs, _ := s.NowMs(); maxAge > 0 {
		fromMs = nowMs - maxAge.Milliseconds()
	}
	return getMachine(s.Group).Twin.ReadAlarmEvents(afterSequence, fromMs, visit)
}
