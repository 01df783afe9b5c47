package main

import (
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/consumer/sparkplug"
)

func newSparkplugCommand() *cobra.Command {
	var broker sparkplug.BrokerSettings
	var options sparkplug.Options
	command := attachReader(&cobra.Command{
		Use:   "sparkplug --broker URL [PATTERN...]",
		Short: "Publish twins to an MQTT broker as Sparkplug B, for SCADA hosts",
	}, func(r *reader) (err error) {
		options.Broker, err = broker.Load()
		if err != nil {
			return err
		}
		options.Client = r.client
		options.Patterns = r.getPatterns()
		options.Logger = slog.Default()
		return r.ignoreInterrupt(sparkplug.Run(r.ctx, options))
	})
	flags := command.Flags()
	flags.StringVar(&broker.URL, "broker", "", "mqtts://HOST[:PORT], or mqtt://HOST[:PORT] without TLS")
	flags.StringVar(&broker.Username, "broker-username", "", "user name at the broker")
	flags.StringVar(&broker.PasswordFile, "broker-password-file", "", "file with the password at the broker")
	flags.BoolVar(&broker.InsecurePassword, "broker-insecure-password", false, "send the password without TLS too")
	flags.StringVar(&broker.CAFile, "broker-ca", "",
		"PEM file with the broker's certificate authority (default: the system's)")
	flags.StringVar(&broker.CertificateFile, "broker-cert", "", "PEM file with a client certificate")
	flags.StringVar(&broker.KeyFile, "broker-key", "",
		"PEM file with the client certificate's key (default: the certificate's file)")
	flags.IntVar(&broker.MaxPacketSize, "broker-max-packet-size", 0,
		"the broker's packet size limit in bytes; an MQTT 5 broker states its own")
	flags.StringVar(&options.Group, "group", "twinsync", "Sparkplug group ID")
	flags.StringVar(&options.PrimaryHost, "primary-host", "",
		"ID of the host application that must be online for anything to be published")
	flags.BoolVar(&options.NewestOnly, "newest-only", false,
		"publish only the newest sample of each frame, for a host that cannot take every sample")
	flags.IntVar(&options.BackfillRate, "backfill-rate", sparkplug.DefaultBackfillRate,
		"historical samples per second and site that fill the gaps of live data; 0 sends none")
	flags.DurationVar(&options.HostKeepAlive, "host-keep-alive", sparkplug.DefaultHostKeepAlive,
		"the host's MQTT keep-alive, which says how far before its outage backfill starts")
	flags.DurationVar(&options.HostStartTimeout, "host-start-timeout", sparkplug.DefaultHostStartTimeout,
		"how long after a crashed broker the primary host may return and still get all of its backfill")
	if directory, err := os.UserConfigDir(); err == nil {
		options.StateDirectory = filepath.Join(directory, "twinsync", "sparkplug")
	}
	flags.StringVar(&options.StateDirectory, "state-dir", options.StateDirectory,
		"directory that records what the host has, so that backfill covers a restart; empty stores nothing")
	cobra.CheckErr(flags.MarkHidden("json"))
	cobra.CheckErr(command.MarkFlagRequired("broker"))
	return command
}
