package main

import (
	"encoding/json"
	"errors"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/ops/config"
)

func newLinkCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "link --config FILE",
		Short: "Run the link emulator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings := linkemu.Config{Link: linkemu.DefaultConditions()}
			if err := config.Load(configPath, &settings); err != nil {
				return err
			}
			useOneThread()
			relay, err := linkemu.StartRelay(settings, slog.Default())
			if err != nil {
				return err
			}
			slog.Info("link emulator started", "routes", settings.Routes, "control_address", relay.GetControlAddress(),
				"link", settings.Link)
			<-supervise.Watch(command.Context(), func(supervise.Fault) {}).Done()
			return relay.Close()
		},
	}
	command.PersistentFlags().StringVar(&configPath, "config", "link.yaml", "the link emulator's configuration file")
	command.AddCommand(newLinkStatusCommand(&configPath), newLinkSetCommand(&configPath))
	return command
}

func newLinkStatusCommand(configPath *string) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Print a running link emulator's conditions and counters as JSON",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return changeLink(command, *configPath, map[string]json.RawMessage{})
		},
	}
}

func newLinkSetCommand(configPath *string) *cobra.Command {
	// Each flag is named after a JSON field of linkemu.Conditions.
	conditions := pflag.NewFlagSet("conditions", pflag.ContinueOnError)
	conditions.Float64("rate-kbps", 0, "rate, including IP and UDP headers")
	conditions.Float64("delay-ms", 0, "one-way delay")
	conditions.Float64("jitter-ms", 0, "maximum extra delay")
	conditions.Float64("loss-percent", 0, "packet loss in each direction")
	conditions.Float64("loss-burst", 0, "mean length of a loss burst, in packets")
	conditions.Float64("duplicate-percent", 0, "packets delivered twice")
	conditions.Float64("reorder-percent", 0, "packets that later ones can overtake")
	conditions.Float64("queue-ms", 0, "queue capacity, as transmission time")
	conditions.Int("mtu-bytes", 0, "largest IP packet that passes; 0 means no limit")
	conditions.Bool("uplink-down", false, "drop all packets to the shore; --uplink-down=false ends it")
	conditions.Bool("downlink-down", false, "drop all packets to the site; --downlink-down=false ends it")
	command := &cobra.Command{
		Use:     "set",
		Short:   "Change the named conditions of a running link emulator",
		Example: "  twinsync link set --config link.yaml --rate-kbps 800 --loss-percent 5",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			change := map[string]json.RawMessage{}
			conditions.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					change[strings.ReplaceAll(flag.Name, "-", "_")] = json.RawMessage(flag.Value.String())
				}
			})
			if len(change) == 0 {
				return errors.New("name at least one condition, such as --rate-kbps 800")
			}
			return changeLink(command, *configPath, change)
		},
	}
	command.Flags().AddFlagSet(conditions)
	return command
}

// changeLink applies change, which may be empty, and prints the resulting status.
func changeLink(command *cobra.Command, configPath string, change map[string]json.RawMessage) error {
	settings := linkemu.Config{Link: linkemu.DefaultConditions()}
	if err := config.Load(configPath, &settings); err != nil {
		return err
	}
	if settings.ControlAddress == "" {
		return errors.New(configPath + " has no control_address")
	}
	body, err := json.Marshal(change)
	if err != nil {
		return errors.New("every condition must be a finite number")
	}
	status, err := linkemu.Client{Address: settings.ControlAddress}.ChangeConditions(command.Context(), body)
	if err != nil {
		return err
	}
	return printJSON(command, status)
}
