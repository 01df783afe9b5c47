// Package deploy turns one plan file into the configuration and credentials of every node.
package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/schema/table"
)

// PlanName is the plan's file name in a deployment directory.
const PlanName = "plan.yaml"

// Default ports. A twin also uses the two ports after its own, for the link and for its peers.
const (
	DefaultGatewayPort = 7400
	DefaultTwinPort    = 7401
)

// Plan is the one file of a deployment that its owner edits.
type Plan struct {
	Twins          []Twin        `yaml:"twins"`
	Sites          []Site        `yaml:"sites"`
	Tokens         []Token       `yaml:"tokens"`
	OIDC           *config.OIDC  `yaml:"oidc,omitempty"`
	AuditRetention time.Duration `yaml:"audit_retention,omitempty"`
	Retention      time.Duration `yaml:"retention,omitempty"`
	AlarmRetention time.Duration `yaml:"alarm_retention,omitempty"`
	config.History `yaml:",inline"`
	LagLimits      config.LagLimits `yaml:"lag_limits,omitempty"`
	Training       config.Training  `yaml:"training,omitempty"`
	// Alertmanagers is config.Twin's field.
	Alertmanagers []config.Alertmanager `yaml:"alertmanagers,omitempty"`
	Placement     Placement             `yaml:"placement,omitempty"`
	// HoldsCapabilities is config.Topology's field.
	HoldsCapabilities bool `yaml:"hold_capabilities,omitempty"`
	// APIMemoryMiB applies to each twin.
	APIMemoryMiB int64 `yaml:"api_memory_mib,omitempty"`
}

// Machine says where a node runs.
type Machine struct {
	Name string `yaml:"name"`
	Host string `yaml:"host"`
	Port int    `yaml:"port"`
}

func (m Machine) getAddress(portOffset int) string {
	return net.JoinHostPort(m.Host, strconv.Itoa(m.Port+portOffset))
}

// getListenAddress binds every interface, since Host can be a name or a translated address.
// A loopback Host stays private to the machine.
func (m Machine) getListenAddress(portOffset int) string {
	if !config.IsLoopback(m.getAddress(portOffset)) {
		m.Host = ""
	}
	return m.getAddress(portOffset)
}

// Twin is a shore node.
type Twin struct {
	Machine `yaml:",inline"`
	// Zone names the twins that can fail together, such as those of one building. All twins have one, or none.
	Zone string `yaml:"zone,omitempty"`
	// LinkAddress is where gateways send, if the link translates the twin's address.
	LinkAddress string `yaml:"link_address,omitempty"`
	// Drain moves all of the node's replicas to other nodes.
	Drain bool `yaml:"drain,omitempty"`
	// APICertificate is config.Twin's field: a path on the twin's machine.
	APICertificate string `yaml:"api_certificate,omitempty"`
}

// GetNode returns the twin's addresses on shore.
func (t Twin) GetNode() config.Node {
	return config.Node{
		Name: t.Name, APIAddress: t.getAddress(0), LinkAddress: t.getAddress(1), PeerAddress: t.getAddress(2),
		Zone: t.Zone, IsDraining: t.Drain,
	}
}

// Site is a group of devices behind the same links.
type Site struct {
	Name          string           `yaml:"name"`
	LinkKbps      int              `yaml:"link_kbps,omitempty"`
	Links         []config.Link    `yaml:"links,omitempty"`
	BatchRows     bool             `yaml:"batch_rows,omitempty"`
	BackfillSpeed float64          `yaml:"backfill_speed,omitempty"`
	Gateways      []Machine        `yaml:"gateways"`
	Devices       []DeviceGroup    `yaml:"devices"`
	Alarms        []alarmrule.Rule `yaml:"alarms,omitempty"`
	// Retention replaces the plan's.
	Retention time.Duration `yaml:"retention,omitempty"`
	// Labels apply to each device, unless its group or DeviceLabels overrides them.
	Labels       label.Set            `yaml:"labels,omitempty,flow"`
	DeviceLabels map[string]label.Set `yaml:"device_labels,omitempty"`
}

// DeviceGroup lists devices that share a channel list.
type DeviceGroup struct {
	Names            []string  `yaml:"names,flow"`
	Channels         string    `yaml:"channels"`
	ChannelsEncoding string    `yaml:"channels_encoding,omitempty"`
	Labels           label.Set `yaml:"labels,omitempty,flow"`
	// Source has "{device}" replaced by each device's name.
	Source         config.Source `yaml:"source,omitempty"`
	SpoolRetention time.Duration `yaml:"spool_retention,omitempty"`
	SpoolMaxBytes  int64         `yaml:"spool_max_bytes,omitempty"`
	// Commissioned is false for devices that are not expected to send yet. It defaults to true.
	Commissioned *bool `yaml:"commissioned,omitempty"`
	// SeparateNetworks states that each device reaches a server of its own at the URL of Source.
	SeparateNetworks bool `yaml:"separate_networks,omitempty"`

	// ruleChannels is set by resolveExpressionRules.
	ruleChannels []table.RuleChannel
}

// Token is an API token whose secret Apply generates.
type Token struct {
	Name    string      `yaml:"name"`
	Role    config.Role `yaml:"role"`
	Sites   []string    `yaml:"sites,omitempty,flow"`
	Expires time.Time   `yaml:"expires,omitempty"`
}

// nameSet checks the names that become paths in one directory.
type nameSet map[string]bool

// add compares without letter case, as some file systems do.
func (s nameSet) add(kind, name string) error {
	if err := schema.ValidateName(name); err != nil {
		return fmt.Errorf("%s %w", kind, err)
	}
	if s[strings.ToLower(name)] {
		return fmt.Errorf("%s name %q is used twice", kind, name)
	}
	s[strings.ToLower(name)] = true
	return nil
}

func isHost(text string) bool {
	return net.ParseIP(text) != nil || (text != "" && !strings.ContainsAny(text, ":/ "))
}

func (m *Machine) complete(kind string, names nameSet, defaultPort int) error {
	m.Port = cmp.Or(m.Port, defaultPort)
	if !isHost(m.Host) {
		return fmt.Errorf("%s %q: host %q is not a host name or an IP address", kind, m.Name, m.Host)
	}
	if m.Port < 1 || m.Port > math.MaxUint16-2 {
		return fmt.Errorf("%s %q: port %d is not between 1 and %d", kind, m.Name, m.Port, math.MaxUint16-2)
	}
	return names.add(kind, m.Name)
}

// Complete implements config.File.
func (p *Plan) Complete(directory string) error {
	var problems []error
	names, tokenNames := nameSet{}, nameSet{}
	for index := range p.Twins {
		twin := &p.Twins[index]
		problems = append(problems, twin.complete("twin", names, DefaultTwinPort))
		if host, _, _ := net.SplitHostPort(twin.LinkAddress); twin.LinkAddress != "" && !isHost(host) {
			problems = append(problems,
				fmt.Errorf("twin %q: link_address is %q; expected host:port", twin.Name, twin.LinkAddress))
		}
	}
	if count := len(p.listActiveTwins()); count < config.ReplicaCount {
		problems = append(problems,
			fmt.Errorf("twins has %d nodes that are not drained; the minimum is %d", count, config.ReplicaCount))
	}
	if len(p.Sites) == 0 {
		problems = append(problems, errors.New("sites is required"))
	}
	for index := range p.Sites {
		site := &p.Sites[index]
		err := errors.Join(names.add("site", site.Name), site.complete(directory), site.checkLinks(p.Twins))
		if err != nil {
			problems = append(problems, fmt.Errorf("site %q: %w", site.Name, err))
		}
	}
	for _, token := range p.Tokens {
		problems = append(problems, tokenNames.add("token", token.Name), p.checkScope("token", token.Name, token.Sites))
	}
	for _, group := range cmp.Or(p.OIDC, &config.OIDC{}).Groups {
		problems = append(problems, p.checkScope("oidc: group", group.Name, group.Sites))
	}
	return errors.Join(append(problems, p.checkTwinPorts(), p.checkZones(), p.Placement.validate(),
		config.ValidateAlertmanagers(p.Alertmanagers))...)
}

func (p *Plan) checkScope(kind, name string, sites []string) error {
	for _, scoped := range sites {
		if !slices.ContainsFunc(p.Sites, func(site Site) bool { return site.Name == scoped }) {
			return fmt.Errorf("%s %q: sites lists %q, which is not in the plan", kind, name, scoped)
		}
	}
	return nil
}

// checkTwinPorts fails if two twins would listen on one TCP or UDP port of one host.
func (p *Plan) checkTwinPorts() error {
	twinByAddress := map[string]string{}
	for _, twin := range p.Twins {
		node := twin.GetNode()
		for _, address := range []string{node.APIAddress, node.PeerAddress, twin.getAddress(1)} {
			if other, isTaken := twinByAddress[address]; isTaken {
				return fmt.Errorf("twins %q and %q both listen on %s; a twin uses its port and the next two", other,
					twin.Name, address)
			}
			twinByAddress[address] = twin.Name
		}
	}
	return nil
}

func (s *Site) complete(directory string) error {
	var problems []error
	names, deviceCount := nameSet{}, 0
	if count := len(s.Gateways); count < 1 || count > 2 {
		problems = append(problems, fmt.Errorf("gateways has %d nodes; expected 1 or 2", count))
	}
	for index := range s.Gateways {
		problems = append(problems, s.Gateways[index].complete("gateway", names, DefaultGatewayPort))
	}
	if len(s.Gateways) == 2 && s.Gateways[0].getAddress(0) == s.Gateways[1].getAddress(0) {
		problems = append(problems, fmt.Errorf("both gateways listen on %s", s.Gateways[0].getAddress(0)))
	}
	for index := range s.Devices {
		group := &s.Devices[index]
		limits := spool.Options{Retention: group.SpoolRetention, MaxBytes: group.SpoolMaxBytes}
		problems = append(problems, config.ResolvePath("channels", &group.Channels, directory), limits.Validate())
		for _, name := range group.Names {
			problems = append(problems, names.add("device", name))
		}
		deviceCount += len(group.Names)
	}
	if deviceCount > lan.MaxConnectionCount {
		problems = append(problems, fmt.Errorf("devices has %d names, and a gateway accepts %d; divide the site",
			deviceCount, lan.MaxConnectionCount))
	}
	return errors.Join(problems...)
}

func (p *Plan) listActiveTwins() []string {
	var names []string
	for _, twin := range p.Twins {
		if !twin.Drain {
			names = append(names, twin.Name)
		}
	}
	return names
}
