package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// maxIgnoredCount limits Report.Ignored.
const maxIgnoredCount = 200

// Report is what a source delivered during a probe.
type Report struct {
	Channels []ChannelReport `json:"channels"`
	// Ignored describes the columns, fields, tags, topics and rows that belong to no channel.
	Ignored []string `json:"ignored"`
	// SkippedCount counts the invalid lines or messages.
	SkippedCount int `json:"skipped_count"`
	// ProposedMapping is nil unless something was skipped and source.mapping lacks a role.
	ProposedMapping table.Mapping `json:"proposed_mapping,omitempty"`
	// AdvisedResolutionMs would save SavingPercent of the payload. Both are 0 unless timestamps take most of it.
	AdvisedResolutionMs int64  `json:"advised_time_resolution_ms"`
	SavingPercent       uint64 `json:"saving_percent"`

	isIgnored map[string]bool
	// observe, if set, receives each sample of the source, before scaling.
	observe func(record.Sample)
}

// ChannelReport describes a channel's samples, and the last one of them.
type ChannelReport struct {
	Name    string `json:"channel"`
	Address string `json:"address"`
	Unit    string `json:"unit"`
	Type    string `json:"type"`
	// Raw is the number before scaling. Both are empty if there is none.
	Raw   string `json:"raw"`
	Value string `json:"value"`
	// Quality is "not_found" for a channel without a sample.
	Quality string    `json:"quality"`
	Time    time.Time `json:"time,omitzero"`
	// SkewS is the source's own timestamp minus the time of arrival, or nil if the source has none.
	SkewS       *float64 `json:"skew_s,omitempty"`
	SampleCount int      `json:"sample_count"`
	GoodCount   int      `json:"good_count"`
	// RateHz is measured between the earliest and the latest timestamp.
	RateHz float64 `json:"rate_hz"`
	// Problem is the last explanation of a quality that was not good, or else names timestamps out of order.
	Problem string `json:"problem,omitempty"`

	earliestMs, latestMs int64
}

// Probe reads the source of the device configuration at configPath until ctx or input ends, and stores
// no reading. It returns the report also if the input ends with an error.
func Probe(ctx context.Context, configPath string, input io.Reader, logger *slog.Logger) (*Report, error) {
	in := NewInput(input)
	source, err := loadSource(configPath, Options{Input: in, Logger: logger, Documents: &record.Documents{}})
	if err != nil {
		return nil, err
	}
	report := source.startProbe()
	if err = source.Run(ctx, discardSink{}); errors.Is(err, io.EOF) {
		err = nil
	}
	if in.stream != nil {
		err = cmp.Or(err, in.stream.GetAmbiguity())
	}
	if meter := source.advisor.meter; meter != nil {
		advice := meter.Advise()
		report.AdvisedResolutionMs, report.SavingPercent = advice.Resolution.Milliseconds(), advice.SavingPercent
	}
	if report.SkippedCount += in.GetSkippedCount(); report.SkippedCount > 0 {
		mapping := source.documents.ProposeMapping(source.format, source.channels)
		if mapping.String() != source.format.Mapping.String() {
			report.ProposedMapping = mapping
		}
	}
	return report, err
}

// Record passes each sample that the source delivers to observe, until ctx or the input ends. It stores no reading.
func (s *Source) Record(ctx context.Context, observe func(record.Sample)) error {
	s.startProbe().observe = observe
	return s.Run(ctx, discardSink{})
}

// ReadsInput reports whether the device configuration at configPath reads standard input.
func ReadsInput(configPath string) (bool, error) {
	source, err := loadSource(configPath, Options{Logger: slog.New(slog.DiscardHandler)})
	return err == nil && !source.reconnects, err
}

func (s *Source) startProbe() *Report {
	s.probe = &Report{Ignored: []string{}, isIgnored: map[string]bool{}}
	for _, channel := range s.channels {
		s.probe.Channels = append(s.probe.Channels, ChannelReport{
			Name: channel.Name, Address: channel.Address, Unit: channel.Unit, Type: table.KindNames[channel.Kind],
			Quality: "not_found",
		})
	}
	for _, column := range s.IgnoredColumns {
		s.probe.addIgnored(fmt.Sprintf("column %q of the channel list", column))
	}
	return s.probe
}

func (r *Report) addIgnored(description string) {
	if !r.isIgnored[description] && len(r.Ignored) < maxIgnoredCount {
		r.Ignored, r.isIgnored[description] = append(r.Ignored, description), true
	}
}

func (r *Report) setSkew(channelIndex int, skewMs int64) {
	r.Channels[channelIndex].SkewS = new(float64(skewMs) / 1000)
}

// addSample takes a reading, and the quality and value that it was converted to.
func (r *Report) addSample(w *rowWriter, sample record.Sample, quality schema.Quality, value schema.Value) {
	if r.observe != nil {
		r.observe(sample)
	}
	c, kind, timeMs := &r.Channels[sample.Channel], w.channels[sample.Channel].Kind, sample.Time.Ms
	c.Quality, c.Type = quality.String(), table.KindNames[kind]
	c.Time = time.UnixMilli(timeMs).UTC()
	c.Raw, c.Value = "", ""
	if sample.Quality == schema.Good {
		c.Raw = sample.Number.String()
	}
	if quality == schema.Good {
		c.Value = value.Format(kind)
		c.GoodCount++
	}
	if sample.Problem != nil {
		c.Problem = sample.Problem.Error()
	}
	if sample.Time.Kind == record.UnixTime {
		r.setSkew(sample.Channel, timeMs-w.sink.Now().UnixMilli())
		if timeMs <= c.latestMs && c.Problem == "" {
			c.Problem = "a timestamp is not later than an earlier one; if the input has several machines, set filter"
		}
	}
	c.SampleCount++
	c.earliestMs, c.latestMs = min(cmp.Or(c.earliestMs, timeMs), timeMs), max(c.latestMs, timeMs)
	if c.latestMs > c.earliestMs {
		c.RateHz = float64(c.SampleCount-1) * 1000 / float64(c.latestMs-c.earliestMs)
	}
}

// Check returns an error if a line was skipped or a channel has had no good value.
func (r *Report) Check() error {
	missingCount := 0
	for _, channel := range r.Channels {
		if channel.GoodCount == 0 {
			missingCount++
		}
	}
	switch {
	case missingCount > 0:
		return fmt.Errorf("%d of %d channels had no good value", missingCount, len(r.Channels))
	case r.SkippedCount > 0:
		return fmt.Errorf("skipped %d invalid lines or messages", r.SkippedCount)
	}
	return nil
}

// Print writes the report as a table.
func (r *Report) Print(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, "CHANNEL\tADDRESS\tRAW\tVALUE\tUNIT\tTYPE\tQUALITY\tTIME\tSKEW\tRATE\tGOOD\tPROBLEM")
	for _, c := range r.Channels {
		var timeText, skew, rate string
		if !c.Time.IsZero() {
			timeText = c.Time.Format("2006-01-02T15:04:05.000Z")
		}
		if c.SkewS != nil {
			skew = convertMilliseconds(*c.SkewS * 1000).Round(time.Millisecond).String()
		}
		if c.RateHz >= 1 {
			rate = fmt.Sprintf("%.1f/s", c.RateHz)
		} else if c.RateHz > 0 {
			rate = fmt.Sprint("every ", convertMilliseconds(1000/c.RateHz).Round(100*time.Millisecond))
		}
		cells := []string{
			c.Name, c.Address, c.Raw, c.Value, c.Unit, c.Type, c.Quality, timeText, skew, rate,
			fmt.Sprintf("%d/%d", c.GoodCount, c.SampleCount), c.Problem,
		}
		for index, cell := range cells {
			if strings.ContainsFunc(cell, unicode.IsControl) {
				cell = strconv.Quote(cell)
			}
			cells[index] = cmp.Or(cell, "-")
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	for _, description := range r.Ignored {
		fmt.Fprintln(writer, "Ignored:", description)
	}
	if r.ProposedMapping != nil {
		fmt.Fprintf(writer, "Check this proposal, add it to source, and probe again:\n  mapping: %v\n",
			r.ProposedMapping)
	}
	if r.SavingPercent > 0 {
		fmt.Fprintf(writer,
			"Timestamps take most of this device's bits: a source.time_resolution of %v would save %d%%\n",
			time.Duration(r.AdvisedResolutionMs)*time.Millisecond, r.SavingPercent)
	}
	return writer.Flush()
}

// discardSink is the Sink of a probe.
type discardSink struct{}

func (discardSink) Now() time.Time { return time.Now() }

func (discardSink) GetTimestampMs(timeMs int64) int64 { return timeMs }

func (discardSink) HasClusterTime() bool { return false }

func (discardSink) WriteScan(*assembler.Scan, bool) error { return nil }

func (discardSink) CanKeepRows() bool { return true }

func (discardSink) StartSession() {}

func (discardSink) ListContradicted([]device.Change) []device.Change { return nil }

func (discardSink) WaitUntilDurable(context.Context) error { return nil }

func (discardSink) HasEarlierSample(int, int64, time.Duration, schema.Quality, schema.Value) bool {
	return false
}

func (discardSink) ListEarlierTimes(int, int64, time.Duration, schema.Quality, schema.Value) []int64 {
	return nil
}

func (discardSink) GetNewestTimeMs(int) int64 { return 0 }

func (discardSink) SetSourceError(error) {}

func (discardSink) SkipSample(int, schema.Quality, schema.Value) bool { return false }

func (discardSink) AddSourceLosses(uint64) {}

func (discardSink) SetWithheld(int, bool) {}

func (discardSink) SetTimesEstimated(bool) {}

func (discardSink) SetResolutionAdvice(time.Duration, uint64) {}

func (discardSink) SetChannels([]schema.Channel) error { return nil }
