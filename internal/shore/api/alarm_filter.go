package api

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	maxAlarmWordCount        = 16
	maxAlarmAlternativeCount = 100
	maxAlarmKeyCount         = 1000
)

// wordMatcher reports whether a text in lower case has a word of a search.
type wordMatcher func(text string) bool

type alarmKey struct{ rule, stream string }

// alarmFilter holds the filters of a ListAlarms request.
type alarmFilter struct {
	request *apiv1.ListAlarmsRequest
	// states and severities have a bit for each accepted value of the API's enum, or none to accept all.
	states, severities uint32
	words              []wordMatcher
	// keys is empty to accept all.
	keys map[alarmKey]bool
}

func newAlarmFilter(request *apiv1.ListAlarmsRequest) (*alarmFilter, error) {
	if len(request.Words) > maxAlarmWordCount {
		return nil, apierror.New(connect.CodeInvalidArgument, "words has %d elements; the limit is %d",
			len(request.Words), maxAlarmWordCount)
	}
	if len(request.Keys) > maxAlarmKeyCount {
		return nil, apierror.New(connect.CodeInvalidArgument, "keys has %d elements; the limit is %d",
			len(request.Keys), maxAlarmKeyCount)
	}
	states, stateErr := buildEnumSet("states", request.States, apiv1.AlarmState_name)
	severities, severityErr := buildEnumSet("severities", request.Severities, apiv1.Severity_name)
	filter := &alarmFilter{request: request, states: states, severities: severities, keys: map[alarmKey]bool{}}
	for _, key := range request.Keys {
		filter.keys[alarmKey{key.GetRule(), key.GetStream()}] = true
	}
	for _, word := range request.Words {
		word = strings.ToLower(word)
		filter.words = append(filter.words, func(text string) bool { return strings.Contains(text, word) })
	}
	patterns, patternErr := parseWordPatterns(request.WordPatterns)
	filter.words = append(filter.words, patterns...)
	return filter, cmp.Or(stateErr, severityErr, patternErr)
}

func parseWordPatterns(wordPatterns []string) (words []wordMatcher, err error) {
	alternativeCount := 0
	for _, wordPattern := range wordPatterns {
		if alternativeCount += strings.Count(wordPattern, ",") + 1; alternativeCount > maxAlarmAlternativeCount {
			return nil, apierror.New(connect.CodeInvalidArgument,
				"word_patterns has more than the limit of %d alternatives",
				maxAlarmAlternativeCount)
		}
		var globs []pattern.Glob
		for alternative := range strings.FieldsFuncSeq(wordPattern, func(r rune) bool { return r == ',' }) {
			globs = append(globs, pattern.Glob("*"+strings.ToLower(alternative)+"*"))
		}
		words = append(words, func(text string) bool {
			return slices.ContainsFunc(globs, func(glob pattern.Glob) bool { return glob.Match(text) })
		})
	}
	return words, nil
}

func buildEnumSet[Enum ~int32](field string, values []Enum, names map[int32]string) (set uint32, err error) {
	for _, value := range values {
		if value == 0 || names[int32(value)] == "" {
			return 0, apierror.New(connect.CodeInvalidArgument, "%s has the value %v; expected one such as %s", field,
				value, names[3])
		}
		set |= 1 << value
	}
	return set, nil
}

// alarmMatcher applies an alarmFilter to the alarms of one site.
type alarmMatcher struct {
	*alarmFilter
	site string
	// wordsByRule holds the words that a rule's own text lacks, so that the stream must have them.
	wordsByRule map[ruleMessage][]wordMatcher
}

// ruleMessage identifies the text of an alarm, whose raise can have a former message of its rule.
type ruleMessage struct{ rule, message string }

func (f *alarmFilter) newMatcher(site string) *alarmMatcher {
	return &alarmMatcher{alarmFilter: f, site: site, wordsByRule: map[ruleMessage][]wordMatcher{}}
}

func (m *alarmMatcher) matches(a *alarm.Alarm) bool {
	accepts := func(expected *bool, actual bool) bool { return expected == nil || *expected == actual }
	return (m.states == 0 || m.states&(1<<(a.GetState()+1)) != 0) &&
		(m.severities == 0 || m.severities&(1<<a.Severity) != 0) &&
		accepts(m.request.Active, a.IsActive) && accepts(m.request.Unacknowledged, a.IsUnacknowledged) &&
		accepts(m.request.Late, a.Raise.IsLate) && accepts(m.request.Stale, a.Cause == alarm.CauseStale) &&
		accepts(m.request.Chattering, a.IsChattering) && (len(m.words) == 0 || m.hasWords(a)) &&
		(len(m.keys) == 0 || m.keys[alarmKey{a.Rule, convert.AlarmStream(m.site, a)}])
}

func (m *alarmMatcher) hasWords(a *alarm.Alarm) bool {
	key := ruleMessage{a.Rule, a.Message}
	words, isKnown := m.wordsByRule[key]
	if !isKnown {
		text := strings.ToLower(a.Rule + "\n" + a.Message + "\n" + a.Condition)
		words = slices.DeleteFunc(slices.Clone(m.words), func(hasWord wordMatcher) bool { return hasWord(text) })
		m.wordsByRule[key] = words
	}
	stream := strings.ToLower(convert.AlarmStream(m.site, a))
	return !slices.ContainsFunc(words, func(hasWord wordMatcher) bool { return !hasWord(stream) })
}

// eventFilter is an AlarmEventFilter.
type eventFilter struct {
	// kinds and severities are as in alarmFilter.
	kinds, severities uint32
	words             []wordMatcher
	needsToken        bool
}

func newEventFilter(message *apiv1.AlarmEventFilter) (*eventFilter, error) {
	kinds, kindErr := buildEnumSet("kinds", message.GetKinds(), apiv1.AlarmEventKind_name)
	severities, severityErr := buildEnumSet("severities", message.GetSeverities(), apiv1.Severity_name)
	words, patternErr := parseWordPatterns(message.GetWordPatterns())
	return &eventFilter{kinds, severities, words, message.GetCommandsOnly()}, cmp.Or(kindErr, severityErr, patternErr)
}

func (f *eventFilter) matches(site string, event *alarm.Event) bool {
	a := &event.Alarm
	isMatch := (f.kinds == 0 || f.kinds&(1<<(event.Kind+1)) != 0) &&
		(f.severities == 0 || f.severities&(1<<a.Severity) != 0) && (!f.needsToken || event.Token != "")
	if !isMatch || len(f.words) == 0 {
		return isMatch
	}
	text := strings.ToLower(strings.Join([]string{
		convert.AlarmStream(site, a), a.Rule, a.Message, a.Condition, event.Token, event.Comment,
	}, "\n"))
	return !slices.ContainsFunc(f.words, func(hasWord wordMatcher) bool { return !hasWord(text) })
}
