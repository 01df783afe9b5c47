package config

import (
	"errors"
	"fmt"
)

// DefaultBackfillSpeed restores an hour of readings in 11 minutes.
const DefaultBackfillSpeed = 5.5

// Gateway configures one of a site's gateways.
type Gateway struct {
	Origin     `yaml:",inline"`
	Credential string `yaml:"credential"`
	// Listen is the address at which devices connect.
	Listen string `yaml:"listen"`
	// Replicas holds the shore nodes, at their addresses as seen from the site.
	Replicas []Endpoint `yaml:"replicas"`
	// LinkKbps is the short form of Links for one link with that rate.
	LinkKbps int `yaml:"link_kbps,omitempty"`
	// Links holds the site's links, the preferred one first.
	Links     []Link    `yaml:"links,omitempty"`
	LagLimits LagLimits `yaml:"lag_limits,omitempty"`
	// BatchRows never sends a high lane's rows one by one. That saves a seventh of all nodes' CPU time
	// and adds up to 100 ms of lag, so it is off unless CPU is short; see journal/measurements/batch-rows.md.
	BatchRows bool `yaml:"batch_rows,omitempty"`
	// BackfillSpeed limits backfill to this multiple of the live readings per second; 0 means
	// DefaultBackfillSpeed. Raise it if device hosts and twins have CPU to spare; see journal/measurements/backfill.md.
	BackfillSpeed float64 `yaml:"backfill_speed,omitempty"`
	// Revoked holds the serial numbers of revoked credentials.
	Revoked []string `yaml:"revoked,omitempty"`
}

// Endpoint is a named node's address.
type Endpoint struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`
}

// Complete implements File.
func (c *Gateway) Complete(directory string) error {
	problems := []error{
		ResolvePath("credential", &c.Credential, directory), ValidateAddress("listen", c.Listen),
		c.LagLimits.validate(), ValidateLinks(c.LinkKbps, c.Links),
	}
	if !(c.BackfillSpeed >= 0) {
		problems = append(problems,
			fmt.Errorf("backfill_speed is %v; expected a positive multiple of the live readings per second",
				c.BackfillSpeed))
	}
	if len(c.Replicas) == 0 {
		problems = append(problems, errors.New("replicas is required"))
	}
	for _, replica := range c.Replicas {
		problems = append(problems,
			ValidateAddress(fmt.Sprintf("address of replica %q", replica.Name), replica.Address))
	}
	return errors.Join(problems...)
}
