package spool

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// maxHeldSearchBytes limits what ListContradicted reads, because writes wait for it.
const maxHeldSearchBytes = 32 << 20

// Change is a number that a channel, an index into the schema, has had since TimeMs.
type Change struct {
	Channel int
	TimeMs  int64
	Value   schema.Value
}

// ListContradicted returns those of changes whose channel's newest number is another one, held at or after their time.
// That includes each one for which the search ends at maxHeldSearchBytes.
func (s *Spool) ListContradicted(changes []Change) (contradicted []Change) {
	open, readBytes := slices.Clone(changes), int64(0)
	for _, source := range slices.Backward(s.log.files) {
		if len(open) == 0 || source.schema == nil {
			continue
		} else if readBytes >= maxHeldSearchBytes {
			return append(contradicted, open...)
		}
		readBytes += source.size
		numbers, timesMs, newestMs := s.log.readLastNumbers(source)
		open = slices.DeleteFunc(open, func(change Change) bool {
			channel := &s.Schema().Channels[change.Channel]
			index, isListed := source.schema.FindChannel(channel.Name)
			if isListed && numbers[index].Quality == schema.Held && timesMs[index] >= change.TimeMs &&
				!isSameNumber(numbers[index].Value, source.schema.Channels[index].Kind, change.Value, channel.Kind) {
				contradicted = append(contradicted, change)
			}
			return !isListed || numbers[index].Quality.IsGood() || newestMs != 0 && newestMs < change.TimeMs
		})
	}
	return contradicted
}

// readLastNumbers returns each channel's last good sample in source with its time, and the time of the newest row.
func (l *rowLog) readLastNumbers(source *file) (numbers []schema.QualifiedValue, timesMs []int64, newestMs int64) {
	count, rows := len(source.schema.Channels), l.newScanner(source)
	numbers, timesMs = make([]schema.QualifiedValue, count), make([]int64, count)
	for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
		newestMs = max(newestMs, row.timeMs)
		// The record's checksum is valid.
		_ = row.decodeSamples(count, func(channel int, quality schema.Quality, value schema.Value) {
			if quality.IsGood() {
				numbers[channel], timesMs[channel] = schema.QualifiedValue{Quality: quality, Value: value}, row.timeMs
			}
		})
	}
	return numbers, timesMs, newestMs
}
