package deploy

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
)

// portStride separates the default ports of nodes that share a host.
const portStride = 10

// NewPlan returns the plan of one site, with one token per role. A host is HOST or HOST:PORT.
func NewPlan(site Site, twinHosts, gatewayHosts []string) *Plan {
	site.Gateways = listMachines("gateway", gatewayHosts, DefaultGatewayPort)
	for _, group := range site.Devices {
		for index, name := range group.Names {
			group.Names[index] = strings.TrimSpace(name) // A list is often typed as "a, b".
		}
	}
	plan := &Plan{Sites: []Site{site}}
	for _, machine := range listMachines("twin", twinHosts, DefaultTwinPort) {
		plan.Twins = append(plan.Twins, Twin{Machine: machine})
	}
	for _, role := range []config.Role{config.RoleRead, config.RoleControl, config.RoleAdmin} {
		plan.Tokens = append(plan.Tokens, Token{Name: string(role), Role: role})
	}
	return plan
}

// listMachines leaves a malformed host as it is, for Plan.Complete to report.
func listMachines(kind string, hosts []string, defaultPort int) []Machine {
	var machines []Machine
	nodeCounts := map[string]int{}
	for index, text := range hosts {
		text = strings.TrimSpace(text)
		machine := Machine{
			Name: fmt.Sprintf("%s-%d", kind, index+1), Host: text, Port: defaultPort + portStride*nodeCounts[text],
		}
		nodeCounts[text]++
		host, portText, _ := net.SplitHostPort(text)
		if port, err := strconv.Atoi(portText); err == nil {
			machine.Host, machine.Port = host, port
		}
		machines = append(machines, machine)
	}
	return machines
}
