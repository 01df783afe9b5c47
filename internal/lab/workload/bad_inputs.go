package workload

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// badInputSpacing gives every tenth turbine bad inputs, starting with the first.
	badInputSpacing = 10
	// badInputPeriod is the number of ticks after which the faults repeat.
	badInputPeriod = 300
	slowInterval   = 15 * time.Second
)

// sample is a reading that a badInput can change. bound is the channel's unscaled bound.
type sample struct {
	quality schema.Quality
	value   schema.Value
	bound   float64
}

func (s *sample) addBounds(boundCount float64) {
	s.value = schema.FloatValue(s.value.Float() + boundCount*s.bound)
}

// badInput replaces the readings of one channel with a kind that breaks telemetry systems.
type badInput struct {
	channelIndex int
	apply        func(tick int64, s *sample)
}

var (
	slowChannelIndex = findSensor("transformer_temperature")
	extremeValues    = []float64{1e308, 0, -1e308, 5e-324, -2.2e-308, math.MaxFloat64, 1e18, 1e18 + 128, 1}
)

var badInputs = []badInput{
	// Two faulty samples in a channel from which others can be predicted.
	{findSensor("generator_speed"), func(tick int64, s *sample) {
		if tick%50 == 20 || tick%50 == 21 {
			*s = sample{quality: schema.SensorFault}
		}
	}},
	{findSensor("wind_speed_backup"), func(tick int64, s *sample) {
		if tick%badInputPeriod >= 200 {
			*s = sample{quality: schema.NoData}
		}
	}},
	// A drift of 1% of the bound per sample, a lasting step and a one-sample spike.
	{
		findSensor("nacelle_temperature"),
		func(tick int64, s *sample) { s.value = schema.FloatValue(20 + 0.01*s.bound*float64(tick)) },
	},
	{findSensor("shaft_torque"), func(tick int64, s *sample) { s.addBounds(float64(500 * (tick / 100 % 2))) }},
	{findSensor("active_power"), func(tick int64, s *sample) {
		if tick%70 == 35 {
			s.addBounds(1e5)
		}
	}},
	// The largest and smallest numbers, and numbers whose spacing exceeds the bound.
	{findSensor("dc_link_voltage"), func(tick int64, s *sample) {
		if index := int(tick%badInputPeriod) - 50; index >= 0 && index < len(extremeValues) {
			s.value = schema.FloatValue(extremeValues[index])
		}
	}},
	// A counter above 2^53 that rolls over after 10 s, and an alarm that lasts one sample.
	{findSensor("energy_counter"), func(tick int64, s *sample) { s.value = schema.Value(3 * (tick - 100)) }},
	{findSensor("alarm_code"), func(tick int64, s *sample) {
		if tick%40 == 13 {
			s.value = schema.Value(9000 + tick/40)
		}
	}},
	// A constant channel, one that stops for half of the period, and a slow one.
	{findSensor("ambient_temperature"), func(_ int64, s *sample) { s.value = schema.FloatValue(11.5) }},
	{findSensor("wave_elevation"), func(tick int64, s *sample) {
		if tick%badInputPeriod >= badInputPeriod/2 {
			*s = sample{}
		}
	}},
	{slowChannelIndex, func(tick int64, s *sample) {
		if tick%(slowInterval.Milliseconds()/tickMs) != 0 {
			*s = sample{}
		}
	}},
}

func findSensor(name string) int {
	return slices.IndexFunc(sensors, func(s sensor) bool { return s.Name == name })
}

func (f *farm) hasBadInputs(deviceIndex int) bool {
	return f.badInputs && deviceIndex%badInputSpacing == 0
}

func injectBadInputs(tick int64, qualities []schema.Quality, values []schema.Value) {
	for _, input := range badInputs {
		index := input.channelIndex
		reading := sample{qualities[index], values[index], sensors[index].Bound}
		input.apply(tick, &reading)
		qualities[index], values[index] = reading.quality, reading.value
	}
}
