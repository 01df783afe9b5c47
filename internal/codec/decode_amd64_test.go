package codec

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"testing"

	"golang.org/x/sys/cpu"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// checkSameDecoding decodes frame from state with and without assembly. Replicas on different
// CPUs must agree on invalid frames too.
func checkSameDecoding(t *testing.T, channels []schema.Channel, state, frame []byte) {
	t.Helper()
	defer func(hasAVX bool) { cpu.X86.HasAVX = hasAVX }(cpu.X86.HasAVX)
	var results [2]struct {
		rows    schema.Block
		state   []byte
		failure string
	}
	for index := range results {
		decoder, result := expect.Must(RestoreDecoder(channels, state)), &results[index]
		_, err := decoder.Decode(frame, &result.rows)
		result.state, result.failure, cpu.X86.HasAVX = decoder.AppendState(nil), fmt.Sprint(err), false
	}
	if !reflect.DeepEqual(results[0], results[1]) {
		t.Fatalf("frame %x decodes differently with assembly (error %s) and without (error %s)", frame, results[0].failure, results[1].failure)
	}
}

// The channels fill three groups and range from idle to tens of steps a sample, with changes of regime.
func TestAssemblyDecoderMatchesTheGenericOne(t *testing.T) {
	channels := make([]schema.Channel, 2*groupSize+5)
	for index := range channels {
		channels[index] = newFloatChannel(math.Pow(1.3, float64(index%30-12)))
	}
	channels[3], channels[4] = schema.Channel{}, newFloatChannel(1e300)
	s, noise := newSegment(channels...), newNoiseSource(7)
	var oscillator resonator
	var rows schema.Block
	for frameIndex := range 400 {
		rows.Reset(len(channels))
		for row := range 4 {
			qualities, values := rows.AppendRow(int64(4*frameIndex + row))
			gain := float64(1 + 5*(frameIndex/70%2))
			wave := oscillator.advance(gain * noise.getNoise())
			for index := range values {
				qualities[index], values[index] = schema.Good, schema.FloatValue(wave+0.2*gain*noise.getNoise())
			}
			values[4] = schema.FloatValue(math.MaxFloat64 - 1e300*math.Abs(wave))
			absent := noise.Uint64() % uint64(len(channels))
			qualities[absent], values[absent] = schema.Absent, 0
		}
		state := s.decoder.AppendState(nil)
		s.sendFrame(t, &rows, schema.Parameters{Level: uint8(frameIndex / 150)})
		frame := bytes.Clone(s.frames[frameIndex])
		checkSameDecoding(t, channels, state, frame)
		checkSameDecoding(t, channels, state, frame[:noise.Uint64()%uint64(len(frame))])
		frame[noise.Uint64()%uint64(len(frame))] ^= 1 << (frameIndex % 8)
		checkSameDecoding(t, channels, state, frame)
	}
}
