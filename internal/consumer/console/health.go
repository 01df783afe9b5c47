package console

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// maxProblemRowCount limits the devices that a summary names.
const maxProblemRowCount = 20

// PrintDeviceHealth prints a row for each device of the sites that match site.
func (p *Printer) PrintDeviceHealth(ctx context.Context, options client.Options, site string) error {
	health, err := getFleetHealth(ctx, options, site)
	p.printText("DEVICE", "STATE", "HEARD", "VERSION", "CHANNELS", "SKEW", "SPOOL", "PENDING", "LOST", "BIT/S",
		"DISPUTES", "SOURCE_LOSSES", "PROBLEMS")
	for _, d := range health.GetDevices() {
		p.printRow(d, d.Site+"/"+d.Device, formatEnum(d.State, "CONNECTION_STATE_"), formatDuration(d.LastHeard),
			cmp.Or(removeControls(d.Version), "-"), fmt.Sprintf("%d %s", d.ChannelCount, d.ChannelList),
			d.ClockSkew.AsDuration().String(), fmt.Sprintf("%d%%", d.SpoolFillPercent),
			strconv.FormatUint(d.RowsPending, 10), strconv.FormatUint(d.RowsLost, 10),
			strconv.FormatUint(d.BitsPerSecond, 10), strconv.FormatUint(d.CorrectedSamples, 10),
			strconv.FormatUint(d.SourceLosses, 10), formatProblems(d))
	}
	return err
}

func getFleetHealth(ctx context.Context, options client.Options, site string) (*apiv1.GetFleetHealthResponse, error) {
	options.Timeout = statusTimeout
	c, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.GetFleetHealth(ctx, site)
}

// fleetHealth is one reply of GetFleetHealth, split by site.
type fleetHealth struct {
	sites map[string]*apiv1.GetFleetHealthResponse
	// failure says why there is no reply.
	failure string
}

func collectHealth(ctx context.Context, options client.Options, site string) fleetHealth {
	response, err := getFleetHealth(ctx, options, site)
	if response == nil {
		return fleetHealth{failure: failover.GetMessage(err)}
	}
	sites := map[string]*apiv1.GetFleetHealthResponse{}
	getSite := func(name string) *apiv1.GetFleetHealthResponse {
		if sites[name] == nil {
			sites[name] = &apiv1.GetFleetHealthResponse{}
		}
		return sites[name]
	}
	for _, device := range response.Devices {
		getSite(device.Site).Devices = append(getSite(device.Site).Devices, device)
	}
	for _, gateway := range response.Gateways {
		getSite(gateway.Site).Gateways = append(getSite(gateway.Site).Gateways, gateway)
	}
	for _, missing := range response.UnavailableSites {
		getSite(missing.Site).UnavailableSites = []*apiv1.SiteError{missing}
	}
	return fleetHealth{sites: sites}
}

// getFailure returns why the health of site is unknown, or "".
func (h fleetHealth) getFailure(site string) string {
	if missing := h.sites[site].GetUnavailableSites(); len(missing) > 0 {
		return missing[0].Reason
	}
	return h.failure
}

// printHealthSummary prints the number of site's devices in each state, and the nodes that need attention.
func (p *Printer) printHealthSummary(fleet fleetHealth, site string) {
	if failure := fleet.getFailure(site); failure != "" {
		p.printText("  devices", failure)
		return
	}
	health := fleet.sites[site]
	for _, gateway := range health.GetGateways() {
		if !gateway.Reporting {
			p.printText("  gateway "+gateway.Gateway, "NOT REPORTING")
		} else if difference := gateway.GetRevision().GetDifference(); difference != "" {
			p.printText("  gateway "+gateway.Gateway, removeControls(difference))
		}
	}
	p.printDeviceProblems(p.printDeviceCounts(health.GetDevices()), (*apiv1.DeviceHealth).GetDevice)
}

// printDeviceCounts returns the devices with problems.
func (p *Printer) printDeviceCounts(devices []*apiv1.DeviceHealth) (unhealthy []*apiv1.DeviceHealth) {
	counts := map[apiv1.ConnectionState]int{}
	for _, device := range devices {
		counts[device.State]++
		if len(device.Problems) > 0 {
			unhealthy = append(unhealthy, device)
		}
	}
	p.printText("  devices", fmt.Sprintf("%d connected, %d disconnected, %d never connected; %d with problems",
		counts[apiv1.ConnectionState_CONNECTION_STATE_CONNECTED],
		counts[apiv1.ConnectionState_CONNECTION_STATE_DISCONNECTED],
		counts[apiv1.ConnectionState_CONNECTION_STATE_PLANNED], len(unhealthy)))
	return unhealthy
}

func (p *Printer) printDeviceProblems(unhealthy []*apiv1.DeviceHealth, getName func(*apiv1.DeviceHealth) string) {
	for _, device := range unhealthy[:min(len(unhealthy), maxProblemRowCount)] {
		p.printText("  device "+getName(device), formatProblems(device))
	}
	if len(unhealthy) > maxProblemRowCount {
		p.printText("  more devices", "see 'twinsync status --devices'")
	}
}

func formatProblems(device *apiv1.DeviceHealth) string {
	return removeControls(strings.Join(device.Problems, "; "))
}

// removeControls keeps a device's text from breaking a row or commanding the terminal.
func removeControls(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}
