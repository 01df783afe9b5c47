package audit

import (
	"bufio"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"time"
)

// segmentReader holds the next event of one segment.
type segmentReader struct {
	scanner *bufio.Scanner
	next    Event
}

// Read visits the events from from up to to, exclusive, in order of time. It returns the number of damaged lines.
func (l *Log) Read(from, to time.Time, visit func(*Event) error) (damagedCount uint64, err error) {
	l.mutex.Lock()
	sizes := maps.Clone(l.sizes)
	l.mutex.Unlock()
	namesByDay := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if day := getSegmentDay(name); formatDay(from) <= day && day <= formatDay(to) {
			namesByDay[day] = append(namesByDay[day], name)
		}
	}
	for _, day := range slices.Sorted(maps.Keys(namesByDay)) {
		count, err := l.mergeSegments(namesByDay[day], sizes, func(event *Event) error {
			if event.Time.Before(from) || !event.Time.Before(to) {
				return nil
			}
			return visit(event)
		})
		if damagedCount += count; err != nil {
			return damagedCount, err
		}
	}
	return damagedCount, nil
}

func (l *Log) mergeSegments(
	names []string, sizes map[string]int64, visit func(*Event) error,
) (damagedCount uint64, err error) {
	// advance reports whether r has another event.
	advance := func(r *segmentReader) bool {
		for r.scanner.Scan() {
			if r.next = (Event{}); json.Unmarshal(r.scanner.Bytes(), &r.next) == nil {
				return true
			}
			damagedCount++
		}
		if err == nil {
			err = r.scanner.Err()
		}
		return false
	}
	var readers []*segmentReader
	for _, name := range names {
		file, err := l.options.FS.Open(l.getPath(name))
		if err != nil {
			return damagedCount, err
		}
		defer func() { _ = file.Close() }() // It was only read.
		r := &segmentReader{scanner: bufio.NewScanner(io.NewSectionReader(file, 0, sizes[name]))}
		if r.scanner.Buffer(nil, maxLineLength); advance(r) {
			readers = append(readers, r)
		}
	}
	for len(readers) > 0 && err == nil {
		earliest := slices.MinFunc(readers, func(a, b *segmentReader) int { return a.next.Time.Compare(b.next.Time) })
		if err = visit(&earliest.next); err == nil && !advance(earliest) {
			readers = slices.DeleteFunc(readers, func(r *segmentReader) bool { return r == earliest })
		}
	}
	return damagedCount, err
}
