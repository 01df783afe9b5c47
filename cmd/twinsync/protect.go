package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/duration"
)

const requireMeasuredUsage = "take a held value as undetermined"

func newConditionCommand() *cobra.Command {
	var isWatching, requiresMeasured bool
	command := attachReader(&cobra.Command{
		Use:     "condition EXPRESSION",
		Short:   "Compare bounded values with a threshold: true, false or undetermined",
		Args:    cobra.ExactArgs(1),
		Example: "  twinsync condition 'fenmark/*/rotor_speed > 13.2' --watch",
	}, func(r *reader) error {
		var options []client.ConditionOption
		if requiresMeasured {
			options = append(options, client.RequireMeasured)
		}
		if isWatching {
			return r.ignoreInterrupt(
				r.client.WatchCondition(r.ctx, r.arguments[0], r.printer.NewConditionHandler(), options...))
		}
		results, err := r.client.EvaluateCondition(r.ctx, r.arguments[0], options...)
		r.printer.PrintConditionResults(results)
		return err
	})
	command.Flags().BoolVar(&isWatching, "watch", false,
		"evaluate every sample and print each change, until interrupted")
	command.Flags().BoolVar(&requiresMeasured, "require-measured", false, requireMeasuredUsage)
	return command
}

func newAggregateCommand() *cobra.Command {
	var groupBy []string
	command := attachReader(&cobra.Command{
		Use: "aggregate PATTERN...", Short: "Print the bounded sum, mean, minimum and maximum of streams",
		Args: cobra.MinimumNArgs(1),
	}, func(r *reader) error {
		aggregate, err := r.client.GetGroupedAggregate(r.ctx, groupBy, r.arguments...)
		r.printer.PrintAggregate(aggregate)
		return err
	})
	command.Flags().StringSliceVar(&groupBy, "by", nil,
		"also print a row for each value of these labels, or site or device")
	return command
}

func newGuardCommand() *cobra.Command {
	command := &cobra.Command{Use: "guard", Short: "Manage thresholds that no value's interval may straddle"}
	command.AddCommand(
		newGuardChangeCommand("add", "Add a guard threshold to streams", (*client.Client).AddGuard),
		newGuardChangeCommand("remove", "Remove a guard threshold from streams", (*client.Client).RemoveGuard),
		attachReader(&cobra.Command{
			Use: "list [PATTERN...]", Short: "Print guard thresholds and whether devices apply them",
		}, func(r *reader) error {
			guards, err := r.client.ListGuards(r.ctx, r.arguments...)
			r.printer.PrintGuards(guards)
			return err
		}),
	)
	return command
}

func newGuardChangeCommand(
	name, summary string, change func(*client.Client, context.Context, float64, ...string) (int, error),
) *cobra.Command {
	var threshold float64
	command := attachReader(&cobra.Command{
		Use: name + " PATTERN... --threshold NUMBER", Short: summary, Args: cobra.MinimumNArgs(1),
	}, func(r *reader) error {
		streamCount, err := change(r.client, r.ctx, threshold, r.arguments...)
		if err == nil {
			r.printer.PrintGuardChange(streamCount)
		}
		return err
	})
	command.Flags().Float64Var(&threshold, "threshold", 0, "the threshold, in the channel's unit")
	cobra.CheckErr(command.MarkFlagRequired("threshold"))
	return command
}

func newLeaseCommand() *cobra.Command {
	var bound float64
	var leaseDuration time.Duration
	request := attachReader(&cobra.Command{
		Use: "request PATTERN... --bound NUMBER", Short: "Ask for a tighter bound for a limited time",
		Args: cobra.MinimumNArgs(1),
	}, func(r *reader) error {
		lease, err := r.client.RequestLease(r.ctx, bound, leaseDuration, r.arguments...)
		if err == nil {
			r.printer.PrintLeases(lease)
		}
		return err
	})
	request.Flags().Float64Var(&bound, "bound", 0, "the bound, in the channel's unit")
	request.Flags().Var(duration.NewFlag(&leaseDuration, 5*time.Minute), "duration", "how long the lease lasts")
	cobra.CheckErr(request.MarkFlagRequired("bound"))

	command := &cobra.Command{Use: "lease", Short: "Manage precision leases"}
	command.AddCommand(
		request,
		attachReader(&cobra.Command{Use: "release ID", Short: "End a lease early", Args: cobra.ExactArgs(1)},
			func(r *reader) error {
				return r.client.ReleaseLease(r.ctx, r.arguments[0])
			}),
		attachReader(&cobra.Command{
			Use: "list [SITE]", Short: "Print active and recently ended leases", Args: cobra.MaximumNArgs(1),
		}, func(r *reader) error {
			leases, err := r.client.ListLeases(r.ctx, strings.Join(r.arguments, ""))
			r.printer.PrintLeases(leases...)
			return err
		}),
	)
	return command
}
