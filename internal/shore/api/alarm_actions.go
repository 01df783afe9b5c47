package api

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

var alarmActions = map[apiv1.AlarmAction]alarm.Action{
	apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE:         alarm.Acknowledge,
	apiv1.AlarmAction_ALARM_ACTION_SHELVE:              alarm.Shelve,
	apiv1.AlarmAction_ALARM_ACTION_UNSHELVE:            alarm.Unshelve,
	apiv1.AlarmAction_ALARM_ACTION_SUPPRESS:            alarm.Suppress,
	apiv1.AlarmAction_ALARM_ACTION_UNSUPPRESS:          alarm.Unsuppress,
	apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE: alarm.RemoveFromService,
	apiv1.AlarmAction_ALARM_ACTION_RETURN_TO_SERVICE:   alarm.ReturnToService,
}

// parseAlarmAction returns the command of request, without its author. Its Streams select the site.
func parseAlarmAction(request *apiv1.UpdateAlarmsRequest) (alarm.Command, error) {
	action, isKnown := alarmActions[request.Action]
	command := alarm.Command{
		Action: action, Streams: request.Streams, Duration: request.Duration.AsDuration(),
		ThroughSequence: request.ThroughSequence,
	}
	if request.Rule != "" {
		command.RuleNames = []string{request.Rule}
	}
	var err error
	switch {
	case !isKnown:
		err = apierror.New(connect.CodeInvalidArgument, "action is %v; expected one such as ALARM_ACTION_ACKNOWLEDGE",
			request.Action)
	case action >= alarm.RemoveFromService:
		err = checkServiceRequest(request)
	case len(request.Alarms) > 0:
		command.Streams, command.Targets, err = parseSeenAlarms(request)
	}
	return command, err
}

func checkServiceRequest(request *apiv1.UpdateAlarmsRequest) error {
	if request.Rule != "" || request.ThroughSequence != 0 || len(request.Alarms) > 0 {
		return apierror.New(connect.CodeInvalidArgument,
			"%v concerns whole devices, so it takes no rule, through_sequence or alarms", request.Action)
	}
	for _, text := range request.Streams {
		// findTargets reports an error of Parse.
		if p, err := pattern.Parse(text); err == nil && p.Channel != "*" {
			return apierror.New(connect.CodeInvalidArgument,
				"pattern %q must select whole devices, as SITE/DEVICE/* does", text)
		}
	}
	return nil
}

// parseSeenAlarms returns request.Alarms, and the pattern of their site.
func parseSeenAlarms(request *apiv1.UpdateAlarmsRequest) (streams []string, targets []alarm.Target, err error) {
	if len(request.Streams) > 0 || request.Rule != "" || request.ThroughSequence != 0 {
		return nil, nil, apierror.New(connect.CodeInvalidArgument,
			"alarms names each alarm, so streams, rule and through_sequence must be empty")
	}
	if len(request.Alarms) > maxAlarmKeyCount {
		return nil, nil, apierror.New(connect.CodeInvalidArgument, "alarms has %d elements; the limit is %d",
			len(request.Alarms), maxAlarmKeyCount)
	}
	site, _, _ := strings.Cut(request.Alarms[0].GetStream(), "/")
	getName := func(segment string) string { return strings.TrimPrefix(segment, "*") }
	for _, seen := range request.Alarms {
		segments := strings.Split(seen.GetStream(), "/")
		if len(segments) != 3 || segments[0] != site || !pattern.Glob(site).IsLiteral() ||
			slices.ContainsFunc(segments,
				func(s string) bool { return s == "" || s != "*" && strings.Contains(s, "*") }) {
			return nil, nil, apierror.New(connect.CodeInvalidArgument,
				"alarms has the stream %.300q; expected that of an Alarm, and one site for all", seen.GetStream())
		}
		targets = append(targets, alarm.Target{
			Rule: seen.GetRule(), Device: getName(segments[1]), Channel: getName(segments[2]),
			RaiseSequence: seen.GetRaiseSequence(),
		})
	}
	return []string{site + "/*/*"}, targets, nil
}

// listDeviceTargets returns the planned and the registered devices that selection covers.
func (s *localSite) listDeviceTargets(selection alarm.Selection) (targets []alarm.Target) {
	names := s.Twin.GetConfig().ListDeviceNames()
	s.Twin.View(func(view *twin.View) {
		for _, device := range view.Devices() {
			names = append(names, device.Name)
		}
	})
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if selection.CoversAll(name) {
			targets = append(targets, alarm.Target{Device: name})
		}
	}
	return targets
}
