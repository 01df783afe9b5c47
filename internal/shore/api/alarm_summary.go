package api

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	defaultJournalEntryCount, maxJournalEntryCount = 100, 2000
	frequentAlarmCount                             = 10
	// journalEntrySpanMs is the time within which the alarms that one outage leaves undetermined share an entry.
	journalEntrySpanMs      = 10_000
	maxJournalEntryKeyCount = 10
	// maxSummaryPageCount limits the pages of twin.SearchAlarmEvents that a summary reads on one site.
	maxSummaryPageCount = 25
)

// SummarizeAlarmEvents implements TwinService.
func (s *Server) SummarizeAlarmEvents(
	ctx context.Context, request *apiv1.SummarizeAlarmEventsRequest,
) (*apiv1.SummarizeAlarmEventsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	limit, limitErr := query.ResolveLimit("entry_limit", request.EntryLimit, defaultJournalEntryCount,
		maxJournalEntryCount)
	span, spanErr := query.ParseRange(request.From, request.To)
	filter, filterErr := newEventFilter(request.Filter)
	if err = cmp.Or(err, limitErr, spanErr, filterErr); err != nil {
		return nil, err
	}
	parts, unavailable, err := siteCall[apiv1.SummarizeAlarmEventsRequest, apiv1.SummarizeAlarmEventsResponse]{
		request: request, method: failover.Stub.SummarizeAlarmEvents, kind: historyCall,
		answer: func(
			ctx context.Context, local *localSite, t *selection.Target,
		) (*apiv1.SummarizeAlarmEventsResponse, error) {
			if err := local.WaitForQuorum(ctx); err != nil {
				return nil, err
			}
			summary := newJournalSummary(local.Name, filter, limit)
			err := s.admission.RunScan(ctx, t.Site, func(ctx context.Context) error {
				return s.scanAlarmJournal(ctx, local, t, span, summary.addEvent)
			})
			return summary.buildResponse(), err
		},
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams, unavailable...)
	}
	response := mergeJournalSummaries(parts, limit)
	response.UnavailableSites = unavailable
	return response, err
}

// scanAlarmJournal calls visit with each event of t in span. It takes a core for one page at a time.
func (s *Server) scanAlarmJournal(
	ctx context.Context, local *localSite, t *selection.Target, span query.TimeRange, visit func(*alarm.Event) bool,
) error {
	if err := local.checkAlarmPatterns(t); err != nil {
		return err
	}
	search := twin.AlarmQuery{Selection: t.Patterns, FromMs: span.FromMs, ToMs: span.ToMs}
	for range maxSummaryPageCount {
		err := s.admission.RunOnCore(ctx, t.Site, func() (err error) {
			search.AfterSequence, err = local.Twin.SearchAlarmEvents(search, visit)
			return query.ConvertError(err)
		})
		if err != nil || search.AfterSequence == 0 {
			return err
		}
	}
	return apierror.New(connect.CodeResourceExhausted,
		"site %q has too many alarm events in the range for a summary; choose a shorter range", t.Site)
}

// eventClass holds the fields of an AlarmEventCount other than its count.
type eventClass struct {
	kind     apiv1.AlarmEventKind
	severity apiv1.Severity
	token    string
}

// entryKey is equal for the events that can share an entry.
type entryKey struct {
	kind  alarm.EventKind
	cause alarm.Cause
	alarm.Author
}

// getEntryKey also returns the most by which the times of one entry's events differ. It is negative if event has an
// entry of its own. The events of one request have one time.
func getEntryKey(event *alarm.Event) (key entryKey, spanMs int64) {
	key = entryKey{kind: event.Kind, Author: event.Author}
	switch event.Kind {
	case alarm.EventUndetermined, alarm.EventDetermined:
		key.cause = event.Alarm.Cause
		return key, journalEntrySpanMs
	case alarm.EventRemovedFromService, alarm.EventReturnedToService:
		return key, 0
	}
	if event.Token == "" || event.Kind == alarm.EventRuleSet || event.Kind == alarm.EventRuleRemoved {
		return key, -1
	}
	return key, 0
}

// journalEntry is an AlarmJournalEntry. It is converted only if no later ones displace it.
type journalEntry struct {
	first alarm.Event
	// number counts the site's entries from 1.
	number     int
	eventCount uint32
	severity   apiv1.Severity
	// devices and alarms are nil unless the entry can have several events.
	devices map[string]bool
	alarms  []*apiv1.AlarmKey
}

// journalSummary accumulates one site's events.
type journalSummary struct {
	site   string
	filter *eventFilter
	counts map[eventClass]uint64
	raises map[alarm.Target]*apiv1.FrequentAlarm
	// entries ends with the newest, and has at least the last entryLimit.
	entries                []*journalEntry
	entryLimit, entryCount int
	// openEntries holds those that can take further events.
	openEntries map[entryKey]*journalEntry
	// lastEntryNumbers holds the entry of each alarm's last event. No later event of it may join an earlier entry.
	lastEntryNumbers map[alarm.Target]int
	isRestored       bool
}

func newJournalSummary(site string, filter *eventFilter, entryLimit int) *journalSummary {
	return &journalSummary{
		site: site, filter: filter, entryLimit: entryLimit, counts: map[eventClass]uint64{},
		raises: map[alarm.Target]*apiv1.FrequentAlarm{}, openEntries: map[entryKey]*journalEntry{},
		lastEntryNumbers: map[alarm.Target]int{},
	}
}

func (j *journalSummary) addEvent(event *alarm.Event) bool {
	j.isRestored = j.isRestored || event.Kind == alarm.EventRestored
	if j.filter.matches(j.site, event) {
		j.countEvent(event)
		j.addToEntry(event)
	}
	return true
}

func (j *journalSummary) countEvent(event *alarm.Event) {
	a, raiseCount := &event.Alarm, uint64(0)
	class := eventClass{apiv1.AlarmEventKind(event.Kind) + 1, apiv1.Severity(a.Severity), event.Token}
	switch event.Kind {
	case alarm.EventRaised:
		raiseCount++
	case alarm.EventRemovedFromService, alarm.EventReturnedToService:
		if a.Channel == "" {
			j.counts[class]++
		}
	default:
		j.counts[class]++
	}
	for transition := range event.Summary.IterateTransitions() {
		if transition.Kind == alarm.EventRaised {
			raiseCount++
		}
	}
	if raiseCount == 0 {
		return
	}
	j.counts[eventClass{kind: apiv1.AlarmEventKind_ALARM_EVENT_KIND_RAISED, severity: class.severity}] += raiseCount
	name := alarm.Target{Rule: a.Rule, Device: a.Device, Channel: a.Channel}
	if j.raises[name] == nil {
		j.raises[name] = &apiv1.FrequentAlarm{Rule: a.Rule, Stream: convert.AlarmStream(j.site, a)}
	}
	j.raises[name].Severity = class.severity
	j.raises[name].RaiseCount += raiseCount
}

func (j *journalSummary) addToEntry(event *alarm.Event) {
	key, spanMs := getEntryKey(event)
	entry := j.openEntries[key]
	name := alarm.Target{Rule: event.Alarm.Rule, Device: event.Alarm.Device, Channel: event.Alarm.Channel}
	if entry == nil || event.TimeMs-entry.first.TimeMs > spanMs || !hasSameEnd(event, &entry.first) ||
		spanMs > 0 && entry.number <= j.lastEntryNumbers[name] {
		if len(j.entries) == 2*j.entryLimit {
			j.entries = slices.Delete(j.entries, 0, j.entryLimit)
			maps.DeleteFunc(j.openEntries, func(_ entryKey, open *journalEntry) bool {
				return event.TimeMs-open.first.TimeMs > journalEntrySpanMs
			})
		}
		entry = &journalEntry{first: *event, number: j.entryCount + 1}
		j.entries, j.entryCount = append(j.entries, entry), j.entryCount+1
		if spanMs >= 0 {
			entry.devices, j.openEntries[key] = map[string]bool{}, entry
		}
	}
	j.lastEntryNumbers[name] = entry.number
	entry.eventCount, entry.severity = entry.eventCount+1, max(entry.severity, apiv1.Severity(event.Alarm.Severity))
	if entry.devices != nil && event.Alarm.Device != "" {
		entry.devices[event.Alarm.Device] = true
	}
	if entry.devices != nil && len(entry.alarms) < maxJournalEntryKeyCount {
		entry.alarms = append(entry.alarms,
			&apiv1.AlarmKey{Rule: event.Alarm.Rule, Stream: convert.AlarmStream(j.site, &event.Alarm)})
	}
}

// hasSameEnd reports whether two events of one kind have silenced for the same duration, if they have silenced.
func hasSameEnd(a, b *alarm.Event) bool {
	switch a.Kind {
	case alarm.EventShelved:
		return a.Alarm.ShelvedUntilMs-a.TimeMs == b.Alarm.ShelvedUntilMs-b.TimeMs
	case alarm.EventRemovedFromService:
		return a.Alarm.OutOfServiceUntilMs-a.TimeMs == b.Alarm.OutOfServiceUntilMs-b.TimeMs
	}
	return true
}

func (j *journalSummary) buildResponse() *apiv1.SummarizeAlarmEventsResponse {
	response := &apiv1.SummarizeAlarmEventsResponse{
		Counts:         convertEventCounts(j.counts),
		FrequentAlarms: selectFrequentAlarms(slices.Collect(maps.Values(j.raises))),
		EntryCount:     uint64(j.entryCount),
	}
	for _, entry := range slices.Backward(j.entries[max(len(j.entries)-j.entryLimit, 0):]) {
		message := &apiv1.AlarmJournalEntry{
			Event: convert.AlarmEvent(j.site, &entry.first), EventCount: entry.eventCount, Severity: entry.severity,
			DeviceCount: uint32(len(entry.devices)),
		}
		if entry.eventCount > 1 {
			message.Alarms = entry.alarms
		}
		if entry.first.Alarm.Device != "" {
			message.DeviceCount = max(message.DeviceCount, 1)
		}
		response.Entries = append(response.Entries, message)
	}
	if j.isRestored {
		response.RestoredSites = []string{j.site}
	}
	return response
}

func convertEventCounts(counts map[eventClass]uint64) (messages []*apiv1.AlarmEventCount) {
	for class, count := range counts {
		messages = append(messages,
			&apiv1.AlarmEventCount{Kind: class.kind, Severity: class.severity, Token: class.token, Count: count})
	}
	slices.SortFunc(messages, func(a, b *apiv1.AlarmEventCount) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.Severity, a.Severity), cmp.Compare(a.Token, b.Token))
	})
	return messages
}

func selectFrequentAlarms(alarms []*apiv1.FrequentAlarm) []*apiv1.FrequentAlarm {
	slices.SortFunc(alarms, func(a, b *apiv1.FrequentAlarm) int {
		return cmp.Or(cmp.Compare(b.RaiseCount, a.RaiseCount), cmp.Compare(b.Severity, a.Severity),
			cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Rule, b.Rule))
	})
	return alarms[:min(len(alarms), frequentAlarmCount)]
}

func mergeJournalSummaries(parts []*apiv1.SummarizeAlarmEventsResponse,
	entryLimit int) *apiv1.SummarizeAlarmEventsResponse {
	response, counts := &apiv1.SummarizeAlarmEventsResponse{}, map[eventClass]uint64{}
	for _, part := range parts {
		for _, count := range part.Counts {
			counts[eventClass{count.Kind, count.Severity, count.Token}] += count.Count
		}
		response.EntryCount += part.EntryCount
		response.Entries = append(response.Entries, part.Entries...)
		response.FrequentAlarms = append(response.FrequentAlarms, part.FrequentAlarms...)
		response.RestoredSites = append(response.RestoredSites, part.RestoredSites...)
	}
	slices.SortStableFunc(response.Entries, func(a, b *apiv1.AlarmJournalEntry) int {
		return b.Event.Time.AsTime().Compare(a.Event.Time.AsTime())
	})
	response.Entries = response.Entries[:min(len(response.Entries), entryLimit)]
	response.Counts, response.FrequentAlarms = convertEventCounts(counts), selectFrequentAlarms(response.FrequentAlarms)
	return response
}
