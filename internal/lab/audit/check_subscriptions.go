//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// lazyText is formatted only if a violation is printed.
type lazyText func() string

func (t lazyText) String() string { return t() }

type liveValue struct {
	*value
	isSnapshot bool
	epoch      string
	receivedMs int64
}

type announcement struct {
	Sequence               int64 `json:",string"`
	Time, EffectiveTime    timestamp
	Kind, Device, Priority string
	OldLevel, NewLevel     int
	Changes                []boundChange
}

type boundChange struct {
	Channel  string
	NewBound float64
}

type subscriptionMessage struct {
	Announcements []announcement
	Values        []*value
}

// announcedBound applies from EffectiveTime on. With an EffectiveTime of 0 it is the nominal bound.
type announcedBound struct {
	EffectiveTime timestamp
	Bound         float64
	Kind          string
	// messageIndex is that of the message with the announcement.
	messageIndex int
}

// subscriber holds what one subscription has received, by stream.
type subscriber struct {
	values                  map[string][]liveValue
	announced               map[string][]announcedBound
	lastIndex, lastSequence int64
	messageCount            int
}

func newSubscriber() *subscriber {
	return &subscriber{values: map[string][]liveValue{}, announced: map[string][]announcedBound{}}
}

func (s *subscriber) subscribe(holdMs int64) {
	request := object{"streams": []string{"s/*/guarded", "s/*/n0", "s/*/l0", "s/*/power", "s/*/s*", "s/*/a0", "s/*/a1",
		"s/*/a3"}}
	followStream("Subscribe", request, holdMs, func(text []byte, p progress, createdMs int64) {
		var message subscriptionMessage
		requireSuccess(json.Unmarshal(text, &message))
		s.checkMessage(&message, p, createdMs, getNowMs())
	})
}

func (s *subscriber) checkMessage(message *subscriptionMessage, p progress, createdMs, receivedMs int64) {
	if p.Snapshot {
		clear(s.announced)
		for stream, values := range s.values {
			// The snapshot can lack the stream.
			last := values[len(values)-1]
			last.isSnapshot, last.epoch = true, ""
			s.values[stream] = append(values, last)
		}
		s.lastSequence = 0
	}
	check("API-3", "log index went back", nil, p.Index >= s.lastIndex || p.EpochChanged,
		"from %d to %+v", s.lastIndex, p)
	s.lastIndex = p.Index
	s.messageCount++
	// A message's values can precede its announcements, and a slow channel's time the announcement's.
	widest := map[string]float64{}
	for _, a := range message.Announcements {
		if !p.Snapshot {
			check("API-2", "announcement out of order", nil, a.Sequence > s.lastSequence,
				"after %d: %+v", s.lastSequence, a)
			s.lastSequence = a.Sequence
		}
		for _, change := range a.Changes {
			stream := "s/" + a.Device + "/" + change.Channel
			if list := s.announced[stream]; len(list) > 0 {
				widest[stream] = max(widest[stream], list[len(list)-1].Bound)
			}
			s.announced[stream] = append(s.announced[stream],
				announcedBound{a.EffectiveTime, change.NewBound, a.Kind, s.messageCount})
		}
	}
	for _, v := range message.Values {
		d, _ := parseStream(v.Stream)
		previous := s.values[v.Stream]
		// The nominal bound applies before the first announcement, even if that precedes the stream's first value.
		if len(s.announced[v.Stream]) == 0 || s.announced[v.Stream][0].EffectiveTime != 0 {
			s.announced[v.Stream] = slices.Insert(s.announced[v.Stream], 0,
				announcedBound{0, v.NominalBound, "nominal", 0})
		}
		s.values[v.Stream] = append(previous, liveValue{v, p.Snapshot, p.Epoch, receivedMs})
		if len(previous) == 0 || v.AsOf == 0 {
			continue
		}
		last := previous[len(previous)-1]
		check("P4", "subscription went back", d, v.AsOf >= last.AsOf,
			"at %v from %v to %v: %+v", timestamp(receivedMs), last.AsOf, v.AsOf, v)
		if list := s.announced[v.Stream]; v.AsOf > last.AsOf && !p.Snapshot {
			detail := func() string {
				return fmt.Sprintf("at %v, announced %v: as of %v %+v", timestamp(receivedMs),
					list[max(0, len(list)-3):], v.AsOf, v)
			}
			bound, effectiveBound := max(widest[v.Stream], list[len(list)-1].Bound), 0.0
			for _, a := range list {
				// A new channel list applies to the rows that follow it, whatever their timestamps. The rows of its
				// own message can precede it.
				isNewList := a.Kind == "ANNOUNCEMENT_KIND_RECONFIGURE" && a.Bound == v.NominalBound
				if a.EffectiveTime <= v.AsOf || isNewList && a.messageIndex < s.messageCount {
					effectiveBound = a.Bound
				} else if isNewList {
					effectiveBound = max(effectiveBound, a.Bound)
				}
			}
			if check("P5", "widening not announced", d, v.Bound <= bound, "%v", lazyText(detail)) &&
				!strings.HasSuffix(v.Stream, "slow") && !strings.HasSuffix(v.Stream, "sparse") && !d.hasGroups {
				check("P5", "bound wider than announced for its time", d, v.Bound <= effectiveBound,
					"%v", lazyText(detail))
			}
		}
	}
	deferCheck(func() {
		for _, v := range message.Values {
			checkValue(new(*v), createdMs, receivedMs)
		}
	})
}

// compareSubscribers checks that each pair of consecutive samples of a is consecutive for b too.
func compareSubscribers(a, b *subscriber) {
	type key struct {
		epoch string
		asOf  timestamp
	}
	for stream, values := range a.values {
		d, _ := parseStream(stream)
		others, indexes := b.values[stream], map[key]int{}
		for index, v := range others {
			indexes[key{v.epoch, v.AsOf}] = index
		}
		for index, v := range values[:len(values)-1] {
			at, exists := indexes[key{v.epoch, v.AsOf}]
			if next := values[index+1]; exists && v.epoch != "" && v.AsOf != 0 && next.AsOf > v.AsOf &&
				!next.isSnapshot && at+1 < len(others) && !others[at+1].isSnapshot && others[at+1].AsOf != 0 {
				check("API-3", "subscribers differ", d, next.AsOf == others[at+1].AsOf &&
					next.sample == others[at+1].sample,
					"%s after %v, at %v: %v %+v against %v %+v", stream, v.AsOf, timestamp(next.receivedMs), next.AsOf,
					next.sample, others[at+1].AsOf, others[at+1].sample)
			}
		}
	}
}

func fetchAnnouncements() (announcements []announcement) {
	for request := (object{"pageSize": 700}); ; {
		var page struct {
			Announcements []announcement
			NextPageToken string
		}
		requireSuccess(retryMethod("ListAnnouncements", request, &page))
		announcements = append(announcements, page.Announcements...)
		if request["pageToken"] = page.NextPageToken; page.NextPageToken == "" {
			return announcements
		}
	}
}

// checkAnnouncements checks that the log lacks no number, and that each lane's announcements form a chain.
func checkAnnouncements(announcements []announcement) {
	type laneState struct {
		Level               int
		IsShed, IsDecimated bool
	}
	lanes, sequences := map[[2]string]laneState{}, sequenceChecker{}
	for _, a := range announcements {
		d, _ := parseStream("s/" + a.Device + "/")
		key := [2]string{a.Device, a.Priority}
		state := lanes[key]
		isChained := true
		switch kind := strings.TrimPrefix(a.Kind, "ANNOUNCEMENT_KIND_"); kind {
		case "WIDEN", "NARROW":
			isChained, state.Level = (a.OldLevel == state.Level || a.NewLevel == state.Level) &&
				a.NewLevel > a.OldLevel == (kind == "WIDEN"), a.NewLevel
		case "SHED", "RESUME":
			isChained, state.IsShed = state.IsShed == (kind == "RESUME"), kind == "SHED"
		case "DECIMATION_START", "DECIMATION_END":
			isChained, state.IsDecimated = state.IsDecimated || kind == "DECIMATION_START", kind == "DECIMATION_START"
		}
		check("OVL-3", "announcement does not follow its lane's previous one", d, isChained,
			"%+v after %+v", a, lanes[key])
		previous := sequences.sequence
		check("OVL-3", "announcement out of sequence", nil, sequences.advance(a.Sequence, a.Time, true),
			"%+v after %d", a, previous)
		lanes[key] = state
	}
}
