package api

import (
	"slices"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// checkAlarmPatterns fails for a pattern that selects no present or former stream, and no device's own alarm.
// A misspelled pattern must not look like a stream without alarms.
func (s *localSite) checkAlarmPatterns(t *selection.Target) error {
	unmatched := selection.ListUnmatched(t.Required, s.Twin, t.Labels, recordedStreams)
	if len(unmatched) == 0 {
		return nil
	}
	// A device can have an alarm before it has a channel list.
	names := s.Twin.GetConfig().ListDeviceNames()
	for _, device := range s.Twin.GetAlarms().Devices {
		names = append(names, device.Name)
	}
	for _, entry := range s.Twin.GetAlarms().OutOfService {
		names = append(names, entry.Device)
	}
	for _, p := range unmatched {
		if p.Channel != "*" || !slices.ContainsFunc(names, p.Device.Match) {
			return apierror.New(connect.CodeNotFound, "pattern %q matches no stream", p)
		}
	}
	return nil
}

// exemptDeviceAlarms returns a copy of t in which a pattern that selects a device's own alarm need match no stream.
func (s *localSite) exemptDeviceAlarms(t *selection.Target) *selection.Target {
	result, devices := *t, s.Twin.GetAlarms().Devices
	result.Required = slices.DeleteFunc(slices.Clone(t.Required), func(p pattern.Pattern) bool {
		return p.Channel == "*" && slices.ContainsFunc(devices, func(d *alarm.DeviceView) bool {
			return d.Name != "" && p.Device.Match(d.Name)
		})
	})
	return &result
}
