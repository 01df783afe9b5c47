package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/console"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// reader is what a command that calls the API works with.
type reader struct {
	ctx       context.Context
	command   *cobra.Command
	arguments []string
	options   client.Options
	client    *client.Client
	printer   *console.Printer
	isJSON    bool
}

// attachReader gives command the connection flags and makes it call run.
func attachReader(command *cobra.Command, run func(*reader) error) *cobra.Command {
	var discovery client.Discovery
	r := &reader{command: command}
	flags := command.Flags()
	flags.StringSliceVar(&discovery.URLs, "api", nil,
		"URLs of the shore nodes (default $TWINSYNC_API, or the running demo)")
	flags.StringVar(&discovery.TokenFile, "token-file", "",
		"file with the API token (default $TWINSYNC_TOKEN_FILE, or the token in $TWINSYNC_TOKEN)")
	flags.StringVar(&discovery.CAFile, "ca", "",
		"PEM file with the deployment's certificate authority (default $TWINSYNC_CA)")
	flags.StringVar(&discovery.DemoDirectory, "data-dir", "",
		"data directory of the demo to read (default: the one started last)")
	flags.BoolVar(&r.isJSON, "json", false, "print one JSON object per line")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		r.options, err = discovery.FindOptions()
		if err != nil {
			return err
		}
		r.options.Unverified, _ = flags.GetBool(unverifiedFlag) // It is false for a command without that flag.
		r.client, err = client.New(r.options)
		if err != nil {
			return err
		}
		defer r.client.Close()
		r.ctx = command.Context()
		r.arguments = arguments
		r.printer = console.NewPrinter(command.OutOrStdout(), r.isJSON)
		err = cmp.Or(run(r), r.printer.Flush())
		if r.options.Unverified && err == nil {
			command.PrintErrln("warning: unverified: this is one twin's last state, and can lack what was saved later")
		} else if !r.options.Unverified && flags.Lookup(unverifiedFlag) != nil && failover.IsUnavailable(err) {
			err = fmt.Errorf("%w\nWithout a quorum, --%s shows a running twin's last state", err, unverifiedFlag)
		}
		return err
	}
	return command
}

const unverifiedFlag = "unverified"

// attachUnverifiedReader is attachReader for a command that can also read without a quorum.
func attachUnverifiedReader(command *cobra.Command, run func(*reader) error) *cobra.Command {
	command.Flags().Bool(unverifiedFlag, false, "read a twin's last state, even without a quorum; every value is stale")
	return attachReader(command, run)
}

// getPatterns returns the arguments, or a pattern for every stream if there are none.
func (r *reader) getPatterns() []string {
	if len(r.arguments) == 0 {
		return []string{"*/*/*"}
	}
	return r.arguments
}

// ignoreInterrupt makes a signal the normal end of a command that runs until it gets one.
func (r *reader) ignoreInterrupt(err error) error {
	if r.ctx.Err() != nil {
		return nil
	}
	return err
}

func newGetCommand() *cobra.Command {
	return attachUnverifiedReader(&cobra.Command{
		Use: "get [PATTERN...]", Short: "Print current values with their bounds and ages",
		Example: "  twinsync get 'fenmark/wtg0001/*'",
	}, func(r *reader) error {
		values, err := r.client.GetValues(r.ctx, r.getPatterns()...)
		r.printer.PrintValues(values)
		return err
	})
}

func newWatchCommand() *cobra.Command {
	return attachReader(&cobra.Command{
		Use: "watch [PATTERN...]", Short: "Print every sample and announcement until interrupted",
		Example: "  twinsync watch fenmark/wtg0001/rotor_speed",
	}, func(r *reader) error {
		return r.ignoreInterrupt(r.printer.Watch(r.ctx, r.client.NewSubscription(r.getPatterns()...)))
	})
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status [SITE]", Short: "Print the state of replicas, gateways, devices and lanes",
		Args: cobra.MaximumNArgs(1),
	}
	listsDevices := command.Flags().Bool("devices", false, "print the health of every device instead")
	return attachReader(command, func(r *reader) error {
		site := strings.Join(r.arguments, "")
		if *listsDevices {
			return r.printer.PrintDeviceHealth(r.ctx, r.options, site)
		}
		return r.printer.PrintStatus(r.ctx, r.options, site)
	})
}

// rangeFlags holds the text of --from and --to.
type rangeFlags struct {
	from, to string
	// location is nil unless the command has a time zone.
	location *time.Location
}

func (f *rangeFlags) addTo(command *cobra.Command, defaultFrom string) {
	command.Flags().StringVar(&f.from, "from", defaultFrom, "start, as an RFC 3339 time, a UTC date or a duration ago")
	command.Flags().StringVar(&f.to, "to", "", "end, exclusive, in the same form (default now)")
}

func (f *rangeFlags) newQuery(patterns []string) (client.Query, error) {
	now := time.Now()
	from, fromErr := console.ParseTime(f.from, now, f.location)
	to, toErr := console.ParseTime(f.to, now, f.location)
	return client.Query{Patterns: patterns, From: from, To: to}, cmp.Or(fromErr, toErr)
}

func newAnnouncementsCommand() *cobra.Command {
	var span rangeFlags
	var isPerLane bool
	command := attachReader(&cobra.Command{
		Use: "announcements [PATTERN...]", Short: "Print the log of widening, narrowing, shedding and resuming",
	}, func(r *reader) error {
		query, err := span.newQuery(r.arguments)
		if err != nil {
			return err
		}
		if isPerLane || r.isJSON || len(r.arguments) > 0 {
			return r.printer.PrintAnnouncements(r.ctx, r.client, query)
		}
		return r.printer.PrintDecisions(r.ctx, r.client, query)
	})
	span.addTo(command, "")
	command.Flags().BoolVar(&isPerLane, "lanes", false,
		"print every lane instead of one row per decision; a pattern or --json implies it")
	return command
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func newStreamsCommand() *cobra.Command {
	return attachReader(&cobra.Command{
		Use: "streams [PATTERN...]", Short: "List streams with their units, labels and descriptions",
		Example: "  twinsync streams 'fenmark/*{feeder=A}/*_temp'",
	}, func(r *reader) error {
		devices, err := r.client.ListStreams(r.ctx, client.Query{Patterns: r.arguments})
		r.printer.PrintStreams(devices)
		return err
	})
}
