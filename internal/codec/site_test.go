package codec

import (
	"context"
	"fmt"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
)

// testSchema has a high lane, and a normal one that follows it.
var testSchema = func() *schema.Schema {
	var channels []schema.Channel
	for index := range 9 {
		channel := newFloatChannel(0.5)
		channel.Name, channel.Priority = fmt.Sprint("channel", index), schema.Priority(numeric.ToInt(index >= 3))
		channels = append(channels, channel)
	}
	result, err := schema.New(append(channels, schema.Channel{
		Name: "counter", Kind: schema.Uint, Priority: schema.Normal,
	}))
	if err != nil {
		panic(err)
	}
	return result
}()

// siteSignal generates the readings of a device with testSchema.
type siteSignal struct {
	gain float64
	// isForeign gives the channels other relations.
	isForeign  bool
	noise      signal.Noise
	oscillator [3]signal.Resonator
	row        int
}

// generate returns the next rowCount rows of each lane.
func (s *siteSignal) generate(rowCount int) (run train.Run) {
	run[schema.High].Width, run[schema.Normal].Width = 3, 7
	for range rowCount {
		s.row++
		var x [3]float64
		for index := range x {
			x[index] = s.oscillator[index].Advance(float64(s.gain * s.noise.GetNoise()))
		}
		if s.isForeign && s.row%2 == 0 {
			x = [3]float64{-x[0], x[1], -x[2]}
		}
		lanes := [][]float64{
			{x[0], x[1], x[0] - x[1]},
			{x[0] + x[1], x[2], x[0] - x[2], x[1] + x[2], float64(s.row * 7 % 360), 20, 0},
		}
		for priority, numbers := range lanes {
			qualities, values := run[priority].AppendRow(1_800_000_000_000 + int64(100*s.row))
			for column, number := range numbers {
				qualities[column], values[column] = schema.Good, schema.FloatValue(number)
			}
			if priority == int(schema.Normal) {
				values[len(values)-1] = schema.Value(s.row / 10)
			}
		}
	}
	return run
}

func trainTestModel(seed uint64, signals ...siteSignal) ([]byte, error) {
	var runs []train.Run
	for index := range 4 * len(signals) {
		s := signals[index%len(signals)]
		s.noise = signal.NewNoise(100*seed + uint64(index))
		runs = append(runs, s.generate(1000))
	}
	return train.Train(context.Background(), testSchema, runs, train.Options{Effort: 0.1, WorkerCount: 2})
}

func parseTestModel(t failer, data []byte, err error) *Model {
	t.Helper()
	if err != nil {
		t.Fatalf("no model: %v", err)
	}
	model, err := ParseModel(data)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return model
}

// site sends the high and the normal lane of one device.
type site struct {
	siteSignal
	lanes [2]*segment
	// pending holds the rows of normal that are not sent yet.
	pending schema.RowTable
}

func newSite(model *Model, seed uint64) *site {
	s := &site{siteSignal: siteSignal{gain: 12, noise: signal.NewNoise(seed)}}
	for priority := range s.lanes {
		s.lanes[priority] = newSegment(testSchema.Lanes[priority].Channels...)
	}
	s.lanes[schema.Normal].high = s.lanes[schema.High]
	s.setModels(model)
	return s
}

func resolveAmong(models ...*Model) ModelResolver {
	return func(hash ModelHash) (*Model, error) {
		for _, model := range models {
			if model != nil && model.GetHash() == hash {
				return model, nil
			}
		}
		return nil, ErrModelUnknown
	}
}

// setModels offers the first model to the encoders, and all to the decoders.
func (s *site) setModels(models ...*Model) {
	for _, lane := range s.lanes {
		lane.encoder.SetModel(models[0])
		lane.decoder.SetModelResolver(resolveAmong(models...))
	}
}

// send sends 48 rows of high in frames of 8, and then normal's with p. change may alter each frame's rows.
func (s *site) send(t failer, p schema.Parameters, change func(*schema.RowTable)) (bitCounts [2]int) {
	t.Helper()
	high, pending := s.lanes[schema.High], &s.pending
	pending.Reset(7)
	for range 6 {
		run := s.generate(8)
		rows := &run[schema.Normal]
		pending.Times, pending.Values = append(pending.Times, rows.Times...), append(pending.Values, rows.Values...)
		pending.Qualities = append(pending.Qualities, rows.Qualities...)
		if change != nil {
			change(&run[schema.High])
		}
		bitCounts[schema.High] += high.sendFrame(t, &run[schema.High], schema.Parameters{})
		high.encoder.ConfirmFrames(uint64(len(high.frames)))
	}
	if p.Decimated {
		pending.Times, pending.Values = pending.Times[47:], pending.Values[47*7:]
		pending.Qualities = pending.Qualities[47*7:]
	}
	if change != nil {
		change(pending)
	}
	bitCounts[schema.Normal] = s.lanes[schema.Normal].sendFrame(t, pending, p)
	return bitCounts
}

// measure returns the bits per row of each lane over frameCount frames of normal.
func (s *site) measure(t failer, frameCount int, p schema.Parameters) (bits [2]float64) {
	t.Helper()
	for range frameCount {
		for priority, count := range s.send(t, p, nil) {
			bits[priority] += float64(count) / float64(48*frameCount)
		}
	}
	return bits
}

// sendMixedSite uses every element of the format that involves a model.
func sendMixedSite(t failer, model *Model, seed uint64, isRestoring bool) *site {
	t.Helper()
	s, noise := newSite(model, seed), signal.NewNoise(seed+1)
	s.lanes[0].isRestoring, s.lanes[1].isRestoring = isRestoring, isRestoring
	for frame := range 36 {
		s.gain, s.isForeign = []float64{12, 1, 12}[frame/4%3], frame >= 24 && frame < 28
		p := schema.Parameters{Level: []uint8{0, 4, 4, 1}[frame/3%4], Decimated: frame%12 == 7 || frame%12 == 8}
		if frame%10 == 4 {
			p.Overrides = []schema.Override{{Channel: 0, Guards: []float64{-3, 0}}, {Channel: 2, LeaseBound: 0.125}}
		}
		s.send(t, p, func(rows *schema.RowTable) {
			if cell := int(noise.Uint64() % 600); cell < len(rows.Values) {
				rows.Qualities[cell], rows.Values[cell] = schema.Quality(cell%4), 0
			}
		})
	}
	return s
}
