package deterministic

import (
	"context"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	windowReadInterval = 3100 * time.Millisecond
	// shortWindowLength divides no channel's interval, so that samples hold across the edges of windows.
	shortWindowLength = 1730 * time.Millisecond
)

// stepWindows checks the history and windows of one device on one replica. A read stores the rollups that it rebuilds,
// which later backfill must invalidate.
func (s *simulation) stepWindows() {
	if !s.ChecksWindows || s.now%windowReadInterval != 0 {
		return
	}
	replica, device := choose(s.random, s.replicas...), choose(s.random, s.devices...)
	if !replica.isServing() || !replica.isWhole() {
		return
	}
	site := replica.getMachine().Twin
	stored, err := device.readHistory(context.Background(), site)
	if err == nil {
		device.checkPartialHistory(site, &stored)
		err = device.checkWindows(context.Background(), site, stored.streams)
	}
	replica.require(err)
}

// checkWindows compares the run's windows, both decoded and from rollups, with streams, the device's history on site.
func (d *deviceProcess) checkWindows(ctx context.Context, site *twin.Site, streams []check.StreamHistory) error {
	query := history.Query{Device: d.name, FromMs: getTimeMs(d.start), ToMs: getTimeMs(max(d.now, d.start)) + 1}
	var channels []int
	for index, channel := range d.schema.Channels {
		if channel.Kind == schema.Float {
			query.Channels, channels = append(query.Channels, channel.Name), append(channels, index)
		}
	}
	var nowMs int64
	site.View(func(view *twin.View) { nowMs = view.TimeMs() })
	horizonMs := site.GetStatus().HorizonMs
	for _, grid := range []calendar.Grid{
		{Length: shortWindowLength}, {Length: history.RollupLength},
		{Length: time.Hour, Origin: time.UnixMilli((query.FromMs + query.ToMs) / 2)},
	} {
		allSeries, err := site.ReadWindows(ctx, query, grid)
		if err != nil {
			return err
		}
		for _, series := range allSeries {
			var windows []check.Window
			stream := check.Stream{Device: d.index, Channel: channels[series.Channel]}
			// An expired sample can hold until then.
			holdEndMs := horizonMs + 2*series.Definition.Interval.Milliseconds()
			for _, window := range series.Windows {
				if d.RollupRetention == 0 || horizonMs == 0 || window.FromMs > holdEndMs || grid.Length < time.Minute {
					windows = append(windows, convertWindow(window))
				} else if !d.mayHaveEstimates() {
					d.checker.CheckExpiredWindow(stream, convertWindow(window))
					if window.ToMs <= horizonMs && window.GoodCount > 0 {
						atomic.AddInt64(&d.sealing.CheckedExpiredWindows, 1)
					}
				}
			}
			d.checker.CheckWindows(stream, &streams[stream.Channel], windows, nowMs)
		}
	}
	return nil
}

func convertWindow(window history.Window) check.Window {
	converted := check.Window{
		FromMs: window.FromMs, ToMs: window.ToMs, GoodCount: window.GoodCount, BadCount: window.BadCount,
		Completeness: window.Completeness,
	}
	if window.MeanStatus == history.MeanNoValue {
		return converted
	}
	converted.Statistics = &check.Statistics{
		Minimum: check.Estimate(window.Minimum), Maximum: check.Estimate(window.Maximum),
		IsCircular: window.MeanStatus == history.MeanCircular,
	}
	if window.MeanStatus != history.MeanDispersed {
		converted.Statistics.Mean = new(check.Estimate(window.Mean))
	}
	return converted
}
