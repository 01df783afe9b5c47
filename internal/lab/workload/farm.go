package workload

import (
	"io"
	"math/rand/v2"

	"twinsync.example/twinsync/internal/schema"
)

// farm holds what the sources of a built-in workload share.
type farm struct {
	seed      uint64
	weather   weather
	badInputs bool
	surge     surge
	// timestamps is empty if all samples of a tick have its time.
	timestamps timestampKind
	// tags, unless it is nil, replaces the sensors at 10 Hz.
	tags []tag
}

// surge adds noise with a deviation of boundCount bounds to every float channel of every turbine at
// once, from startMs until endMs. Unlike a front, it is a step of demand with a known time.
type surge struct {
	boundCount     float64
	startMs, endMs int64
}

// turbineSource samples one simulated turbine at every tick.
type turbineSource struct {
	farm    *farm
	turbine *turbine
	// Sensor noise is seeded anew at every tick, so SkipTo need not draw it.
	noiseSeed    uint64
	noiseState   *rand.PCG
	noise        *rand.Rand
	hasBadInputs bool
	timeMs       int64
	endMs        int64
}

func (f *farm) newSource(deviceIndex int, endMs int64) *turbineSource {
	noiseState := new(rand.PCG)
	return &turbineSource{
		farm: f, turbine: newTurbine(f.seed, deviceIndex), hasBadInputs: f.hasBadInputs(deviceIndex), endMs: endMs,
		noiseSeed: mixSeed(^f.seed, uint64(deviceIndex)), noiseState: noiseState, noise: rand.New(noiseState),
	}
}

func (s *turbineSource) Next(row *schema.RowTable) error {
	if s.timeMs >= s.endMs {
		return io.EOF
	}
	row.Reset(len(sensors))
	qualities, values := row.AppendRow(s.timeMs)
	s.noiseState.Seed(s.noiseSeed, mixSeed(s.noiseSeed, uint64(s.timeMs)))
	for index := range sensors {
		sensor := &sensors[index]
		qualities[index] = schema.Good
		number := sensor.measure(s.turbine)
		if sensor.Kind != schema.Float {
			values[index] = schema.Value(int64(number))
			continue
		}
		number += sensor.noise * s.turbine.noiseFactor * s.noise.NormFloat64()
		if surge := &s.farm.surge; s.timeMs >= surge.startMs && s.timeMs < surge.endMs {
			number += surge.boundCount * sensor.Bound * s.noise.NormFloat64()
		}
		values[index] = sensor.quantize(number)
	}
	if s.hasBadInputs {
		injectBadInputs(s.timeMs/tickMs, qualities, values)
	}
	s.advance()
	return nil
}

func (s *turbineSource) SkipTo(timeMs int64) error {
	for s.timeMs < min(timeMs, s.endMs) {
		s.advance()
	}
	return nil
}

func (s *turbineSource) advance() {
	s.timeMs += tickMs
	s.turbine.advance(s.farm.weather.getIntensity(float64(s.timeMs)/1000, s.turbine.position))
}
