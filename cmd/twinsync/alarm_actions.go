package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// maxListedAlarmCount is the limit of ListAlarmsRequest.Limit.
const maxListedAlarmCount = 100_000

func describeAlarmAction(request *apiv1.UpdateAlarmsRequest, response *apiv1.UpdateAlarmsResponse) string {
	text := fmt.Sprintf("Changed %d alarm(s).", response.AlarmCount)
	if request.Action >= apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE {
		text = fmt.Sprintf("Changed %d device(s).", response.AlarmCount)
	}
	if response.AlarmCount == 0 && request.Comment != "" {
		text += " The comment is in the journal."
	}
	if response.UnacknowledgedCount > 0 && request.Action <= apiv1.AlarmAction_ALARM_ACTION_SHELVE {
		text += fmt.Sprintf(" %d were raised later, and remain unacknowledged.", response.UnacknowledgedCount)
	}
	return text
}

func listFilteredAlarms(r *reader, patterns []string, filter *alarmFilterFlags) ([]*apiv1.Alarm, error) {
	listing, err := filter.newRequest(patterns)
	if err != nil {
		return nil, err
	}
	listing.Limit = maxListedAlarmCount
	matches, err := r.client.ListAlarms(r.ctx, listing)
	if err == nil && int(matches.TotalCount) > len(matches.Alarms) {
		err = fmt.Errorf("%d alarms pass the filter; the limit is %d", matches.TotalCount, maxListedAlarmCount)
	}
	return matches.GetAlarms(), err
}

// listCoveredAlarms returns the alarms that pass filter, and that an action on patterns concerns. A listing also has
// the built-in alarms of a device or a site of which a pattern selects only a part.
func listCoveredAlarms(r *reader, patterns []string, filter *alarmFilterFlags) ([]*apiv1.Alarm, error) {
	alarms, err := listFilteredAlarms(r, patterns, filter)
	wholeDevices := slices.DeleteFunc(slices.Clone(patterns), func(text string) bool {
		return !strings.HasSuffix(text, "/*")
	})
	isCovered := map[string]bool{}
	if err == nil && len(wholeDevices) > 0 && len(wholeDevices) < len(patterns) {
		var covered []*apiv1.Alarm
		covered, err = listFilteredAlarms(r, wholeDevices, filter)
		for _, alarm := range covered {
			isCovered[alarm.Stream] = true
		}
	}
	return slices.DeleteFunc(alarms, func(alarm *apiv1.Alarm) bool {
		switch alarm.Rule {
		case alarmrule.LinkName:
			return !slices.Contains(patterns, alarm.Stream)
		case alarmrule.DeviceName:
			return len(wholeDevices) < len(patterns) && !isCovered[alarm.Stream]
		}
		return false
	}), err
}

// updateFilteredAlarms applies request to those of its alarms that pass filter.
func updateFilteredAlarms(
	r *reader, request *apiv1.UpdateAlarmsRequest, filter *alarmFilterFlags,
) (*apiv1.UpdateAlarmsResponse, error) {
	site, _, _ := strings.Cut(request.Streams[0], "/")
	if request.ThroughSequence == 0 || strings.Contains(site, "*") ||
		slices.ContainsFunc(request.Streams, func(text string) bool { return !strings.HasPrefix(text, site+"/") }) {
		return nil, errors.New("a filter needs patterns that name one site, and --through with the highest RAISE " +
			"that 'alarm list' has shown, so that it covers no later raise")
	}
	matches, err := listCoveredAlarms(r, request.Streams, filter)
	if err != nil {
		return nil, err
	}
	var seen []*apiv1.Alarm
	var laterCount uint32
	for _, alarm := range matches {
		switch {
		case request.Rule != "" && alarm.Rule != request.Rule:
		case alarm.RaiseSequence <= request.ThroughSequence:
			seen = append(seen, alarm)
		case alarm.Unacknowledged:
			laterCount++
		}
	}
	if len(seen) == 0 {
		return nil, fmt.Errorf("no alarm that passes the filter was raised up to --through %d; %d unacknowledged ones "+
			"were raised later", request.ThroughSequence, laterCount)
	}
	response, err := r.client.UpdateListedAlarms(r.ctx, request, seen)
	if response.UnacknowledgedCount += laterCount; err != nil {
		return nil, fmt.Errorf("after changing %d alarm(s): %w", response.AlarmCount, err)
	}
	return response, nil
}

func newAlarmActionCommand(name, summary string, action apiv1.AlarmAction) *cobra.Command {
	request := &apiv1.UpdateAlarmsRequest{Action: action}
	var silencingDuration time.Duration
	var filter alarmFilterFlags
	command := attachReader(&cobra.Command{
		Use: name + " PATTERN...", Short: summary, Args: cobra.MinimumNArgs(1),
	}, func(r *reader) (err error) {
		request.Streams, request.Duration = r.arguments, durationpb.New(silencingDuration)
		var response *apiv1.UpdateAlarmsResponse
		if filter.isSet() {
			response, err = updateFilteredAlarms(r, request, &filter)
		} else {
			response, err = r.client.SendAlarmAction(r.ctx, request)
		}
		if err == nil {
			r.printer.PrintReply(response, describeAlarmAction(request, response))
		}
		return err
	})
	flags := command.Flags()
	flags.StringVar(&request.Comment, "comment", "", commentUsage)
	if action < apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE {
		flags.StringVar(&request.Rule, "rule", "", "only the alarms of this rule")
	}
	if action <= apiv1.AlarmAction_ALARM_ACTION_SHELVE {
		flags.Uint64Var(&request.ThroughSequence, "through", 0,
			"only alarms whose RAISE in 'alarm list' is at most this")
		filter.register(command)
	}
	switch action {
	case apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE:
		command.Aliases = []string{"ack"}
	case apiv1.AlarmAction_ALARM_ACTION_SHELVE:
		flags.Var(duration.NewFlag(&silencingDuration, time.Hour), "duration", "how long the alarms stay shelved")
	case apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE:
		command.Example = "  twinsync alarm out-of-service 'fenmark/wtg0007/*' --duration 2d --comment 'Blade repair'"
		flags.Var(duration.NewFlag(&silencingDuration, 8*time.Hour), "duration",
			"how long the devices stay out of service")
	}
	return command
}
