package history

import (
	"cmp"
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Lane is one lane of a device's channel list.
type Lane struct {
	Device   string
	Schema   *schema.Schema
	Priority schema.Priority
}

// liveRecord collects the live Summaries that one frame ends in one rollup window. They share a key, which costs Pebble
// twenty times what a Summary's encoding does.
type liveRecord struct {
	// key is nil while the record is empty.
	key, value, buffer []byte
	// first is the reference of the other Summaries.
	first Summary
}

func (a *Archive) getLivePrefix(device string, priority schema.Priority) []byte {
	return slices.Clip(append(a.newKey(tableLiveRollups, device), byte(priority)))
}

// AddRollup stores summary, the live samples of a column of lane in one rollup window, and empties it. FlushRollups
// must follow before the next lane.
func (w *Writer) AddRollup(lane Lane, column int, summary *Summary) {
	record, startMs := &w.live, GetRollupStart(summary.lastMs)
	if record.key != nil && startMs != GetRollupStart(record.first.lastMs) {
		w.FlushRollups()
	}
	if record.key == nil {
		key := appendKeyTime(appendKeyTime(w.archive.getLivePrefix(lane.Device, lane.Priority), startMs),
			summary.lastMs)
		record.key = binary.BigEndian.AppendUint16(append(key, lane.Schema.Hash[:]...), uint16(column))
		record.first, record.value = *summary, summary.Append(record.value[:0])
	} else {
		record.buffer = summary.appendAfter(record.buffer[:0], &record.first, 0)
		record.value = wire.AppendBytes(binary.AppendUvarint(record.value, uint64(column)), record.buffer)
	}
	*summary = Summary{}
}

// FlushRollups ends the calls of AddRollup for a lane.
func (w *Writer) FlushRollups() {
	if w.live.key != nil {
		w.setValue(w.live.key, w.live.value)
		w.live.key = nil
	}
}

// iterateLiveRecords passes the device's records of one lane in a range to visit, each with the start of its window.
func (r *Reader) iterateLiveRecords(
	priority schema.Priority, fromMs, toMs int64, visit func(key []byte, startMs int64, value *wire.Reader),
) error {
	prefix := r.archive.getLivePrefix(r.state.Name, priority)
	keys := keyRange{lower: appendKeyTime(prefix, fromMs), upper: appendKeyTime(prefix, toMs)}
	return iterate(r.openIterator, keys, func(key []byte, value *wire.Reader) error {
		visit(key, readKeyTime(key[len(prefix):]), value)
		return nil
	})
}

// loadLiveRecords appends to the live Summaries of ranges, which cover the same windows.
func (r *Reader) loadLiveRecords(ranges []rollupRange) error {
	lanes := r.findLanes()
	for priority := range schema.Priority(schema.PriorityCount) {
		if lanes>>priority&1 == 0 {
			continue
		}
		var hash schema.Hash
		var targets []*rollupRange
		err := r.iterateLiveRecords(priority, ranges[0].fromMs, ranges[0].getEndMs(),
			func(key []byte, _ int64, value *wire.Reader) {
				suffix := key[len(key)-len(hash)-2:]
				if next := schema.Hash(suffix[:len(hash)]); next != hash {
					hash, targets = next, r.mapColumns(ranges, FindSchema(r.state.Schemas, next), priority)
				}
				readLiveRecord(value, uint64(binary.BigEndian.Uint16(suffix[len(hash):])), targets)
			})
		if err != nil {
			return err
		}
	}
	return nil
}

// mapColumns returns the element of ranges, or nil, for each column of a lane up to the last that has one. channels is
// nil if the list has expired, or if the Store is ahead of the state.
func (r *Reader) mapColumns(
	ranges []rollupRange, channels *schema.Schema, priority schema.Priority,
) (targets []*rollupRange) {
	for index := 0; index < len(ranges) && channels != nil; index++ {
		if column, found := FindColumn(channels, priority, r.state.Streams[ranges[index].stream].Channel.Name); found {
			targets = append(targets, make([]*rollupRange, max(column+1-len(targets), 0))...)
			targets[column] = &ranges[index]
		}
	}
	return targets
}

func readLiveRecord(value *wire.Reader, column uint64, targets []*rollupRange) {
	if len(targets) == 0 {
		return
	}
	first := ReadSummary(value)
	if column < uint64(len(targets)) && targets[column] != nil {
		*targets[column].addLive() = first
	}
	for value.Len() > 0 && value.Err() == nil {
		column, encoding := value.ReadUvarint(), value.ReadBytes()
		if column >= uint64(len(targets)) || targets[column] == nil {
			continue
		}
		reader := wire.NewReader(encoding)
		if targets[column].addLive().readAfter(reader, &first, 0); reader.Finish() != nil {
			value.Fail(reader.Finish())
		}
	}
}

// addLive appends an empty live Summary.
func (r *rollupRange) addLive() *Summary {
	if r.live == nil {
		// A fast stream has one for each minute, and growing by steps would copy them several times.
		r.live = make([]Summary, 0, min(len(r.rollups), 3)*int(rollupMs/minuteMs)+1)
	}
	r.live = append(r.live, Summary{})
	return &r.live[len(r.live)-1]
}

func compareFirstTimes(a, b Summary) int { return cmp.Compare(a.firstMs, b.firstMs) }

// orderLive completes and sorts the live Summaries of target, the stream's, with those that a release has stored.
func (r *rollupRange) orderLive(stream *Stream, released []Summary) {
	// While the log is applied again, the Store also holds summaries from storedEndMs on.
	storedEndMs := stream.AsOfMs + 1
	if stream.Live.getCount() > 0 {
		storedEndMs = stream.Live.firstMs
	}
	isAhead := func(summary Summary) bool { return summary.getCount() == 0 || summary.lastMs >= storedEndMs }
	live := slices.DeleteFunc(r.live, isAhead)
	if !slices.IsSortedFunc(live, compareFirstTimes) {
		slices.SortFunc(live, compareFirstTimes)
	}
	// A release has stored the summaries of the entries after its last snapshot, and this build has stored them again.
	released = slices.DeleteFunc(released, func(summary Summary) bool {
		next, _ := slices.BinarySearchFunc(live, summary, compareFirstTimes)
		return isAhead(summary) || next < len(live) && live[next].firstMs <= summary.lastMs
	})
	if len(released) > 0 {
		live = append(released, live...)
		slices.SortFunc(live, compareFirstTimes)
	}
	if last := &stream.Live; last.getCount() > 0 && last.lastMs >= r.fromMs && last.lastMs < r.getEndMs() {
		live = append(live, *last)
	}
	r.live = live
}
