package truth

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// thresholdGrid makes thresholds and deadbands exact in binary and in 15 decimal digits.
const thresholdGrid = 1.0 / 256

// AlarmRule is a rule on one channel of every device, as the site takes it and as the checker does.
type AlarmRule struct {
	alarmrule.Rule
	Channel string
	Checked check.AlarmRule
}

// AlarmLevel places each channel's threshold at the highest Quantile among the first DeviceCount devices.
type AlarmLevel struct {
	Quantile    float64
	DeviceCount int
}

// RareAlarms is the level for a rule on every stream: about one stream in 50 crosses its threshold.
var RareAlarms = AlarmLevel{Quantile: 1, DeviceCount: 50}

// findQuantiles returns a quantile of each of a device's channels, by name.
func findQuantiles(w *workload.Workload, deviceIndex int, quantile float64) (map[string]float64, error) {
	source, err := w.OpenSource(deviceIndex)
	if err != nil {
		return nil, err
	}
	channels := w.Devices[deviceIndex].Channels
	readings := make([][]float64, len(channels))
	var row schema.RowTable
	for err = source.Next(&row); err == nil; err = source.Next(&row) {
		for index, value := range row.Values {
			number := value.Float()
			if channels[index].Kind != schema.Float {
				number = float64(int64(value))
			}
			if row.Qualities[index].IsGood() && math.Abs(number) < 1e6 {
				readings[index] = append(readings[index], number)
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	quantiles := map[string]float64{}
	for index, numbers := range readings {
		slices.Sort(numbers)
		if len(numbers) > 0 {
			quantiles[channels[index].Name] = numbers[int(quantile*float64(len(numbers)-1))]
		}
	}
	return quantiles, nil
}

// ListAlarmRules returns one rule for each channel of the first device. The rules differ in their delays and
// deadbands. Their names start with prefix.
func ListAlarmRules(w *workload.Workload, site, prefix string, level AlarmLevel) ([]AlarmRule, error) {
	thresholds := map[string]float64{}
	for deviceIndex := range min(level.DeviceCount, len(w.Devices)) {
		quantiles, err := findQuantiles(w, deviceIndex, level.Quantile)
		if err != nil {
			return nil, err
		}
		for name, number := range quantiles {
			if highest, found := thresholds[name]; !found || number > highest {
				thresholds[name] = number
			}
		}
	}
	var rules []AlarmRule
	for index, channel := range w.Devices[0].Channels {
		threshold := math.Round(thresholds[channel.Name]/thresholdGrid) * thresholdGrid
		rule := alarmrule.Rule{
			Name: fmt.Sprint(prefix, index), Condition: fmt.Sprintf("%s/*/%s > %v", site, channel.Name, threshold),
			OnDelay:  []time.Duration{0, 250 * time.Millisecond, 2 * time.Second}[index%3],
			OffDelay: []time.Duration{0, 0, 0, 300 * time.Millisecond}[index%4],
			Deadband: math.Ceil(min(channel.Bound, 1e3)*float64(index%5)/thresholdGrid) * thresholdGrid,
		}
		rules = append(rules, AlarmRule{rule, channel.Name, check.AlarmRule{
			Threshold: threshold, ClearThreshold: threshold - rule.Deadband,
			OnDelayMs: rule.OnDelay.Milliseconds(), OffDelayMs: rule.OffDelay.Milliseconds(),
		}})
	}
	return rules, nil
}

// ShownRaise is the raise that an alarm shows after an event.
type ShownRaise struct {
	TimeMs       int64
	Value, Bound float64
}

// ParseCorrection converts a corrected event at timeMs, whose comment ends with the time of its raise. before and
// after are those of the alarm's previous event and of this one.
func ParseCorrection(comment string, timeMs int64, before, after ShownRaise) (check.AlarmCorrection, error) {
	raised, err := time.Parse(time.RFC3339Nano, comment[strings.LastIndex(comment, " ")+1:])
	return check.AlarmCorrection{
		RaisedMs: raised.UnixMilli(), TimeMs: timeMs, Value: after.Value, Bound: after.Bound,
		HasValue: before.TimeMs == raised.UnixMilli() && after.TimeMs == timeMs,
	}, err
}
