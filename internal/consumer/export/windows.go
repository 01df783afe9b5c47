package export

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/table"
)

// windowRecord is one window of one stream. A statistic that it lacks is nil.
type windowRecord struct {
	Site    string `parquet:"site,dict" json:"site"`
	Device  string `parquet:"device,dict" json:"device"`
	Channel string `parquet:"channel,dict" json:"channel"`
	Unit    string `parquet:"unit,dict" json:"unit"`
	FromMs  int64  `parquet:"start,timestamp(millisecond)" json:"-"`
	ToMs    int64  `parquet:"end,timestamp(millisecond)" json:"-"`

	Mean         *float64 `parquet:"mean" json:"mean"`
	MeanBound    *float64 `parquet:"mean_bound" json:"mean_bound"`
	Minimum      *float64 `parquet:"minimum" json:"minimum"`
	Maximum      *float64 `parquet:"maximum" json:"maximum"`
	ExtremeBound *float64 `parquet:"extreme_bound" json:"extreme_bound"`
	Completeness float64  `parquet:"completeness" json:"completeness"`
	GoodCount    int64    `parquet:"good_count" json:"good_count"`
	BadCount     int64    `parquet:"bad_count" json:"bad_count"`

	MeanStatus       string `parquet:"mean_status,dict" json:"mean_status"`
	IsTimeEstimated  bool   `parquet:"time_estimated" json:"time_estimated"`
	TimeResolutionMs int64  `parquet:"time_resolution_ms" json:"time_resolution_ms"`
	Labels           string `parquet:"labels,dict,optional" json:"-"`

	Deviation      *float64 `parquet:"standard_deviation" json:"standard_deviation"`
	DeviationBound *float64 `parquet:"standard_deviation_bound" json:"standard_deviation_bound"`
	Increase       *float64 `parquet:"increase" json:"increase"`
	IncreaseBound  *float64 `parquet:"increase_bound" json:"increase_bound"`
	// States and UnknownStateSeconds are set for a code.
	States              []stateRecord `parquet:"states,list" json:"states"`
	UnknownStateSeconds *float64      `parquet:"unknown_state_seconds" json:"unknown_state_seconds"`
}

var meanStatusNames = map[apiv1.MeanStatus]string{
	apiv1.MeanStatus_MEAN_STATUS_NO_VALUE: "no_value", apiv1.MeanStatus_MEAN_STATUS_LINEAR: "linear",
	apiv1.MeanStatus_MEAN_STATUS_CIRCULAR: "circular", apiv1.MeanStatus_MEAN_STATUS_DISPERSED: "dispersed",
	apiv1.MeanStatus_MEAN_STATUS_CODE: "code",
}

// listWindowRecords points into page.
func listWindowRecords(page []*apiv1.WindowSeries, labels *labelTable) []windowRecord {
	records := make([]windowRecord, 0, countWindows(page))
	for _, series := range page {
		packed := series.GetPacked()
		r := windowRecord{
			Unit: series.Unit, ToMs: packed.GetFromMs(),
			TimeResolutionMs: series.TimeResolution.AsDuration().Milliseconds(),
		}
		r.Site, r.Device, _ = strings.Cut(series.Stream, "/")
		r.Device, r.Channel, _ = strings.Cut(r.Device, "/")
		r.Labels = labels.getLabels(r.Site, r.Device).object
		first := len(records)
		for index, status := range packed.GetMeanStatuses() {
			r.FromMs, r.ToMs = r.ToMs, r.ToMs+packed.LengthsMs[index]
			r.GoodCount, r.BadCount = int64(packed.GoodCounts[index]), int64(packed.BadCounts[index])
			r.Completeness, r.IsTimeEstimated = packed.Completeness[index], packed.TimesEstimated[index]
			r.Deviation, r.DeviationBound = findEstimate(packed.StandardDeviations, packed.StandardDeviationBounds,
				index)
			r.Increase, r.IncreaseBound = findEstimate(packed.Increases, packed.IncreaseBounds, index)
			records = append(records, r)
			record := &records[len(records)-1]
			if record.MeanStatus = meanStatusNames[status]; status == apiv1.MeanStatus_MEAN_STATUS_NO_VALUE {
				continue
			}
			record.Minimum, record.Maximum = &packed.Minimums[index], &packed.Maximums[index]
			record.ExtremeBound = &packed.ExtremeBounds[index]
			if status == apiv1.MeanStatus_MEAN_STATUS_LINEAR || status == apiv1.MeanStatus_MEAN_STATUS_CIRCULAR {
				record.Mean, record.MeanBound = &packed.Means[index], &packed.MeanBounds[index]
			}
		}
		addStates(records[first:], packed)
	}
	return records
}

// findEstimate returns the element at index of two packed columns, or nil if the window lacks the statistic.
func findEstimate(values, bounds []float64, index int) (value, bound *float64) {
	if index >= len(bounds) || bounds[index] < 0 {
		return nil, nil
	}
	return &values[index], &bounds[index]
}

func countWindows(page []*apiv1.WindowSeries) (count int) {
	for _, series := range page {
		count += len(series.GetPacked().GetLengthsMs())
	}
	return count
}

// windowEncoder writes one format. Its output is complete after close.
type windowEncoder struct {
	encode func(page []*apiv1.WindowSeries) error
	close  func() error
}

// WriteWindows is Write for windows. The text formats have their times in the query's zone.
func WriteWindows(
	ctx context.Context, c *client.Client, query client.WindowQuery, options Options, output io.Writer,
	report func(float64, int64),
) error {
	location, err := table.ParseTimezone(cmp.Or(query.Timezone, "UTC"))
	if err != nil {
		return err
	}
	if options.labels, err = readLabels(ctx, c, query.Patterns); err != nil {
		return err
	}
	var target windowEncoder
	switch strings.ToLower(options.Format) {
	case "csv":
		target = newWindowCSVEncoder(output, options, location)
	case "jsonl":
		target = newWindowJSONEncoder(output, &options.labels, location)
	case "parquet":
		target = newWindowParquetEncoder(output, &options.labels)
	default:
		return fmt.Errorf("format %q of windows is not csv, jsonl or parquet", options.Format)
	}
	recordCount := int64(0)
	query.IsPacked = true
	err = c.ReadWindows(ctx, query, func(page []*apiv1.WindowSeries, progress float64) error {
		recordCount += int64(countWindows(page))
		report(min(progress, math.Nextafter(1, 0)), recordCount)
		return target.encode(page)
	})
	if _, isPartial := errors.AsType[*client.PartialError](err); err != nil && !isPartial {
		return err
	}
	report(1, recordCount)
	return cmp.Or(target.close(), err)
}

func newWindowCSVEncoder(output io.Writer, options Options, location *time.Location) windowEncoder {
	writer := options.newCSVWriter(output)
	// An error of Write is sticky, and Error reports it.
	_ = writer.Write(append([]string{
		"site", "device", "channel", "unit", "start", "end", "local_start", "mean", "mean_bound", "minimum", "maximum",
		"extreme_bound", "completeness", "good_count", "bad_count", "mean_status", "time_estimated",
		"time_resolution_ms", "standard_deviation", "standard_deviation_bound", "increase", "increase_bound", "states",
		"unknown_state_seconds",
	}, options.labels.header...))
	formatOptional := func(number *float64) string {
		if number == nil {
			return ""
		}
		return options.formatFloat(*number)
	}
	return windowEncoder{
		encode: func(page []*apiv1.WindowSeries) error {
			for _, r := range listWindowRecords(page, &options.labels) {
				start, end := time.UnixMilli(r.FromMs).In(location), time.UnixMilli(r.ToMs).In(location)
				_ = writer.Write(append([]string{
					table.EscapeFormula(r.Site), table.EscapeFormula(r.Device), table.EscapeFormula(r.Channel),
					table.EscapeFormula(r.Unit), start.Format(TimeLayout), end.Format(TimeLayout),
					start.Format(time.DateTime), formatOptional(r.Mean), formatOptional(r.MeanBound),
					formatOptional(r.Minimum), formatOptional(r.Maximum), formatOptional(r.ExtremeBound),
					options.formatFloat(r.Completeness), strconv.FormatInt(r.GoodCount, 10),
					strconv.FormatInt(r.BadCount, 10), r.MeanStatus, strconv.FormatBool(r.IsTimeEstimated),
					strconv.FormatInt(r.TimeResolutionMs, 10), formatOptional(r.Deviation),
					formatOptional(r.DeviationBound), formatOptional(r.Increase), formatOptional(r.IncreaseBound),
					options.formatStates(r.States), formatOptional(r.UnknownStateSeconds),
				}, options.labels.getLabels(r.Site, r.Device).cells...))
			}
			return writer.Error()
		},
		close: csvEncoder{writer: writer}.close,
	}
}

func newWindowJSONEncoder(output io.Writer, labels *labelTable, location *time.Location) windowEncoder {
	buffer := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffer)
	return windowEncoder{
		encode: func(page []*apiv1.WindowSeries) error {
			for _, r := range listWindowRecords(page, labels) {
				if err := encoder.Encode(struct {
					Start string `json:"start"`
					End   string `json:"end"`
					windowRecord
					LabelObject json.RawMessage `json:"labels,omitempty"`
				}{
					time.UnixMilli(r.FromMs).In(location).Format(TimeLayout),
					time.UnixMilli(r.ToMs).In(location).Format(TimeLayout), r, json.RawMessage(r.Labels),
				}); err != nil {
					return err
				}
			}
			return nil
		},
		close: buffer.Flush,
	}
}
