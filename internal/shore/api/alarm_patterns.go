package api

import (
	"slices"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// checkAlarmPatterns fails for a pattern that selects no present or former stream, and no device's own alarm.
// A misspelled pattern must not look like a stream without alarms.
func (s *localSite) checkAlarmPatterns(t *selection.Target) error {
	unmatched := selection.ListUnmatched(t.Required, s.Twin, recordedStreams)
	if len(unmatched) == 0 {
		return nil
	}
	// A device can have an alarm before it has a channel list.
	names := slices.Clone(s.ListPlannedDevices())
	for _, device := range s.Twin.GetAlarms().Devices {
		names = append(names, device.Name)
	}
	for _, p := range unmatched {
		if p.Channel != "*" || !slices.ContainsFunc(names, p.Device.Match) {
			return apierror.New(connect.CodeNotFound, "pattern %q matches no stream", p)
		}
	}
	return nil
}
