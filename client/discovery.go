package client

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/runfile"
)

// Discovery finds a cluster. An empty field falls back to its environment variable. Without URLs,
// it finds a demo: the one in DemoDirectory, or else the one that this user started last.
type Discovery struct {
	// URLs falls back to TWINSYNC_API, a list separated by commas.
	URLs []string
	// TokenFile falls back to TWINSYNC_TOKEN_FILE, and then to the token itself in TWINSYNC_TOKEN.
	TokenFile string
	// CAFile, a PEM file, falls back to TWINSYNC_CA, and then to the system's authorities. The client refuses
	// the twins that a deployment's ca.pem lists as revoked.
	CAFile string
	// DemoDirectory is a demo's data directory. It takes precedence over the environment.
	DemoDirectory string
}

// FindOptions returns the Options for New.
func (d Discovery) FindOptions() (options Options, err error) {
	getSetting := os.Getenv
	if d.DemoDirectory != "" {
		getSetting = func(string) string { return "" }
	}
	options.URLs, options.Token = d.URLs, getSetting("TWINSYNC_TOKEN")
	if len(options.URLs) == 0 {
		options.URLs = strings.Fields(strings.ReplaceAll(getSetting("TWINSYNC_API"), ",", " "))
	}
	if path := cmp.Or(d.TokenFile, getSetting("TWINSYNC_TOKEN_FILE")); path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return Options{}, fmt.Errorf("read the token: %w", err)
		}
		options.Token = strings.TrimSpace(string(text))
	}
	if path := cmp.Or(d.CAFile, getSetting("TWINSYNC_CA")); path != "" {
		options.TLSConfig, err = pki.LoadClientTLSConfig(path)
		if err != nil {
			return Options{}, err
		}
	}
	if len(options.URLs) == 0 || options.Token == "" {
		err = d.completeFromDemo(&options)
	}
	return options, err
}

// completeFromDemo never sends a demo's token to another URL than the demo's own.
func (d Discovery) completeFromDemo(options *Options) error {
	readRun := runfile.ReadCurrent
	if d.DemoDirectory != "" {
		readRun = func() (*runfile.Run, error) { return runfile.Read(d.DemoDirectory) }
	}
	run, err := readRun()
	switch {
	case len(options.URLs) == 0 && err != nil:
		return fmt.Errorf(
			"found no running demo (%w); start 'twinsync demo', or set TWINSYNC_API and TWINSYNC_TOKEN_FILE", err)
	case len(options.URLs) == 0:
		options.URLs = run.API
	case err != nil ||
		slices.ContainsFunc(options.URLs, func(url string) bool { return !slices.Contains(run.API, url) }):
		return errors.New("no token is configured; set TWINSYNC_TOKEN_FILE or TWINSYNC_TOKEN")
	}
	options.Token = cmp.Or(options.Token, run.Token)
	return nil
}
