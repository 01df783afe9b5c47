package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

const (
	commentUsage  = "text for the alarm journal"
	severityUsage = "only these severities, such as high,critical"
)

func newAlarmCommand() *cobra.Command {
	rule := &cobra.Command{Use: "rule", Short: "Manage alarm rules"}
	rule.AddCommand(newRuleSetCommand(), newRuleRemoveCommand(), attachReader(&cobra.Command{
		Use: "list [SITE]", Short: "Print the rules and their stream counts", Args: cobra.MaximumNArgs(1),
	}, func(r *reader) error {
		rules, err := r.client.ListAlarmRules(r.ctx, strings.Join(r.arguments, ""))
		r.printer.PrintAlarmRules(rules)
		return err
	}))
	command := &cobra.Command{Use: "alarm", Short: "List, watch, acknowledge and define alarms"}
	command.AddCommand(
		rule, newAlarmListCommand(), newAlarmJournalCommand(), newAlarmSummaryCommand(),
		attachReader(&cobra.Command{
			Use: "watch [PATTERN...]", Short: "Print the alarms and then every event, until interrupted",
		}, func(r *reader) error {
			return r.ignoreInterrupt(r.client.WatchAlarms(r.ctx, r.printer.PrintAlarmUpdate, r.arguments...))
		}),
		newAlarmActionCommand("acknowledge", "Acknowledge alarms", apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE),
		newAlarmActionCommand("shelve", "Silence alarms for a time", apiv1.AlarmAction_ALARM_ACTION_SHELVE),
		newAlarmActionCommand("unshelve", "End shelving early", apiv1.AlarmAction_ALARM_ACTION_UNSHELVE),
		newAlarmActionCommand("suppress", "Silence alarms without a limit", apiv1.AlarmAction_ALARM_ACTION_SUPPRESS),
		newAlarmActionCommand("unsuppress", "End suppression", apiv1.AlarmAction_ALARM_ACTION_UNSUPPRESS),
		newAlarmActionCommand("out-of-service", "Silence all present and later alarms of devices for a time",
			apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE),
		newAlarmActionCommand("return-to-service", "End that early", apiv1.AlarmAction_ALARM_ACTION_RETURN_TO_SERVICE),
	)
	return command
}

func newRuleSetCommand() *cobra.Command {
	var rule alarmrule.Rule
	var comment string
	command := attachReader(&cobra.Command{
		Use: "set NAME CONDITION", Short: "Add a rule, or replace the one with that name", Args: cobra.ExactArgs(2),
		Example: "  twinsync alarm rule set overspeed 'fenmark/*/rotor_speed > 13.2' --severity high --deadband 0.5",
	}, func(r *reader) error {
		response, err := r.client.SendAlarmRules(r.ctx, comment, &apiv1.AlarmRule{
			Name: r.arguments[0], Condition: r.arguments[1], Severity: apiv1.Severity(rule.Severity),
			OnDelay: durationpb.New(rule.OnDelay), OffDelay: durationpb.New(rule.OffDelay), Deadband: rule.Deadband,
			Message: rule.Message, RequireMeasured: rule.RequiresMeasured,
		})
		if err != nil {
			return err
		}
		for _, warning := range response.Warnings {
			r.command.PrintErrf("warning: %s, so it raises no alarm at present\n", warning)
		}
		r.printer.PrintReply(response,
			fmt.Sprintf("Saved for %d stream(s), and for those that are added later.", response.StreamCount))
		return nil
	})
	flags := command.Flags()
	flags.TextVar(&rule.Severity, "severity", alarmrule.Medium, "low, medium, high or critical")
	flags.Var(duration.NewFlag(&rule.OnDelay, 0), "on-delay", "how long the condition must hold")
	flags.Var(duration.NewFlag(&rule.OffDelay, 0), "off-delay", "how long the reading must be clear")
	flags.Float64Var(&rule.Deadband, "deadband", 0, "how far back from the threshold a reading is clear")
	flags.BoolVar(&rule.RequiresMeasured, "require-measured", false, requireMeasuredUsage)
	flags.StringVar(&rule.Message, "message", "", "text for the operator")
	flags.StringVar(&comment, "comment", "", commentUsage)
	return command
}

func newRuleRemoveCommand() *cobra.Command {
	var site, comment string
	command := attachReader(&cobra.Command{
		Use: "remove NAME...", Short: "Remove rules with their alarms and guards", Args: cobra.MinimumNArgs(1),
	}, func(r *reader) error { return r.client.RemoveAlarmRules(r.ctx, site, comment, r.arguments...) })
	command.Flags().StringVar(&site, "site", "", "the rules' site, if there are several")
	command.Flags().StringVar(&comment, "comment", "", commentUsage)
	return command
}

// alarmFilterFlags holds the flags that select among a pattern's alarms.
type alarmFilterFlags struct{ states, severities, words []string }

func (f *alarmFilterFlags) register(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.states, "state", nil, "only these states, such as unacknowledged,returned")
	command.Flags().StringSliceVar(&f.severities, "severity", nil, severityUsage)
	command.Flags().StringArrayVar(&f.words, "search", nil,
		"only alarms with this text in their stream, rule, message or condition")
}

func (f *alarmFilterFlags) isSet() bool { return len(f.states)+len(f.severities)+len(f.words) > 0 }

func (f *alarmFilterFlags) newRequest(patterns []string) (*apiv1.ListAlarmsRequest, error) {
	states, stateErr := parseEnums[apiv1.AlarmState]("--state", f.states, "ALARM_STATE_")
	severities, severityErr := parseEnums[apiv1.Severity]("--severity", f.severities, "SEVERITY_")
	return &apiv1.ListAlarmsRequest{
		Streams: patterns, States: states, Severities: severities, Words: f.words,
		All: slices.Contains(states, apiv1.AlarmState_ALARM_STATE_NORMAL),
	}, cmp.Or(stateErr, severityErr)
}

func newAlarmListCommand() *cobra.Command {
	var filter alarmFilterFlags
	var includesAll bool
	var limit uint32
	command := attachUnverifiedReader(&cobra.Command{
		Use: "list [PATTERN...]", Short: "Print the alarms that are not normal, the most urgent first",
	}, func(r *reader) error {
		request, err := filter.newRequest(r.arguments)
		if err != nil {
			return err
		}
		request.All, request.Limit = request.All || includesAll, limit
		// With a total limit, the alarms of all sites have one order.
		request.TotalLimit = math.MaxInt32
		response, err := r.client.ListAlarms(r.ctx, request)
		r.printer.PrintAlarms(response.GetAlarms(), int(response.GetTotalCount()))
		r.printer.PrintOutOfService(response.GetOutOfService())
		return err
	})
	command.Flags().BoolVar(&includesAll, "all", false, "also print normal alarms, and every stale one")
	command.Flags().Uint32Var(&limit, "limit", 0, "the most alarms per site (default 1000)")
	filter.register(command)
	return command
}

// parseEnums returns the values whose names are prefix and one of words, in any letter case.
func parseEnums[Enum interface {
	~int32
	protoreflect.Enum
}](flag string, words []string, prefix string) (values []Enum, err error) {
	var names []string
	// Number 0 is unspecified, and the others are consecutive.
	for number := range Enum(0).Descriptor().Values().Len() - 1 {
		names = append(names, strings.ToLower(strings.TrimPrefix(fmt.Sprint(Enum(number+1)), prefix)))
	}
	for _, word := range words {
		index := slices.Index(names, strings.ReplaceAll(strings.ToLower(strings.TrimSpace(word)), "-", "_"))
		if index < 0 {
			return nil, fmt.Errorf("%s is %q; expected one of %s", flag, word, strings.Join(names, ", "))
		}
		values = append(values, Enum(index+1))
	}
	return values, nil
}
