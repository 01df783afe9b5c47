package codec

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// flagWidenedSamples makes all numbers of column 0 but the last one held, if any is.
func flagWidenedSamples(rows *schema.RowTable) {
	var cells []int
	hasHeld := false
	for cell := 0; cell < len(rows.Qualities); cell += rows.Width {
		if rows.Qualities[cell].IsGood() {
			cells, hasHeld = append(cells, cell), hasHeld || rows.Qualities[cell] == schema.Held
		}
	}
	for index := 0; hasHeld && index < len(cells)-1; index++ {
		rows.Qualities[cells[index]] = schema.Held
	}
}

func TestHeldSamplesAndDisputeMarksHaveAFixedEncoding(t *testing.T) {
	channels := []schema.Channel{{Name: "speed", Bound: 0.5, MaxBound: 2}, {Name: "state", Kind: schema.Int}}
	choices := []schema.Quality{
		schema.Good, schema.SensorFault, schema.NoData, schema.Absent, schema.Held, schema.Held, schema.DisputeMark,
	}
	random, digest := rand.New(rand.NewPCG(1, 2)), crc32.NewIEEE()
	// The first mark is in the keyframe, in a frame with a new level, or in one without.
	for firstMarkedFrame := range 4 {
		encoder, decoder := NewEncoder(channels, 1), NewDecoder(channels, 1)
		for frameIndex := range 40 {
			sent := schema.RowTable{Width: len(channels)}
			for row := range 16 {
				qualities, values := sent.AppendRow(int64(1000 + 1600*frameIndex + 100*row))
				qualities[0], qualities[1] = choices[random.IntN(3)], choices[random.IntN(4)]
				if frameIndex >= firstMarkedFrame {
					qualities[random.IntN(2)] = choices[4+random.IntN(3)]
				}
				for column, quality := range qualities {
					if quality.IsGood() && column == 0 {
						values[column] = schema.FloatValue(float64(random.IntN(9)))
					} else if quality.HasValue() {
						values[column] = schema.Value(random.IntN(5000))
					}
				}
			}
			frame := encoder.Encode(nil, &sent, schema.Parameters{Level: uint8(frameIndex / 2 % 2)})
			digest.Write(frame)
			var decoded schema.RowTable
			expect.Equal(t, "level", expect.Must(decoder.Decode(frame, &decoded)).Level, uint8(frameIndex/2%2))
			if frameIndex/2%2 == 1 {
				flagWidenedSamples(&sent)
			}
			expect.Equal(t, "qualities", decoded.Qualities, sent.Qualities)
			for cell, value := range sent.Values {
				if cell%2 == 1 || !sent.Qualities[cell].IsGood() {
					expect.Equal(t, "exact value", decoded.Values[cell], value)
				} else if difference := value.Float() - decoded.Values[cell].Float(); max(difference, -difference) > 1 {
					t.Fatalf("the value of cell %d is off by %v", cell, difference)
				}
			}
			decoder = expect.Must(RestoreDecoder(channels, decoder.AppendState(nil)))
		}
	}
	expect.Equal(t, "CRC-32 of the frames", digest.Sum32(), 2628590006)
}
