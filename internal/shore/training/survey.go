package training

import (
	"cmp"
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// maxSurveyedDeviceCount bounds the time and the memory of a survey. Weather reaches all devices.
	maxSurveyedDeviceCount = 64
	// minSpanRowCount leaves out the spans whose cost is mostly that of a keyframe.
	minSpanRowCount = 128
)

// span is a part of one device's history.
type span struct {
	history.SpanSummary
	device string
}

func (s *span) getSeconds() float64 { return float64(max(s.LastMs-s.FirstMs, 1)) / 1000 }

func (s *span) getBytesPerSecond() float64 { return float64(s.MinByteCount) / s.getSeconds() }

func (s *span) getRowsPerSecond() float64 { return float64(s.RowCount) / s.getSeconds() }

// survey describes the history of one channel list, from the index of its spans.
type survey struct {
	// spans descends in bytes per second.
	spans       []span
	deviceCount int
	rowCount    uint64
	// duration is the longest time that the spans of one lane of one device cover.
	duration time.Duration
}

// surveyHistory covers devices that are evenly spread over model.Devices, so that two surveys compare.
func surveyHistory(ctx context.Context, site *twin.Site, model *twin.ModelStatus) (*survey, error) {
	result := &survey{deviceCount: min(len(model.Devices), maxSurveyedDeviceCount)}
	for index := range result.deviceCount {
		device := model.Devices[index*len(model.Devices)/result.deviceCount]
		summaries, err := site.ListSpans(device, model.Schema)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		result.addDevice(device, summaries)
	}
	// A source can stamp its rows with any past time.
	result.duration = min(result.duration, site.GetTrafficTime())
	slices.SortStableFunc(result.spans, func(a, b span) int {
		return cmp.Compare(b.getBytesPerSecond(), a.getBytesPerSecond())
	})
	return result, nil
}

// addDevice takes summaries in ascending order of FirstMs.
func (s *survey) addDevice(device string, summaries []history.SpanSummary) {
	var coveredMs, endMs [schema.PriorityCount]int64
	for _, summary := range summaries {
		lane := summary.Priority
		coveredMs[lane] += max(summary.LastMs-max(summary.FirstMs, endMs[lane]), 0)
		endMs[lane] = max(endMs[lane], summary.LastMs)
		s.rowCount += summary.RowCount
		if summary.RowCount >= minSpanRowCount {
			s.spans = append(s.spans, span{summary, device})
		}
	}
	s.duration = max(s.duration, time.Duration(slices.Max(coveredMs[:]))*time.Millisecond)
}

// getOrigin returns the figures that a later survey is compared with. The peak is the mean of as many
// of the most expensive spans as there are devices, so one noisy device has little weight.
func (s *survey) getOrigin() twin.ModelOrigin {
	origin := twin.ModelOrigin{HistoryRowCount: s.rowCount}
	for index := range min(s.deviceCount, len(s.spans)) {
		origin.PeakBytesPerSecond += s.spans[index].getBytesPerSecond() / float64(s.deviceCount)
	}
	return origin
}
