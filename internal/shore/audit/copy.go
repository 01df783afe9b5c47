package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

const maxChunkLength = 4 * maxLineLength

// peerRequest asks for a segment's lines from Offset on, or without Segment for a listing.
type peerRequest struct {
	Segment string `json:"segment,omitempty"`
	Offset  int64  `json:"offset,omitempty"`
	// KnownVersion is that of a listing whose segments the sender has.
	KnownVersion string `json:"known_version,omitempty"`
}

// listing has no Sizes if its Version is the known one.
type listing struct {
	Version string           `json:"version"`
	Sizes   map[string]int64 `json:"sizes,omitempty"`
}

// Ask returns a peer's result of Log.Answer.
type Ask func(request []byte) ([]byte, error)

func (ask Ask) send(request peerRequest) ([]byte, error) {
	text, err := json.Marshal(&request)
	if err != nil {
		return nil, err
	}
	return ask(text)
}

// Answer serves a peer's CopyFrom.
func (l *Log) Answer(text []byte) ([]byte, error) {
	var request peerRequest
	if err := json.Unmarshal(text, &request); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	size, answer := l.sizes[request.Segment], listing{Version: fmt.Sprint(l.runID, l.changeCount)}
	if request.Segment == "" && request.KnownVersion != answer.Version {
		answer.Sizes = maps.Clone(l.sizes)
	}
	l.mutex.Unlock()
	if request.Segment == "" {
		return json.Marshal(&answer)
	} else if request.Offset < 0 || request.Offset >= size {
		return nil, fmt.Errorf("audit segment %q has %d bytes, and the offset is %d", request.Segment, size,
			request.Offset)
	}
	data, err := l.readRange(request.Segment, request.Offset, min(size-request.Offset, maxChunkLength))
	return trimPartialLine(data), err
}

// CopyFrom adds all events that the twin called peer has.
func (l *Log) CopyFrom(peer string, ask Ask) error {
	l.mutex.Lock()
	knownVersion := l.copiedVersions[peer]
	l.mutex.Unlock()
	var answer listing
	text, err := ask.send(peerRequest{KnownVersion: knownVersion})
	if err == nil {
		err = json.Unmarshal(text, &answer)
	}
	if err != nil {
		return err
	}
	isComplete := true
	// The newest come first, because they have the sign-outs that matter.
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(answer.Sizes))) {
		switch {
		case !segmentPattern.MatchString(name):
		case l.isExpired(name):
			isComplete = false
		default:
			err = errors.Join(err, l.copySegment(name, answer.Sizes[name], ask))
		}
	}
	if err == nil && isComplete {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.copiedVersions[peer] = answer.Version
	}
	return err
}

func (l *Log) copySegment(name string, size int64, ask Ask) error {
	for {
		l.mutex.Lock()
		offset := l.sizes[name]
		l.mutex.Unlock()
		if offset >= size {
			return nil
		}
		lines, err := ask.send(peerRequest{Segment: name, Offset: offset})
		if err == nil && len(lines) == 0 {
			err = fmt.Errorf("the peer's audit segment %s has no whole line at offset %d", name, offset)
		}
		l.mutex.Lock()
		// A copy from another peer can have come first.
		if err == nil && l.sizes[name] == offset {
			err = l.appendLines(name, lines)
		}
		l.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}
