package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// signInIndex holds this twin's SignIn events among the first scannedSizes bytes of each segment.
type signInIndex struct {
	mutex        sync.Mutex
	scannedSizes map[string]int64
	events       []Event
}

// ListOpenSignIns returns this twin's SignIn events of the last maxAge that have a future SessionEnd and no SignOut.
// It reads each line once. With an error, the result can be incomplete.
func (l *Log) ListOpenSignIns(maxAge time.Duration) (_ []Event, err error) {
	index, now := &l.signIns, time.Now()
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.scannedSizes == nil {
		index.scannedSizes = map[string]int64{}
	}
	l.mutex.Lock()
	sizes := maps.Clone(l.sizes)
	l.mutex.Unlock()
	for name, size := range sizes {
		if getSegmentDay(name) >= formatDay(now.Add(-maxAge)) {
			err = errors.Join(err, l.scanSignIns(name, size))
		}
	}
	index.events = slices.DeleteFunc(index.events, func(event Event) bool {
		return !event.SessionEnd.After(now) || l.IsSignedOut(event.Session)
	})
	return slices.Clone(index.events), err
}

// scanSignIns extends l.signIns to the first size bytes of a segment. The caller holds its mutex.
func (l *Log) scanSignIns(name string, size int64) error {
	index := &l.signIns
	for offset := index.scannedSizes[name]; offset < size; index.scannedSizes[name] = offset {
		chunk, err := l.readRange(name, offset, min(size-offset, maxChunkLength))
		if err != nil {
			return err
		}
		lines := trimPartialLine(chunk)
		for line := range bytes.Lines(lines) {
			if event := (Event{}); bytes.Contains(line, []byte(SignIn)) && json.Unmarshal(line, &event) == nil &&
				event.Kind == SignIn && event.Twin == l.options.Twin {
				index.events = append(index.events, event)
			}
		}
		// Only a damaged chunk has no whole line.
		if offset += int64(len(lines)); len(lines) == 0 {
			offset += maxChunkLength
		}
	}
	return nil
}
