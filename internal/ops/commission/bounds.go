package commission

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/lab/suggest"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// suggestBounds sets each tag's bounds and priority, and the type that its bound needs.
func suggestBounds(ctx context.Context, options *Options, tags []*tag, result *Result) error {
	samples := map[record.Tag][]record.Sample{}
	var order []record.Tag
	for _, t := range tags {
		key := record.Tag{Name: t.cells["channel"], Address: t.cells["channel"], Unit: t.cells["unit"]}
		samples[key], order = t.samples, append(order, key)
	}
	recordings, err := suggest.NewRecordings(order, samples)
	if err != nil {
		return err
	}
	for _, warning := range recordings.Warnings {
		options.Logger.Warn(warning)
	}
	suggestion, err := suggest.Run(ctx, recordings, options.Suggest)
	if err != nil {
		return err
	}
	result.PeakKbps, result.BudgetKbps = suggestion.PeakKbps, suggestion.BudgetKbps
	for _, t := range tags {
		t.cells["priority"] = options.Suggest.GetPriority(t.cells["channel"]).String()
		index := slices.IndexFunc(suggestion.Channels, func(c schema.Channel) bool {
			return c.Name == t.cells["channel"]
		})
		if index < 0 {
			t.cells["#note"] = "no good value during the recording"
			result.UnmeasuredCount++
			continue
		}
		c := suggestion.Channels[index]
		t.cells["bound"] = strconv.FormatFloat(c.Bound, 'g', -1, 64)
		t.cells["max_bound"] = strconv.FormatFloat(c.MaxBound, 'g', -1, 64)
		t.cells["fault_values"] = strings.Join(suggestion.ListFaultValues(index), "|")
		if c.IsCounter {
			t.cells["counter"] = "yes"
		}
		// An exact channel without a type still accepts its first fraction.
		if c.Bound > 0 || slices.ContainsFunc(t.samples, func(s record.Sample) bool {
			return s.Quality == schema.Good && s.Number.Kind == schema.Float
		}) {
			t.cells["type"] = table.KindNames[schema.Float]
		}
		if t.cells["type"] == table.KindNames[schema.Float] && c.Bound == 0 && !c.IsCounter {
			t.cells["#note"] = "exact, because it hardly changed during the recording"
			result.UnmeasuredCount++
		}
	}
	return nil
}

// listSteps returns the times between t's samples in ascending order. The first sample can have the time at which the
// recording began, so it counts only if there is no other step.
func (t *tag) listSteps() (stepsMs []int64) {
	for index := min(max(len(t.samples)-1, 1), 2); index < len(t.samples); index++ {
		if stepMs := t.samples[index].Time.Ms - t.samples[index-1].Time.Ms; stepMs > 0 {
			stepsMs = append(stepsMs, stepMs)
		}
	}
	slices.Sort(stepsMs)
	return stepsMs
}

// proposeMode takes the mode that the source has settled on. That calls a tag on_change if it is too slow to show its
// period within the recording, which a declaration would make final.
func (t *tag) proposeMode(settled schema.Mode) schema.Mode {
	restampCount, stepsMs := 0, t.listSteps()
	for index := 1; index < len(t.samples); index++ {
		if s := t.samples[index]; s.Quality == schema.Good && s.Reading == t.samples[index-1].Reading {
			restampCount++
		}
	}
	isRegular := len(stepsMs) >= 2 && stepsMs[len(stepsMs)-1] <= stepsMs[0]*5/4
	switch {
	case settled != schema.ModeOnChange:
		return settled
	case isRegular && restampCount > 0:
		return schema.ModeCyclic
	case isRegular || restampCount > 0:
		return schema.ModeUndeclared
	}
	return settled
}

// getPeriod returns the median time between t's samples, or 0 if there are too few.
func (t *tag) getPeriod() time.Duration {
	stepsMs := t.listSteps()
	if len(stepsMs) == 0 {
		return 0
	}
	median := stepsMs[len(stepsMs)/2]
	// A timer's jitter is a few percent, and people choose round periods.
	for _, unitMs := range []int64{60_000, 10_000, 1000, 100, 50, 10} {
		if rounded := (median + unitMs/2) / unitMs * unitMs; 20*max(rounded-median, median-rounded) <= median {
			return time.Duration(rounded) * time.Millisecond
		}
	}
	return time.Duration(median) * time.Millisecond
}

// proposeIntervals makes the shortest period the source's interval, unless that is set, and gives each slower tag its
// own. The changes of an on_change tag have no period, and Modbus has only the one at which it is polled.
func proposeIntervals(proposed *config.Source, tags []*tag) {
	if strings.HasPrefix(strings.ToLower(proposed.URL), config.SchemeModbus) {
		return
	}
	periods, shortest := map[*tag]time.Duration{}, time.Duration(0)
	for _, t := range tags {
		if period := t.getPeriod(); period > 0 && t.cells["mode"] != schema.ModeOnChange.String() {
			periods[t], shortest = period, min(cmp.Or(shortest, period), period)
		}
	}
	// A longer scan would delay the tags that change rarely but at any time.
	proposed.Interval = cmp.Or(proposed.Interval, min(shortest, time.Second))
	for t, period := range periods {
		if period > proposed.Interval*3/2 || period >= time.Second {
			t.cells["interval"] = period.String()
		}
	}
}
