// Package suggest derives a channel list from recordings, for a link rate and a number of devices.
package suggest

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// The bounds are searched between these shares of each channel's range.
	minRangeShare, maxRangeShare = 0.0005, 0.1
	searchStepCount              = 7
	// usableLinkShare leaves the rest of the link to datagram headers, repair, backfill and unrecorded weather.
	usableLinkShare = 0.7
)

// Options describes the site.
type Options struct {
	LinkKbps    float64
	DeviceCount int
	// High and Low hold patterns of channel names. High wins, and the other channels are normal.
	High, Low []string
}

// Suggestion is a channel list that fits a link.
type Suggestion struct {
	Channels []schema.Channel
	// RangeShare is the share of its range below which no channel's bound lies.
	RangeShare float64
	// PeakKbps is the site's rate if all devices have their busiest 10 s together. BudgetKbps is its limit.
	PeakKbps, BudgetKbps float64

	profiles []*profile
}

// GetPriority returns the priority of the channel called name.
func (o *Options) GetPriority(name string) schema.Priority {
	isMatch := func(text string) bool { return pattern.Glob(text).Match(name) }
	switch {
	case slices.ContainsFunc(o.High, isMatch):
		return schema.High
	case slices.ContainsFunc(o.Low, isMatch):
		return schema.Low
	}
	return schema.Normal
}

// Validate checks o for the channels called names.
func (o *Options) Validate(names []string) error {
	if !(o.LinkKbps > 0) || o.DeviceCount <= 0 {
		return fmt.Errorf("the link rate %v and the device count %d must be positive", o.LinkKbps, o.DeviceCount)
	}
	for _, text := range slices.Concat(o.High, o.Low) {
		if !slices.ContainsFunc(names, pattern.Glob(text).Match) {
			return fmt.Errorf("the pattern %q matches no recorded channel", text)
		}
	}
	return nil
}

// Run returns the tightest bounds that fit the link.
func Run(ctx context.Context, r *Recordings, options Options) (*Suggestion, error) {
	var names []string
	for _, channel := range r.channels {
		names = append(names, channel.Name)
	}
	if err := options.Validate(append(names, r.unusableNames...)); err != nil {
		return nil, err
	}
	var profiles []*profile
	for _, channel := range r.channels {
		profiles = append(profiles, newProfile(channel, options.GetPriority(channel.Name)))
	}
	devices := listDevices(profiles)
	measure := func(rangeShare float64) (*Suggestion, error) {
		s := &Suggestion{RangeShare: rangeShare, BudgetKbps: usableLinkShare * options.LinkKbps, profiles: profiles}
		return s, s.measure(ctx, devices, options.DeviceCount)
	}
	if tightest, err := measure(minRangeShare); err != nil || tightest.fitsLink() {
		return tightest, err
	}
	best, err := measure(maxRangeShare)
	if err == nil && !best.fitsLink() {
		err = fmt.Errorf("%d devices need a link of %.0f kbps even with bounds of %v%% of each range, but it has %v",
			options.DeviceCount, math.Ceil(best.PeakKbps/usableLinkShare), 100*maxRangeShare, options.LinkKbps)
	}
	for step, tooTight := 0, minRangeShare; step < searchStepCount && err == nil; step++ {
		var candidate *Suggestion
		candidate, err = measure(math.Sqrt(tooTight * best.RangeShare))
		if candidate.fitsLink() {
			best = candidate
		} else {
			tooTight = candidate.RangeShare
		}
	}
	return best, err
}

// ListFaultValues returns the codes with which the source marks a fault of Channels[index].
func (s *Suggestion) ListFaultValues(index int) []string { return s.profiles[index].faultValues }

func (s *Suggestion) fitsLink() bool { return s.PeakKbps <= s.BudgetKbps }

// measure sets Channels and PeakKbps.
func (s *Suggestion) measure(ctx context.Context, devices []*recordedDevice, deviceCount int) error {
	for _, p := range s.profiles {
		s.Channels = append(s.Channels, p.getChannel(s.RangeShare))
	}
	if _, err := schema.New(s.Channels); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	peaks := make([]float64, len(devices))
	for index, device := range devices {
		group.Go(func() error {
			if ctx.Err() == nil {
				peaks[index] = device.measurePeak(s.Channels)
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	for _, peak := range peaks {
		s.PeakKbps += peak / 1000 * float64(deviceCount) / float64(len(devices))
	}
	return err
}

// WriteCSV writes the channel list. The columns that start with # give the reasons, and are ignored when read.
func (s *Suggestion) WriteCSV(output io.Writer) error {
	rows := [][]string{strings.Split("channel,unit,bound,max_bound,priority,type,interval,counter,address,"+
		"fault_values,#resolution,#noise,#range", ",")}
	format := func(number float64, digitCount int) string { return strconv.FormatFloat(number, 'g', digitCount, 64) }
	for index, c := range s.Channels {
		p := s.profiles[index]
		var interval, counter, address string
		if c.Interval > 0 {
			interval = c.Interval.String()
		}
		if c.IsCounter {
			counter = "yes"
		}
		if p.Address != c.Name {
			address = p.Address
		}
		rows = append(rows, []string{
			table.EscapeFormula(c.Name), table.EscapeFormula(c.Unit), format(c.Bound, -1), format(c.MaxBound, -1),
			c.Priority.String(), table.KindNames[c.Kind], interval, counter, table.EscapeFormula(address),
			table.EscapeFormula(strings.Join(p.faultValues, "|")),
			format(p.resolution, 3), format(p.noise, 3), format(p.valueRange, 3),
		})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
