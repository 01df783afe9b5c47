package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/duration"
)

// eventFilterFlags holds the flags of an AlarmEventFilter.
type eventFilterFlags struct {
	kinds, severities, words []string
	isCommandsOnly           bool
}

func (f *eventFilterFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.kinds, "kind", nil, "only these kinds of event, such as raised,shelved")
	flags.StringSliceVar(&f.severities, "severity", nil, severityUsage)
	flags.StringArrayVar(&f.words, "search", nil,
		"only events with this text in their stream, rule, message, condition, token or comment")
	flags.BoolVar(&f.isCommandsOnly, "commands", false, "only events that a token has caused")
}

func (f *eventFilterFlags) newFilter() (*apiv1.AlarmEventFilter, error) {
	kinds, kindErr := parseEnums[apiv1.AlarmEventKind]("--kind", f.kinds, "ALARM_EVENT_KIND_")
	severities, severityErr := parseEnums[apiv1.Severity]("--severity", f.severities, "SEVERITY_")
	return &apiv1.AlarmEventFilter{
		Kinds: kinds, Severities: severities, WordPatterns: f.words, CommandsOnly: f.isCommandsOnly,
	}, cmp.Or(kindErr, severityErr)
}

func newAlarmJournalCommand() *cobra.Command {
	request := &apiv1.ListAlarmEventsRequest{}
	var filter eventFilterFlags
	var period time.Duration
	command := attachUnverifiedReader(&cobra.Command{
		Use: "journal [PATTERN...]", Short: "Print one site's transitions and acknowledgements, oldest first",
	}, func(r *reader) (err error) {
		request.Streams = r.arguments
		if r.command.Flags().Changed("since") || !r.command.Flags().Changed("after") {
			request.From = timestamppb.New(time.Now().Add(-period))
		}
		if request.Filter, err = filter.newFilter(); err != nil {
			return err
		}
		return r.client.ReadAlarmEvents(r.ctx, request, r.printer.PrintAlarmEvents)
	})
	command.Flags().Var(duration.NewFlag(&period, 24*time.Hour), "since", "how far back to start")
	command.Flags().Uint64Var(&request.AfterSequence, "after", 0, "start after the event with this sequence instead")
	command.Flags().BoolVar(&request.Transitions, "transitions", false, "also print each transition of a summary")
	filter.register(command)
	return command
}

func newAlarmSummaryCommand() *cobra.Command {
	var filter eventFilterFlags
	var period time.Duration
	command := attachReader(&cobra.Command{
		Use: "summary [PATTERN...]", Short: "Print the counts of a shift's events, and its most frequent alarms",
	}, func(r *reader) error {
		selected, err := filter.newFilter()
		if err != nil {
			return err
		}
		response, err := r.client.SummarizeAlarmEvents(r.ctx, &apiv1.SummarizeAlarmEventsRequest{
			Streams: r.arguments, From: timestamppb.New(time.Now().Add(-period)), Filter: selected,
		})
		if response != nil {
			r.printer.PrintAlarmSummary(response)
		}
		return err
	})
	command.Flags().Var(duration.NewFlag(&period, 12*time.Hour), "since", "how far back to start")
	filter.register(command)
	return command
}
