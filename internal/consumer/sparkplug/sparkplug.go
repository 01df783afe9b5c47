// Package sparkplug publishes twins to an MQTT broker as Sparkplug B 3.0: one edge node for each
// site, one device for each device and one metric for each stream. It reads them like any other client.
package sparkplug

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/mqtt"
)

// Options configures Run.
type Options struct {
	Client *client.Client
	// Patterns selects the streams.
	Patterns []string
	Broker   mqtt.Broker
	// Group is the Sparkplug group ID.
	Group string
	// PrimaryHost, if set, is the ID of the host application that must be online for a node to be born.
	PrimaryHost string
	// NewestOnly publishes only the newest sample of each frame, for a host that cannot take every
	// sample. It is off by default because the host then misses short excursions and state changes.
	// journal/decisions/sparkplug-publisher.md has its gain.
	NewestOnly bool
	// BackfillRate limits each site's historical samples per second. With 0 or NewestOnly there are none.
	BackfillRate int
	// HostKeepAlive is the host's MQTT keep-alive, and defaults to DefaultHostKeepAlive. With too low a value, backfill
	// lacks the start of an outage. With too high a one, it repeats more samples.
	HostKeepAlive time.Duration
	// HostStartTimeout is how long after a crashed broker the primary host may return, and defaults to
	// DefaultHostStartTimeout; see hostSession.
	HostStartTimeout time.Duration
	// StateDirectory, if set, holds the files with which backfill continues after a restart.
	StateDirectory string
	Logger         *slog.Logger
}

// Run publishes until ctx ends or the API refuses the subscription. It reconnects to both sides by itself.
func Run(ctx context.Context, options Options) error {
	if err := validateID("group ID", options.Group); err != nil {
		return err
	}
	if err := validateID("primary host ID", options.PrimaryHost); err != nil && options.PrimaryHost != "" {
		return err
	}
	if options.BackfillRate < 0 {
		return fmt.Errorf("the backfill rate %d is negative", options.BackfillRate)
	}
	if options.HostKeepAlive < 0 {
		return fmt.Errorf("the host's keep-alive %v is negative", options.HostKeepAlive)
	}
	if options.HostStartTimeout < 0 {
		return fmt.Errorf("the host's start timeout %v is negative", options.HostStartTimeout)
	}
	startedAt, hasBackfill := time.Now(), options.BackfillRate > 0 && !options.NewestOnly
	if hasBackfill && options.PrimaryHost == "" {
		options.Logger.Warn("without --primary-host, backfill cannot cover a long outage of the host")
	}
	if hasBackfill && options.StateDirectory == "" {
		options.Logger.Warn("without --state-dir, backfill cannot cover a restart of the publisher")
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	subscription, sites := options.Client.NewSubscription(options.Patterns...), map[string]*sitePublisher{}
	var known *knownSites
	return subscription.Run(ctx, func(update *client.Update) error {
		if known == nil {
			ownSites, _ := options.Client.ListSites(ctx) // A failure can only lengthen a backfill.
			known = readKnownSites(&options, ownSites)
		}
		site, exists := sites[update.Site]
		if !exists {
			site = &sitePublisher{options: &options, sites: known, node: edgeNode{
				group:            options.Group,
				site:             update.Site,
				subscription:     subscription,
				isNewestOnly:     options.NewestOnly,
				logger:           options.Logger.With("site", update.Site),
				detectionTime:    getDetectionTime(cmp.Or(options.HostKeepAlive, DefaultHostKeepAlive)),
				hasBackfill:      hasBackfill,
				startedAt:        known.addSite(update.Site, startedAt),
				hostStartTimeout: cmp.Or(options.HostStartTimeout, DefaultHostStartTimeout),
			}}
			if hasBackfill && options.StateDirectory != "" {
				if err := site.loadState(); err != nil {
					return err
				}
				defer running.Go(func() { site.runStateWriter(ctx) })
			}
			sites[update.Site] = site
			defer running.Go(func() { site.run(ctx) })
			if site.node.hasBackfill {
				defer running.Go(func() { newBackfiller(site, options.Client, options.BackfillRate).run(ctx) })
			}
		}
		site.applyUpdate(update)
		return nil
	})
}

// BrokerSettings describes a broker as a user does. Every field but URL is optional.
type BrokerSettings struct {
	URL, Username, PasswordFile string
	// InsecurePassword allows sending the password without TLS.
	InsecurePassword bool
	// These are PEM files: the broker's authority, and a client certificate with its key.
	CAFile, CertificateFile, KeyFile string
	// MaxPacketSize is the limit of a broker that does not state it, or 0.
	MaxPacketSize int
}

// Load validates the settings and reads their files.
func (s *BrokerSettings) Load() (mqtt.Broker, error) {
	if strings.Contains(s.URL, "@") {
		return mqtt.Broker{},
			errors.New("the broker's URL must not hold credentials; use a user name and a password file")
	}
	if s.MaxPacketSize < 0 {
		return mqtt.Broker{}, fmt.Errorf("the broker's packet size limit %d is negative", s.MaxPacketSize)
	}
	parsed, err := url.Parse(s.URL)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "mqtt" && parsed.Scheme != "mqtts") {
		return mqtt.Broker{}, fmt.Errorf("the broker's URL is %q; expected mqtts://HOST[:PORT] or mqtt://HOST[:PORT]",
			s.URL)
	}
	broker, defaultPort := mqtt.Broker{Username: s.Username, MaxPacketSize: s.MaxPacketSize}, "1883"
	switch {
	case parsed.Scheme == "mqtts":
		defaultPort = "8883"
		if broker.TLS, err = mqtt.LoadTLSConfig(s.CAFile, s.CertificateFile, s.KeyFile); err != nil {
			return mqtt.Broker{}, err
		}
	case s.CAFile+s.CertificateFile+s.KeyFile != "":
		return mqtt.Broker{},
			fmt.Errorf("the broker's URL %q has no TLS, but a certificate is configured; use mqtts://", s.URL)
	case s.PasswordFile != "" && !s.InsecurePassword:
		return mqtt.Broker{}, fmt.Errorf("the broker's URL %q has no TLS to protect the password; "+
			"use mqtts://, or --broker-insecure-password", s.URL)
	}
	broker.Address = net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
	if s.PasswordFile != "" {
		text, err := os.ReadFile(s.PasswordFile)
		if err != nil {
			return mqtt.Broker{}, fmt.Errorf("read the broker's password: %w", err)
		}
		broker.Password = strings.TrimRight(string(text), "\r\n")
	}
	return broker, nil
}
