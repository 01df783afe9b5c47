package history

import (
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// RecentSamples holds, for each stream of a Reader, all samples that became live from some time on.
type RecentSamples struct {
	// Schema is the channel list that they were written with.
	Schema  *schema.Schema
	Samples [][]Sample
}

// findRecentSamples returns the samples of stream in needed, if s.getRecent has all that can affect a step.
// A query of the last seconds then decodes nothing, instead of each open span from its start.
func (s *stepRead) findRecentSamples(stream int, needed timeRange) ([]Sample, bool) {
	// Pebble no longer lists the spans whose late samples a file of rollups has.
	if len(s.files) > 0 && s.files[len(s.files)-1].toMs > needed.minMs {
		return nil, false
	}
	recent := s.getRecent()
	samples, asOfMs := recent.Samples[stream], s.reader.state.Streams[stream].AsOfMs
	schemaIndex := slices.Index(s.reader.state.Schemas, recent.Schema)
	if s.query.Statistic.IsInstant() {
		// Only the last sample up to the first step matters.
		needed.minMs = max(needed.minMs, s.query.StartMs)
	}
	if len(samples) == 0 || schemaIndex < 0 || samples[0].TimeMs > needed.minMs ||
		samples[len(samples)-1].TimeMs < asOfMs {
		return nil, false
	}
	// After an error, the scan that replaces recent reports it.
	disputes, err := s.reader.listDisputes(samples[0].TimeMs, needed.maxMs+1)
	if err != nil || len(disputes[stream]) > 0 {
		return nil, false
	}
	// Backfilled and late samples never become live.
	if slices.ContainsFunc(s.spans, func(span *Span) bool {
		return span.unsummarized.overlaps(samples[0].TimeMs, needed.maxMs+1)
	}) {
		return nil, false
	}
	samples = samples[:sort.Search(len(samples), func(index int) bool { return samples[index].TimeMs > asOfMs })]
	for index := range samples {
		samples[index].schemaIndex = s.reader.definitions[stream][schemaIndex].schemaIndex
	}
	return samples, true
}
