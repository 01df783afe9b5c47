//go:build interop

package source

import (
	"fmt"
	"strconv"
	"testing"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// countEncodedBits encodes each sample as a row of its own, with the time that stamp gives it, in frames of 2 s.
func countEncodedBits(channels []schema.Channel, samples [][]sample, stamp func(timeMs int64) int64) (bitCount int) {
	encoder, firstMs := codec.NewEncoder(channels, 1), samples[0][2].timeMs/100*100
	for startMs := firstMs + 30; startMs < firstMs+20_000; startMs += 2000 {
		rows := schema.RowTable{Width: len(channels)}
		for column := range samples {
			for _, s := range samples[column] {
				if timeMs := stamp(s.timeMs); timeMs >= startMs && timeMs < startMs+2000 {
					qualities, values := rows.AppendRow(timeMs)
					qualities[column] = schema.Good
					values[column] = schema.FloatValue(expect.Must(strconv.ParseFloat(s.text, 64)))
				}
			}
		}
		codec.MergeRows(&rows)
		bitCount += 8 * len(encoder.Encode(nil, &rows, schema.Parameters{}))
	}
	return bitCount
}

func TestOPCUATagsWithOwnTimestampsCostAboutAsMuchAsWholeRows(t *testing.T) {
	const tagCount = 30
	var commands []string
	var list string
	for index := range tagCount {
		commands = append(commands, fmt.Sprintf(`{"name": "c%d", "scanOffsetMs": %d}`, index, 10+index*17%41))
		list += fmt.Sprintf("\nc%d,0.5,2,normal,float", index)
	}
	options, _ := startFaultyOPCUAServer(t, commands...)
	options.Settings.Timestamps = config.TimestampsSource
	r, _ := startSource(t, options, ",type"+list)
	channels, samples := make([]schema.Channel, tagCount), make([][]sample, tagCount)
	for count := 50; count <= 250; count += 50 {
		r.WaitUntil(t, "more samples", func() bool { return len(r.getSamples("c0")) > count })
	}
	for index := range channels {
		channels[index], samples[index] = r.getChannel(index), r.getSamples(fmt.Sprint("c", index))[1:]
	}
	own := countEncodedBits(channels, samples, func(timeMs int64) int64 { return timeMs })
	aligned := countEncodedBits(channels, samples, func(timeMs int64) int64 { return timeMs / 100 * 100 })
	t.Logf("%d bits with the server's timestamps, and %d with one per scan", own, aligned)
	if float64(own) > 1.2*float64(aligned) {
		t.Errorf("the server's timestamps cost %d bits, expected at most 1.2 times %d", own, aligned)
	}
}
