// Package export writes history and its windows as CSV, JSON Lines or Parquet, in bounded memory.
// Each format but wide-csv has one record per sample and one per gap; docs/format/export.md lists the columns.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// TimeLayout formats a time with its offset, to the millisecond.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// record is a sample, or a gap from TimeMs to gapEndMs.
type record struct {
	stream, unit string
	kind         client.Kind
	labels       deviceLabels
	// timeResolutionMs is that of a sample, and 0 for a gap.
	timeResolutionMs int64
	client.HistorySample
	// label is the sample's quality, followed by "_time_estimated" if that applies, or "gap_" and
	// the gap's reason.
	label          string
	gapEndMs       int64
	isGapUncertain bool
}

func (r *record) isGap() bool { return r.Quality == client.Absent }

// formatDispute returns the stored number of a disputed held sample, or the start of the range that r ends.
func (o Options) formatDispute(r *record) (value, since string) {
	if startMs, endsDispute := r.GetDisputeStartMs(); endsDispute {
		return "", o.formatTime(startMs)
	} else if r.Quality == client.Disputed {
		return r.Number.Format(r.kind), ""
	}
	return "", ""
}

// encoder writes one format. Its output is complete after close.
type encoder interface {
	encode(*record) error
	close() error
}

var encoders = map[string]func(io.Writer, Options) encoder{
	"csv": newCSVEncoder, "wide-csv": newWideEncoder, "jsonl": newJSONEncoder, "parquet": newParquetEncoder,
}

// Write reads query and writes it to output. It calls report with
// the share that is complete, which is 1 only in the last call, and the number of records so far.
// With a client.PartialError, the output is complete for the other sites.
func Write(
	ctx context.Context, c *client.Client, query client.Query, options Options, output io.Writer,
	report func(float64, int64),
) error {
	newEncoder, found := encoders[strings.ToLower(options.Format)]
	if !found {
		return fmt.Errorf("format %q is not csv, wide-csv, jsonl or parquet", options.Format)
	}
	var err error
	if options.labels, err = readLabels(ctx, c, query.Patterns); err != nil {
		return err
	}
	target, recordCount := newEncoder(output, options), int64(0)
	err = c.ReadHistory(ctx, query, func(series *client.Series) error {
		recordCount += int64(len(series.Samples) + len(series.Gaps))
		report(min(series.Progress, math.Nextafter(1, 0)), recordCount)
		return encodeSeries(target, series, options.labels.getLabels(series.Site, series.Device))
	})
	if _, isPartial := errors.AsType[*client.PartialError](err); err != nil && !isPartial {
		return err
	}
	report(1, recordCount)
	return cmp.Or(target.close(), err)
}

// encodeSeries merges the samples and gaps by time.
func encodeSeries(target encoder, series *client.Series, labels deviceLabels) error {
	r := record{
		stream: pattern.JoinStream(series.Site, series.Device, series.Channel), unit: series.Unit, kind: series.Kind,
		labels: labels,
	}
	for samples, gaps := series.Samples, series.Gaps; len(samples)+len(gaps) > 0; {
		if len(gaps) > 0 && (len(samples) == 0 || gaps[0].GetFrom().AsTime().UnixMilli() < samples[0].TimeMs) {
			r.HistorySample = client.HistorySample{TimeMs: gaps[0].GetFrom().AsTime().UnixMilli()}
			r.gapEndMs, r.timeResolutionMs = gaps[0].GetTo().AsTime().UnixMilli(), 0
			r.isGapUncertain = gaps[0].GetUncertain()
			r.label, gaps = strings.ToLower(strings.Replace(gaps[0].GetReason().String(), "_REASON", "", 1)), gaps[1:]
		} else {
			r.HistorySample, samples = samples[0], samples[1:]
			r.label, r.timeResolutionMs = r.Quality.String(), series.TimeResolution.Milliseconds()
			if r.IsTimeEstimated {
				r.label += "_time_estimated"
			}
		}
		if err := target.encode(&r); err != nil {
			return err
		}
	}
	return nil
}
