package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/lab/linkemu"
)

var builtInFleets = map[string]func(*fleetFile){"fleet": defineFleet, "fleet-small-sites": defineSmallSites}

// ListFleetNames returns the names of the built-in fleets, in alphabetical order.
func ListFleetNames() []string { return slices.Sorted(maps.Keys(builtInFleets)) }

const fleetSiteCount = 300

// listShoreMachines returns the default twins, each on a machine of 8 cores.
func listShoreMachines() []Twin {
	twins := new(Shore).ListTwins()
	for index := range twins {
		twins[index].CoreCount = 8
	}
	return twins
}

// defineFleet describes a large operator. A storm crosses a third of its sites. Before it, a fifth of the sites lose
// their link. Zone a dies at the storm's peak, and is still down when those sites return.
func defineFleet(file *fleetFile) {
	file.Shore = Shore{Twins: listShoreMachines(), ZoneRoundTripMs: 40}
	file.Readers = Readers{Subscribers: 200, PointReadsPerS: 15_000, ZipfS: 1.1, Zone: "b"}
	file.Events = []Event{
		{AtS: defaultStormShape.getPeak(), Action: ActionKill, Target: "zone:a", ForS: new(Seconds(38))},
	}
	for index := range fleetSiteCount {
		site := defineFleetSite(index)
		file.Sites = append(file.Sites, site)
		if index%5 == 0 {
			file.Events = append(file.Events,
				Event{AtS: 30, Action: ActionLinkDown, Site: site.Name, ForS: new(Seconds(40))})
		}
	}
}

// getFleetSiteSize returns a quantile of a log-normal distribution with a median of 24, cut off at 1 and 600. The
// sizes add up to 15,000. Their order gives the first sites, however many, about the same distribution.
func getFleetSiteSize(index int) int {
	const median, sigma, firstRank, rankStride = 24, 1.23775, 117, 187
	quantile := (float64((firstRank+rankStride*index)%fleetSiteCount) + 0.5) / fleetSiteCount
	size := math.Round(median * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*quantile-1)))
	return int(clamp(size, 1, DefaultDeviceCount))
}

// defineFleetSite gives most sites 200 tags per turbine, some 1,000, and the largest and ten others the sensors at
// 10 Hz. A link has several times its site's nominal load.
func defineFleetSite(index int) siteDefinition {
	site := siteDefinition{
		Name: fmt.Sprintf("site%03d", index+1), DeviceCount: getFleetSiteSize(index), TagCount: 200,
		HasStorm: index%3 == 2,
	}
	kbpsPerDevice := 4.0
	switch {
	case site.DeviceCount == DefaultDeviceCount || index%29 == 17:
		site.TagCount, kbpsPerDevice = 0, linkemu.DefaultConditions().RateKbps/DefaultDeviceCount
	case index%13 == 3:
		site.TagCount, kbpsPerDevice = 1000, 6
	}
	const (
		microwave = `"delay_ms": 300, "loss_percent": 1`
		lte       = `"delay_ms": 40, "jitter_ms": 20, "loss_percent": 0.5`
		vsat      = `"delay_ms": 300, "jitter_ms": 40, "loss_percent": 0.5, "loss_burst": 2`
	)
	site.Link = fmt.Appendf(nil, `{"rate_kbps": %.0f, %s}`, max(256, kbpsPerDevice*float64(site.DeviceCount)),
		[...]string{lte, lte, microwave, vsat}[index%4])
	if index%10 == 3 {
		site.BackupLink = &BackupLink{linkemu.Conditions{RateKbps: 128, DelayMs: 600, LossPercent: 1}}
	}
	return site
}

// defineSmallSites describes 1,000 sites of three devices with 20 tags, whose cost is that of being a site.
func defineSmallSites(file *fleetFile) {
	file.Shore = Shore{Twins: listShoreMachines()}
	file.Readers = Readers{Subscribers: 20, PointReadsPerS: 100, ZipfS: 1.1}
	file.Events = []Event{{AtS: 50, Action: ActionKill, Target: "twin:twin-1", ForS: new(Seconds(20))}}
	for index := range 1000 {
		file.Sites = append(file.Sites, siteDefinition{
			Name: fmt.Sprintf("site%04d", index+1), DeviceCount: 3, TagCount: 20,
			Link: []byte(`{"rate_kbps": 256, "delay_ms": 40}`),
		})
	}
}
