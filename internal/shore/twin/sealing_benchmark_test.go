package twin

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// BenchmarkSeal seals a partition of one turbine in fair weather. It scales the sizes to a day of 600 turbines, and
// times the reads of a channel of the normal lane before and afterwards.
func BenchmarkSeal(b *testing.B) {
	const length = history.DefaultPartitionLength
	for b.Loop() {
		source, f := newSealedFarm(b, 1, Options{PartitionLength: length})
		source.run(length-time.Minute, 2)
		scale := 600 * float64(24*hourMs) / float64(f.nowMs-startMs) / 1e9
		f.endSegments()
		report := func(prefix string) {
			sizes := map[string]int{}
			for _, pair := range f.dumpStore() {
				sizes[pair[len(f.store.Prefix):][:1]] += len(pair)
			}
			for _, name := range expect.Must(f.files.ListManifest()) {
				sizes["file "+name[:1]] += int(expect.Must(f.fs.Stat("sealed/site/" + name)).Size())
			}
			total := 0
			for _, table := range slices.Sorted(maps.Keys(sizes)) {
				total += sizes[table]
				b.Logf("%s: %s has %.3f GB a day", prefix, table, float64(sizes[table])*scale)
			}
			b.ReportMetric(float64(total)*scale, prefix+"-GB/day")
			b.ReportMetric(source.timeReads(time.Minute), prefix+"-ms/minute")
			b.ReportMetric(source.timeReads(time.Hour), prefix+"-ms/hour")
		}
		report("unsealed")
		start := time.Now()
		f.seal()
		b.ReportMetric(time.Since(start).Seconds()*600/length.Seconds(), "sealing-cores")
		report("sealed")
	}
}

// timeReads returns the mean time in milliseconds to read a range of length within the first two hours.
func (f *farm) timeReads(length time.Duration) float64 {
	const readCount = 20
	random, start, device := rand.New(rand.NewPCG(1, 1)), time.Now(), f.devices[0]
	for range readCount {
		f.clearCache()
		fromMs := startMs + random.Int64N(2*hourMs-60_000-length.Milliseconds())
		channel := device.schema.Lanes[1].Channels[0].Name
		samples, _ := f.readHistory(device.name, channel, fromMs, fromMs+length.Milliseconds())
		expect.Equal(f.t, "sample count", int64(len(samples)), length.Milliseconds()/tickMs)
	}
	return time.Since(start).Seconds() * 1000 / readCount
}
