//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// baseSpoolRetention is that of revision 0. Each revision adds a minute, from which a device learns its number.
const baseSpoolRetention = 72 * time.Hour

var planPath = filepath.Join(operatorDirectory, "plan.yaml")

// getPlannedVersion returns the version of a device's channel list in a revision. Most revisions invert one bit of it.
func getPlannedVersion(id int, p profile, revisionNumber int) (version int) {
	for number := 1; p.hasRollouts && number <= revisionNumber; number++ {
		version ^= 1 << (hash(uint64(id), uint64(number), 11) % 7) % versionCount
	}
	return version
}

func formatChannelList(channels []device.Channel) []byte {
	answers := map[bool]string{false: "no", true: "yes"}
	priorities := map[device.Priority]string{device.High: "high", device.Normal: "normal", device.Low: "low"}
	kinds := map[device.Kind]string{device.KindFloat: "float", device.KindInt: "int"}
	text := []byte("channel,unit,bound,max_bound,priority,type,interval,counter,decimate\n")
	for _, c := range channels {
		interval := ""
		if c.Interval > 0 {
			interval = fmt.Sprint(c.Interval.Milliseconds(), "ms")
		}
		text = fmt.Appendf(text, "%s,%s,%v,%v,%s,%s,%s,%s,%s\n", c.Name, c.Unit, c.Bound, cmp.Or(c.MaxBound, c.Bound),
			priorities[c.Priority], kinds[c.Kind], interval, answers[c.IsCounter], answers[!c.ForbidsDecimation])
	}
	return text
}

func (s *site) createDeployment() {
	var twinAddresses []string
	for _, url := range twinURLs {
		twinAddresses = append(twinAddresses, strings.TrimPrefix(url, "http://"))
	}
	requireSuccess(os.WriteFile("channels.csv", formatChannelList(buildChannels(0, profile{}, 0)), 0o600))
	requireSuccess(s.runCLI("init", "--dir", operatorDirectory, "--site", siteName, "--channels", "channels.csv",
		"--devices", formatDeviceName(0), "--twins", strings.Join(twinAddresses, ","),
		"--gateways", strings.Join(gatewayAddresses, ",")))
	requireSuccess(config.Update(&s.plan, string(requireValue(os.ReadFile(planPath)))))
	s.plan.PartitionLength = s.partitionLength
	s.plan.Placement.ReplaceAfter = 10 * time.Second
	planned := &s.plan.Sites[0]
	planned.LinkKbps = 0
	for linkIndex, l := range s.links {
		addresses := map[string]string{}
		for index, twin := range s.twins {
			addresses[twin.name] = l.GetListenAddress(index)
		}
		planned.Links = append(planned.Links,
			config.Link{Name: fmt.Sprint("link", linkIndex), RateKbps: l.plannedKbps, TwinAddresses: addresses})
	}
	for index := range s.plan.Twins {
		s.plan.Twins[index].Zone = fmt.Sprint("zone", index%zoneCount)
	}
	for _, r := range plannedRules {
		planned.Alarms = append(planned.Alarms, alarmrule.Rule{
			Name: r.name, Condition: r.formatCondition(), Deadband: r.deadband,
			OnDelay:  time.Duration(r.onDelayMs) * time.Millisecond,
			OffDelay: time.Duration(r.offDelayMs) * time.Millisecond,
		})
	}
	requireSuccess(s.applyPlan())
}

// applyPlan writes the plan and the channel lists of s.revisionNumber, and signs them.
func (s *site) applyPlan() error {
	s.plan.Sites[0].Devices = nil
	for _, d := range devices {
		name := formatDeviceName(d.id)
		channels := buildChannels(d.id, d.profile, getPlannedVersion(d.id, d.profile, s.revisionNumber))
		requireSuccess(os.WriteFile(filepath.Join(operatorDirectory, name+".csv"), formatChannelList(channels), 0o600))
		s.plan.Sites[0].Devices = append(s.plan.Sites[0].Devices, deploy.DeviceGroup{
			Names: []string{name}, Channels: name + ".csv",
			SpoolRetention: baseSpoolRetention + time.Duration(s.revisionNumber)*time.Minute,
		})
	}
	requireSuccess(config.Save(planPath, &s.plan))
	return s.runCLI("apply", "--dir", operatorDirectory, "--yes")
}

// runRollout runs `rollout` and logs its result. It fails during faults, and while a device has a list of its own.
func (s *site) runRollout(arguments ...string) {
	err := s.runCLI(append([]string{"rollout", "--dir", operatorDirectory, "--yes", "--timeout", "8s"},
		arguments...)...)
	logFault("site rollout %v of revision %d has ended: %.600q", arguments, s.revisionNumber, fmt.Sprint(err))
}

// rollOutChange publishes new channel lists and drains a twin, or else rotates the credentials.
func (s *site) rollOutChange(random *rand.Rand) {
	if !s.planMutex.TryLock() {
		return
	}
	defer s.planMutex.Unlock()
	if random.IntN(5) == 0 {
		logFault("site rotates the credentials")
		s.runRollout("rotate")
		return
	}
	drainedIndex := random.IntN(len(s.twins))
	for index := range s.plan.Twins {
		s.plan.Twins[index].Drain = index == drainedIndex && len(s.twins) >= 2*zoneCount
	}
	s.revisionNumber++
	err := s.applyPlan()
	if check("ROL-1", "apply fails", nil, err == nil, "%v", err) {
		logFault("site rolls out revision %d", s.revisionNumber)
		s.runRollout()
	}
}

// checkRevisions checks that a revision which one device has applied has reached all, whatever ended its rollout.
func checkRevisions() {
	highest := 0
	for _, d := range devices {
		highest = max(highest, d.highestRevision)
	}
	for _, d := range devices {
		if d.hasRollouts {
			check("ROL-2", "device lacks a published revision", d, d.revisionNumber == highest,
				"expected %d, got %d", highest, d.revisionNumber)
		}
	}
}
