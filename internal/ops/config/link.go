package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	maxDSCP = 63
	// maxBudgetMB keeps a budget in bytes far from overflow.
	maxBudgetMB = 1e9
	// maxMinDelay is several times the delay through a geostationary satellite.
	maxMinDelay = 2 * time.Second
)

// Link is one of a site's links to shore.
type Link struct {
	Name string `yaml:"name"`
	// RateKbps is the most that the site's gateways together may send on the link, IP headers included.
	RateKbps int `yaml:"rate_kbps"`
	// TwinAddresses holds, by twin name, the host:port that the site routes through this link. If it is empty, the link
	// uses each twin's usual address.
	TwinAddresses map[string]string `yaml:"twin_addresses,omitempty"`
	// DSCP marks the gateways' packets on the link.
	DSCP int `yaml:"dscp,omitempty"`
	// DailyBudgetMB and MonthlyBudgetMB limit the bytes of both directions and both gateways per UTC day and per UTC
	// month, in units of 1,000,000. 0 means no limit.
	DailyBudgetMB   float64 `yaml:"daily_budget_mb,omitempty"`
	MonthlyBudgetMB float64 `yaml:"monthly_budget_mb,omitempty"`
	// MinDelay is a time that every packet takes at least, in either direction.
	MinDelay time.Duration `yaml:"min_delay,omitempty"`
}

// ResolveLinks returns links, or the one link that the short form linkKbps stands for.
func ResolveLinks(linkKbps int, links []Link) []Link {
	if len(links) > 0 {
		return links
	}
	return []Link{{Name: protocol.DefaultLinkName, RateKbps: linkKbps}}
}

// ValidateLinks checks the fields link_kbps and links, of which exactly one must be set.
func ValidateLinks(linkKbps int, links []Link) error {
	switch {
	case len(links) == 0 && linkKbps <= 0:
		return fmt.Errorf("link_kbps is %d; expected the link's rate in kilobits per second", linkKbps)
	case len(links) > 0 && linkKbps != 0:
		return errors.New("both link_kbps and links are set; move link_kbps to the rate_kbps of the first link")
	case len(links) > protocol.MaxLinkCount:
		return fmt.Errorf("links has %d entries; the maximum is %d", len(links), protocol.MaxLinkCount)
	}
	var problems []error
	for index, link := range links {
		if err := errors.Join(link.validate(), link.checkDistinct(links[:index])); err != nil {
			problems = append(problems, fmt.Errorf("link %q: %w", link.Name, err))
		}
	}
	return errors.Join(problems...)
}

func (l *Link) validate() error {
	problems := []error{
		schema.ValidateName(l.Name),
		validateBudget("daily_budget_mb", l.DailyBudgetMB), validateBudget("monthly_budget_mb", l.MonthlyBudgetMB),
	}
	if l.RateKbps <= 0 {
		problems = append(problems, fmt.Errorf("rate_kbps is %d; expected kilobits per second", l.RateKbps))
	}
	if l.DSCP < 0 || l.DSCP > maxDSCP {
		problems = append(problems, fmt.Errorf("dscp is %d; expected 0 to %d", l.DSCP, maxDSCP))
	}
	if l.MinDelay < 0 || l.MinDelay > maxMinDelay {
		problems = append(problems, fmt.Errorf("min_delay is %v; expected 0s to %v", l.MinDelay, maxMinDelay))
	}
	for _, twin := range slices.Sorted(maps.Keys(l.TwinAddresses)) {
		problems = append(problems, ValidateAddress("twin_addresses."+twin, l.TwinAddresses[twin]))
	}
	return errors.Join(problems...)
}

func validateBudget(field string, megabytes float64) error {
	if megabytes >= 0 && megabytes <= maxBudgetMB {
		return nil
	}
	return fmt.Errorf("%s is %v; expected 0 to %.0f megabytes", field, megabytes, maxBudgetMB)
}

// checkDistinct fails if the link has the name of one of others, or packets that a router cannot tell from its packets.
func (l *Link) checkDistinct(others []Link) error {
	for _, other := range others {
		sharesAddress := len(l.TwinAddresses) == 0 && len(other.TwinAddresses) == 0
		for twin, address := range l.TwinAddresses {
			sharesAddress = sharesAddress || other.TwinAddresses[twin] == address
		}
		switch {
		case other.Name == l.Name:
			return errors.New("the name is used twice")
		case sharesAddress && other.DSCP == l.DSCP:
			return fmt.Errorf("a twin has the same address and dscp on link %q, so packets would take the same route; "+
				"set twin_addresses or dscp", other.Name)
		}
	}
	return nil
}
