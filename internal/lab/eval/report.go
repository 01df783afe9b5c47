package eval

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// sustainedSecondCount is the default lag limit of the lower priorities: a queue absorbs shorter peaks.
const sustainedSecondCount = 10

// meter counts payload bits by the second in which the readings were sampled.
type meter struct{ bitsBySecond map[int64]int64 }

func (m *meter) addBits(timeMs, bitCount int64) {
	if m.bitsBySecond == nil {
		m.bitsBySecond = map[int64]int64{}
	}
	m.bitsBySecond[timeMs/1000] += bitCount
}

// spreadBits divides a frame's bits among the seconds that it covers, as a pacer would.
func (m *meter) spreadBits(firstMs, lastMs, bitCount int64) {
	for secondCount := lastMs/1000 - firstMs/1000 + 1; secondCount > 0; secondCount-- {
		share := bitCount / secondCount
		m.addBits(firstMs+1000*(secondCount-1), share)
		bitCount -= share
	}
}

func (m *meter) merge(other *meter) {
	for second, bitCount := range other.bitsBySecond {
		m.addBits(1000*second, bitCount)
	}
}

// Rate is a payload rate, without the headers of packets.
type Rate struct {
	BitsPerReading float64 `json:"bits_per_reading"`
	MeanKbps       float64 `json:"kbps_mean"`
	// PeakKbps is the rate in the busiest second, which starts at PeakSecond.
	PeakKbps   float64 `json:"kbps_peak"`
	PeakSecond int64   `json:"peak_s"`
	// SustainedKbps is the rate in the busiest sustainedSecondCount seconds.
	SustainedKbps float64 `json:"kbps_peak_10s"`
}

// period describes the seconds over which rates are computed.
type period struct {
	secondCount int64
	// firstPeakSecond is the first second that counts towards a peak.
	firstPeakSecond int64
}

func (p period) getRate(readingCount int64, meters ...meter) Rate {
	var sum meter
	for index := range meters {
		sum.merge(&meters[index])
	}
	var totalBits, peakBits, peakSecond, sustainedBits int64
	for _, second := range slices.Sorted(maps.Keys(sum.bitsBySecond)) {
		bitCount := sum.bitsBySecond[second]
		totalBits += bitCount
		if second < p.firstPeakSecond {
			continue
		}
		if bitCount > peakBits {
			peakBits, peakSecond = bitCount, second
		}
		for offset := int64(1); offset < sustainedSecondCount; offset++ {
			bitCount += sum.bitsBySecond[second+offset]
		}
		sustainedBits = max(sustainedBits, bitCount)
	}
	return Rate{
		BitsPerReading: float64(totalBits) / float64(max(readingCount, 1)),
		MeanKbps:       float64(totalBits) / float64(1000*p.secondCount),
		PeakKbps:       float64(peakBits) / 1000,
		PeakSecond:     peakSecond,
		SustainedKbps:  float64(sustainedBits) / float64(1000*min(sustainedSecondCount, p.secondCount)),
	}
}

// LaneRates holds the rates of one priority's lanes.
type LaneRates struct {
	Nominal  Rate `json:"nominal"`
	MaxBound Rate `json:"max_bound"`
}

// Report is the result of Run.
type Report struct {
	DeviceCount           int     `json:"devices"`
	ReadingCount          int64   `json:"readings"`
	DurationS             int64   `json:"duration_s"`
	PayloadBitsPerReading float64 `json:"payload_bits_per_reading"`
	BoundViolations       int64   `json:"bound_violations"`
	// FrameBitsPerReading is the cost of the same frames outside the link's blocks, each with its own checksum.
	FrameBitsPerReading float64 `json:"frame_bits_per_reading"`
	IsTrained           bool    `json:"trained"`
	workload.DeliveryReport
	// SuppressedShare is the share of readings that needed no correction at the nominal bounds.
	SuppressedShare float64 `json:"suppressed_share"`
	// LaneRates covers all lanes.
	LaneRates
	// HighNominal has the high lanes at their nominal bounds and the others at max_bound.
	HighNominal Rate                 `json:"high_nominal"`
	Priorities  map[string]LaneRates `json:"priorities"`
	// Backfill is the cost of sending every row as backfill.
	Backfill Rate `json:"backfill"`
	// SustainedLinkKbps estimates the lowest link rate, with packet headers, at which history keeps up with the run.
	SustainedLinkKbps float64 `json:"sustained_link_kbps"`
	// Baselines holds bits per reading by name, and BaselineRates the same with the rates.
	Baselines     map[string]float64 `json:"baselines"`
	BaselineRates map[string]Rate    `json:"baseline_rates"`
}

func newReport(total *totals, w *workload.Workload, options Options) (*Report, error) {
	report := &Report{
		DeviceCount: len(w.Devices), DurationS: total.lastMs/1000 + 1, BoundViolations: total.violationCount,
		DeliveryReport: w.Delivery.GetReport(),
		Priorities:     map[string]LaneRates{}, Baselines: map[string]float64{}, BaselineRates: map[string]Rate{},
	}
	run := period{report.DurationS, int64(options.WidenAt.Seconds())}
	for priority, count := range total.readingCounts {
		report.ReadingCount += count
		report.Priorities[schema.Priority(priority).String()] = LaneRates{
			run.getRate(count, total.nominal[priority]), run.getRate(count, total.widest[priority]),
		}
	}
	if report.ReadingCount == 0 {
		return nil, errors.New("the workload has no readings")
	}
	if options.WidenAt < 0 || int64(options.WidenAt.Seconds()) >= report.DurationS {
		return nil, fmt.Errorf("the widening at %v is outside the run of %d s", options.WidenAt, report.DurationS)
	}
	getSiteRate := func(meters ...meter) Rate { return run.getRate(report.ReadingCount, meters...) }
	report.LaneRates = LaneRates{getSiteRate(total.nominal[:]...), getSiteRate(total.widest[:]...)}
	widened := total.widest
	if len(options.Models) > 0 {
		widened = total.besideNominalHigh
	}
	report.HighNominal = getSiteRate(total.nominal[schema.High], widened[schema.Normal], widened[schema.Low])
	report.Backfill = getSiteRate(total.backfill[:]...)
	widened[schema.High] = total.widest[schema.High]
	report.SustainedLinkKbps = findSustainedLinkKbps(report.DurationS, &total.nominal, &widened, &total.backfill)
	report.IsTrained = len(options.Models) > 0
	report.FrameBitsPerReading = float64(8*total.frameByteCount) / float64(report.ReadingCount)
	report.PayloadBitsPerReading = report.Nominal.BitsPerReading
	report.SuppressedShare = 1 - float64(total.correctionCount)/float64(report.ReadingCount)
	for name, baseline := range total.baselines {
		report.BaselineRates[name] = getSiteRate(*baseline)
		report.Baselines[name] = report.BaselineRates[name].BitsPerReading
	}
	return report, nil
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d devices, %d s, %d readings %s, %.1f%% suppressed, %d bound violations, %s\n\n",
		r.DeviceCount, r.DurationS, r.ReadingCount, r.Describe(), 100*r.SuppressedShare, r.BoundViolations,
		map[bool]string{false: "cold", true: "trained"}[r.IsTrained])
	fmt.Fprintln(table, "payload\tbits/reading\tmean kbps\tpeak 10 s kbps\tpeak 1 s kbps\tpeak at")
	writeRow := func(name string, rate Rate) {
		fmt.Fprintf(table, "%s\t%.3f\t%.1f\t%.1f\t%.1f\t%d s\n", name, rate.BitsPerReading, rate.MeanKbps,
			rate.SustainedKbps, rate.PeakKbps, rate.PeakSecond)
	}
	writeRow("nominal bounds", r.Nominal)
	for priority := range schema.Priority(schema.PriorityCount) {
		writeRow("  "+priority.String(), r.Priorities[priority.String()].Nominal)
	}
	writeRow("max_bound", r.MaxBound)
	for priority := range schema.Priority(schema.PriorityCount) {
		writeRow("  "+priority.String(), r.Priorities[priority.String()].MaxBound)
	}
	writeRow("high nominal, others max_bound", r.HighNominal)
	writeRow("as backfill", r.Backfill)
	for _, name := range slices.Sorted(maps.Keys(r.BaselineRates)) {
		writeRow("baseline "+name, r.BaselineRates[name])
	}
	fmt.Fprintf(table, "\nsustained link rate: about %.1f kbps, below which history falls behind in such weather\n",
		r.SustainedLinkKbps)
	return table.Flush()
}
