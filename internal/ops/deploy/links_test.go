package deploy

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const satelliteAddresses = "twin_addresses: {twin-1: 'a:1', twin-2: 'b:1', twin-3: 'c:1'}"

// applyLinks replaces the site's link_kbps by text, and returns the deployment's directory.
func applyLinks(t *testing.T, text string) (string, error) {
	directory := expect.Must(createDeployment(t, channelList))
	editFile(t, filepath.Join(directory, PlanName), "link_kbps: 4000", text)
	_, err := Apply(directory, nil)
	return directory, err
}

func TestGatewayGetsTheLinksOfThePlan(t *testing.T) {
	directory, err := applyLinks(t, "links: [{name: microwave, rate_kbps: 4000}, "+
		"{name: satellite, rate_kbps: 64, dscp: 46, monthly_budget_mb: 500, min_delay: 550ms, "+satelliteAddresses+"}]")
	expect.NoError(t, err)
	var settings config.Gateway
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark", "gateway-1", configName), &settings))
	expect.Equal(t, "links", settings.Links, []config.Link{{Name: "microwave", RateKbps: 4000}, {
		Name: "satellite", RateKbps: 64, DSCP: 46, MonthlyBudgetMB: 500, MinDelay: 550 * time.Millisecond,
		TwinAddresses: map[string]string{"twin-1": "a:1", "twin-2": "b:1", "twin-3": "c:1"},
	}})
}

func TestInvalidLinksAreRefused(t *testing.T) {
	for links, expected := range map[string]string{
		"{name: a}":                                                 "rate_kbps is 0",
		"{name: a, rate_kbps: 1, dscp: 64}":                         "dscp is 64",
		"{name: a, rate_kbps: 1, min_delay: 1m}":                    "min_delay is 1m0s",
		"{name: a, rate_kbps: 1, daily_budget_mb: -1}":              "daily_budget_mb is -1",
		"{name: a, rate_kbps: 1}, {name: b, rate_kbps: 1}":          "the same address and dscp",
		"{name: a, rate_kbps: 1}, {name: a, rate_kbps: 1, dscp: 1}": "used twice",
		"{name: a, rate_kbps: 1, twin_addresses: {twin-1: 'a:1'}}":  "expected all of",
		"{name: a, rate_kbps: 1, twin_addresses: {twin-1: a}}":      "twin_addresses.twin-1",
	} {
		if _, err := applyLinks(t, "links: ["+links+"]"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("links %s: error is %v, expected it to contain %q", links, err, expected)
		}
	}
}
