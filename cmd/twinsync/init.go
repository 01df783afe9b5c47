package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema/record"
)

// emulatorPortOffset separates the link emulator's ports from those of twins on the same host.
const emulatorPortOffset = 1000

func newInitCommand() *cobra.Command {
	var (
		directory, channels, emulatorHost string
		twinHosts, gatewayHosts           []string
		site                              deploy.Site
		group                             = deploy.DeviceGroup{Channels: "channels.csv"}
	)
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the configuration and credentials of a new deployment",
		Example: "  twinsync init --site fenmark --channels tags.csv --twins shore1,shore2,shore3 \\\n" +
			"    --gateways gw1,gw2 --devices wtg0001,wtg0002 --source 'opc.tcp://{device}:4840'",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			site.Devices = []deploy.DeviceGroup{group}
			plan := deploy.NewPlan(site, twinHosts, gatewayHosts)
			emulator := routeThroughEmulator(plan, emulatorHost)
			result, err := deploy.Create(directory, plan, map[string]string{group.Channels: channels})
			if group.Source.URL == "" && errors.Is(err, record.ErrDuplicateAddress) {
				return fmt.Errorf("%w on standard input; for a list with topics, members or units, set --source", err)
			}
			if err == nil && emulatorHost != "" {
				err = config.Save(filepath.Join(directory, "link", "config.yaml"), emulator)
			}
			if err != nil {
				return err
			}
			printDeployResult(command.OutOrStdout(), directory, result)
			return nil
		},
	}
	addDeploymentFlag(command, &directory)
	flags := command.Flags()
	flags.StringVar(&site.Name, "site", "", "name of the site")
	flags.StringVar(&channels, "channels", "", "channel list as CSV")
	flags.StringVar(&group.ChannelsEncoding, "channels-encoding", "",
		"encoding of the channel list, such as windows-1252 for Excel's default CSV (default: UTF-8)")
	flags.StringSliceVar(&twinHosts, "twins", nil, "hosts of the shore nodes, at least three, as HOST or HOST:PORT")
	flags.StringSliceVar(&gatewayHosts, "gateways", nil, "hosts of the gateway and its standby, as HOST or HOST:PORT")
	flags.StringSliceVar(&group.Names, "devices", nil, "names of the devices")
	flags.StringVar(&group.Source.URL, "source", "",
		"URL of the readings, in which {device} is the device's name (default: standard input)")
	flags.BoolVar(&group.SeparateNetworks, "separate-networks", false,
		"each device reaches a server of its own at the same --source")
	flags.IntVar(&site.LinkKbps, "link-kbps", 4000, "the most that the site may send")
	flags.StringVar(&emulatorHost, "emulate-link", "",
		"for a trial: send site traffic through 'twinsync link' on this host")
	for _, name := range []string{"site", "channels", "twins", "gateways", "devices"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// routeThroughEmulator points plan's gateways at a link emulator on host, unless host is empty,
// and returns the emulator's configuration.
func routeThroughEmulator(plan *deploy.Plan, host string) *linkemu.Config {
	if host == "" {
		return nil
	}
	controlPort := plan.Twins[0].Port + emulatorPortOffset
	emulator := &linkemu.Config{
		Link: linkemu.DefaultConditions(), ControlAddress: fmt.Sprint("127.0.0.1:", controlPort),
	}
	emulator.Link.RateKbps = float64(plan.Sites[0].LinkKbps)
	for index := range plan.Twins {
		twin := &plan.Twins[index]
		twin.LinkAddress = net.JoinHostPort(host, strconv.Itoa(controlPort+1+index))
		emulator.Routes = append(emulator.Routes, linkemu.Route{
			Listen: twin.LinkAddress, Target: twin.GetNode().LinkAddress,
		})
	}
	return emulator
}
