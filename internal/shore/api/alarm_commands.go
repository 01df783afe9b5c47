package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const maxAlarmWarningCount = 100

func newAlarmCommand(ctx context.Context, command alarm.Command, comment string) twin.Command {
	command.Author = alarm.Author{Token: getCaller(ctx).principal.Name, Comment: comment}
	return twin.Command{Operation: twin.ChangeAlarms, Alarm: command}
}

// SetAlarmRules implements TwinService.
func (s *Server) SetAlarmRules(
	ctx context.Context, request *apiv1.SetAlarmRulesRequest,
) (*apiv1.SetAlarmRulesResponse, error) {
	if len(request.Rules) == 0 {
		return nil, apierror.New(connect.CodeInvalidArgument, "rules is empty; expected at least one rule")
	}
	command := alarm.Command{Action: alarm.SetRules}
	for _, rule := range request.Rules {
		if _, isKnown := apiv1.Severity_name[int32(rule.Severity)]; !isKnown {
			return nil, apierror.New(connect.CodeInvalidArgument, "severity %d is unknown", rule.Severity)
		}
		command.Rules = append(command.Rules, alarmrule.Rule{
			Name: rule.Name, Condition: rule.Condition, Severity: alarmrule.Severity(rule.Severity),
			OnDelay: rule.OnDelay.AsDuration(), OffDelay: rule.OffDelay.AsDuration(), Deadband: rule.Deadband,
			Message: rule.Message, RequiresMeasured: rule.RequireMeasured,
		})
	}
	compiled, err := alarmrule.CompileList(command.Rules)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	var sitePatterns []string
	for index, rule := range compiled {
		site := rule.Set.Pattern.Site
		// The rule would otherwise go to the token's only site, which can be another.
		if stated := pattern.Glob(request.Rules[index].Site); stated != "" && !site.IsLiteral() &&
			site.Match(string(stated)) {
			site = stated
		}
		sitePatterns = append(sitePatterns, string(site)+"/*/*")
	}
	slices.Sort(sitePatterns)
	var warnings []string
	return commandCall[apiv1.SetAlarmRulesRequest, apiv1.SetAlarmRulesResponse]{
		request: request, method: failover.Stub.SetAlarmRules, requestID: &request.RequestId,
		patterns: slices.Compact(sitePatterns), command: newAlarmCommand(ctx, command, request.Comment),
		prepare: func(local *localSite, proposed *twin.Command) (err error) {
			var siteRules []*alarmrule.Compiled
			proposed.Alarm.Rules = nil
			for _, rule := range compiled {
				if rule.Set.Pattern.Site.Match(local.Name) {
					siteRules, proposed.Alarm.Rules = append(siteRules, rule), append(proposed.Alarm.Rules, rule.Rule)
				}
			}
			warnings, err = checkAlarmRules(local, siteRules)
			return err
		},
		newResponse: func(_ *localSite, result twin.Result) (*apiv1.SetAlarmRulesResponse, error) {
			return &apiv1.SetAlarmRulesResponse{StreamCount: result.StreamCount, Warnings: warnings}, nil
		},
	}.run(ctx, s)
}

// checkAlarmRules refuses a rule that no device can make fire, and warns of those that no present one can.
func checkAlarmRules(local *localSite, rules []*alarmrule.Compiled) (warnings []string, err error) {
	var devices []*twin.Device
	local.Twin.View(func(view *twin.View) { devices = view.Devices() })
	for _, rule := range rules {
		reach := rule.NewReach(local.Twin.FindInheritedAlarmUnit(rule))
		var added schema.Hash
		for _, device := range devices {
			if device.Schema.Hash != added && reach.SelectsDevice(device.Name) {
				reach.AddChannels(device.Schema.Channels, local.Twin.GetAlarms().IsRuleChannel)
				added = device.Schema.Hash
			}
		}
		if err := reach.CheckForm(); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if err := reach.Check(); err != nil && len(warnings) < maxAlarmWarningCount {
			warnings = append(warnings, err.Error())
		}
	}
	return warnings, nil
}

// RemoveAlarmRules implements TwinService.
func (s *Server) RemoveAlarmRules(
	ctx context.Context, request *apiv1.RemoveAlarmRulesRequest,
) (*apiv1.RemoveAlarmRulesResponse, error) {
	if len(request.Names) == 0 {
		return nil, apierror.New(connect.CodeInvalidArgument, "names is empty; expected at least one rule's name")
	}
	return commandCall[apiv1.RemoveAlarmRulesRequest, apiv1.RemoveAlarmRulesResponse]{
		request: request, method: failover.Stub.RemoveAlarmRules, requestID: &request.RequestId,
		patterns: []string{cmp.Or(request.Site, "*") + "/*/*"},
		command: newAlarmCommand(ctx, alarm.Command{Action: alarm.RemoveRules, RuleNames: request.Names},
			request.Comment),
		newResponse: func(*localSite, twin.Result) (*apiv1.RemoveAlarmRulesResponse, error) {
			return &apiv1.RemoveAlarmRulesResponse{}, nil
		},
	}.run(ctx, s)
}

// getActionRole leaves to an operator the actions that end by themselves.
func getActionRole(action apiv1.AlarmAction) config.Role {
	if action == apiv1.AlarmAction_ALARM_ACTION_SUPPRESS || action == apiv1.AlarmAction_ALARM_ACTION_UNSUPPRESS {
		return config.RoleControl
	}
	return config.RoleOperator
}

// UpdateAlarms implements TwinService.
func (s *Server) UpdateAlarms(
	ctx context.Context, request *apiv1.UpdateAlarmsRequest,
) (*apiv1.UpdateAlarmsResponse, error) {
	command, err := parseAlarmAction(request)
	if err != nil {
		return nil, err
	}
	streams := command.Streams
	return commandCall[apiv1.UpdateAlarmsRequest, apiv1.UpdateAlarmsResponse]{
		request: request, method: failover.Stub.UpdateAlarms, requestID: &request.RequestId, patterns: streams,
		command: newAlarmCommand(ctx, command, request.Comment), role: getActionRole(request.Action),
		prepare: func(local *localSite, proposed *twin.Command) error {
			patterns, _ := pattern.ParseList(streams) // findTargets has accepted them.
			patterns = s.resolveLabels(
				&selection.Target{Site: local.Name, Patterns: selectBySite(patterns, local.Name)}).Patterns
			command.Streams = formatPatterns(patterns)
			if proposed.Alarm.Streams = command.Streams; command.Action >= alarm.RemoveFromService {
				proposed.Alarm.Targets = local.listDeviceTargets(patterns)
			}
			return nil
		},
		newResponse: func(local *localSite, result twin.Result) (*apiv1.UpdateAlarmsResponse, error) {
			count, err := local.Twin.GetAlarms().CountUnacknowledged(&command)
			return &apiv1.UpdateAlarmsResponse{AlarmCount: result.StreamCount, UnacknowledgedCount: uint32(count)}, err
		},
	}.run(ctx, s)
}
