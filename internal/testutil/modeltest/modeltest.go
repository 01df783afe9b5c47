// Package modeltest trains small codec models for tests.
package modeltest

import (
	"testing"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Train returns the encoding of a model of the high lane, from 4,000 rows at 10 Hz that start at fromMs.
func Train(
	t testing.TB, channels *schema.Schema, fromMs int64, getReading func(*schema.Channel, int64) schema.Value,
) []byte {
	t.Helper()
	lane := channels.Lanes[schema.High].Channels
	run := train.Run{{Width: len(lane)}}
	for row := range int64(4000) {
		qualities, values := run[schema.High].AppendRow(fromMs + 100*row)
		for column := range lane {
			qualities[column], values[column] = schema.Good, getReading(&lane[column], fromMs+100*row)
		}
	}
	data, err := train.Train(t.Context(), channels, []train.Run{run}, train.Options{Effort: 0.01})
	expect.NoError(t, err)
	return data
}
