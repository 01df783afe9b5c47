package workload

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// scanMs is the time between the rows of a turbine with slow tags. Each tag's interval is a multiple of it.
const scanMs = 1000

// tag is one channel of a turbine that reports at 1 Hz and slower, as through a SCADA server.
type tag struct {
	sensor
	// drift is the standard deviation of the tag's own slow variation, which no other channel explains.
	drift float64
	// changeProbability is the chance per sample that an exact tag moves to another of its states.
	changeProbability float64
}

const (
	driftTimeConstantS = 300
	tagStateCount      = 8
)

// listTags returns count tags: the turbine's sensors, the high ones first if not all fit, and then further tags.
func listTags(count int) []tag {
	ordered := slices.Clone(sensors)
	if count < len(sensors) {
		slices.SortStableFunc(ordered, func(a, b sensor) int { return cmp.Compare(a.Priority, b.Priority) })
	}
	var tags []tag
	for _, measured := range ordered[:min(count, len(ordered))] {
		measured.Interval = time.Second
		if measured.Priority == schema.Low {
			measured.Interval = 10 * time.Second
		}
		tags = append(tags, tag{sensor: measured})
	}
	for index := len(tags); index < count; index++ {
		tags = append(tags, newAuxiliaryTag(index))
	}
	return tags
}

// newAuxiliaryTag returns a tag of a subsystem that the turbine model lacks. Of every ten, two follow a fast quantity
// and one is a status word, at 1 Hz; five are temperatures and pressures, every 10 s; and a counter and a set point
// are sampled every minute.
func newAuxiliaryTag(index int) (t tag) {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	gain, offset := 0.3+random.Float64(), 40*random.Float64()
	getName := func(quantity string) string { return fmt.Sprintf("%s_%04d", quantity, index+1) }
	interval := time.Second
	switch index % 10 {
	case 0:
		t.drift = 3
		t.sensor = newSensor(getName("current"), "A", schema.Normal, 1, 0.25, func(t *turbine) float64 {
			return offset + gain*t.power/50
		})
	case 1:
		t.drift = 0.3
		t.sensor = newSensor(getName("vibration"), "mm/s", schema.Normal, 0.1, 0.3, func(t *turbine) float64 {
			return gain * (t.rotorSpeed + 0.25*t.wind.sigma*math.Abs(1.5+t.roughness[index/10%len(t.roughness)].value))
		})
	case 2:
		t.changeProbability = 1.0 / 600
		t.sensor = newExactSensor(getName("status"), "", schema.Normal, schema.Int, func(*turbine) float64 { return 0 })
	case 3, 4, 5:
		t.drift, interval = 1, 10*time.Second
		t.sensor = newSensor(getName("temperature"), "degC", schema.Low, 0.2, 0.15, func(t *turbine) float64 {
			return t.ambientTemperature + offset + gain*(10*t.fastHeat+25*t.slowHeat)
		})
	case 6, 7:
		t.drift, interval = 0.5, 10*time.Second
		t.sensor = newSensor(getName("pressure"), "bar", schema.Low, 0.1, 0.25, func(t *turbine) float64 {
			return offset + gain*t.rotorSpeed
		})
	case 8:
		interval = time.Minute
		t.sensor = newCounter(getName("counter"), "", func(t *turbine) float64 { return gain * t.energy / 10 })
	default:
		t.changeProbability, interval = 1.0/1000, time.Minute
		t.sensor = newExactSensor(getName("set_point"), "", schema.Low, schema.Int, func(*turbine) float64 {
			return 10 * offset
		})
	}
	t.Interval = interval
	return t
}

// tagSource samples a turbine's tags. Turbines scan at different phases of a second, and of the longer intervals.
// The first row has every tag.
type tagSource struct {
	*turbineSource
	// states holds each tag's drift, in units of tag.drift, or the state of an exact tag.
	states []float64
	// scanIndex counts the scans, from a number that sets the phase of the longer intervals.
	scanIndex  int64
	hasScanned bool
}

func newTagSource(source *turbineSource) *tagSource {
	s := &tagSource{turbineSource: source, states: make([]float64, len(source.farm.tags))}
	s.noiseState.Seed(s.noiseSeed, 0)
	s.scanIndex = s.noise.Int64N(time.Minute.Milliseconds() / scanMs)
	for index := range s.states {
		if s.farm.tags[index].drift > 0 {
			s.states[index] = s.noise.NormFloat64()
		}
	}
	_ = source.SkipTo(tickMs * s.noise.Int64N(scanMs/tickMs)) // It cannot fail.
	return s
}

func (s *tagSource) Next(row *schema.RowTable) error {
	if s.timeMs >= s.endMs {
		return io.EOF
	}
	row.Reset(len(s.states))
	qualities, values := row.AppendRow(s.timeMs)
	for index := range s.farm.tags {
		t := &s.farm.tags[index]
		if !s.hasScanned || s.scanIndex%(t.Interval.Milliseconds()/scanMs) == 0 {
			qualities[index], values[index] = schema.Good, s.sampleTag(t, &s.states[index])
		}
	}
	s.scanIndex, s.hasScanned = s.scanIndex+1, true
	return s.turbineSource.SkipTo(s.timeMs + scanMs)
}

func (s *tagSource) sampleTag(t *tag, state *float64) schema.Value {
	number := t.measure(s.turbine)
	if t.Kind != schema.Float {
		if t.changeProbability > 0 && s.noise.Float64() < t.changeProbability {
			*state = float64(s.noise.IntN(tagStateCount))
		}
		return schema.Value(int64(number + *state))
	}
	if t.drift > 0 {
		retention := driftTimeConstantS / (driftTimeConstantS + t.Interval.Seconds())
		*state = retention**state + math.Sqrt(1-retention*retention)*s.noise.NormFloat64()
	}
	return t.quantize(number + t.drift**state + t.noise*s.turbine.noiseFactor*s.noise.NormFloat64())
}

// SkipTo generates the rows that it skips, because a tag's state depends on all of them.
func (s *tagSource) SkipTo(timeMs int64) error {
	for row := new(schema.RowTable); s.timeMs < min(timeMs, s.endMs); {
		if err := s.Next(row); err != nil {
			return err
		}
	}
	return nil
}
