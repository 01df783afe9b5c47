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
	listing, err := filter.newRequest(request.Streams)
	if err != nil {
		return nil, err
	}
	listing.Limit = maxListedAlarmCount
	matches, err := r.client.ListAlarms(r.ctx, listing)
	if err != nil {
		return nil, err
	}
	var seen []*apiv1.Alarm
	var laterCount uint32
	for _, alarm := range matches.Alarms {
		switch {
		case request.Rule != "" && alarm.Rule != request.Rule:
		case alarm.RaiseSequence <= request.ThroughSequence:
			seen = append(seen, alarm)
		case alarm.Unacknowledged:
			laterCount++
		}
	}
	if int(matches.TotalCount) > len(matches.Alarms) || len(seen) == 0 {
		return nil, fmt.Errorf("%d alarms pass the filter, %d of them up to --through; expected 1 to %d",
			matches.TotalCount, len(seen), maxListedAlarmCount)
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
