package twin

import (
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// controller applies what does not come from devices: commands, gateway reports, the plan, models, and changes
// of the epoch or era. It reaches devices through the ingester, which never calls it. Its callers hold stateMutex.
type controller struct {
	*ingester
}

func (c *controller) applyCommand(data []byte) {
	command, err := parseCommand(data)
	if err != nil || len(command.RequestID) > MaxRequestIDLength {
		c.counters.MalformedMessages++
		return
	}
	_, isDuplicate := c.results.find(&command)
	isTimely := command.IssuedMs >= c.timeMs-commandWindowMs && command.IssuedMs <= c.timeMs+commandWindowMs
	if !isDuplicate && isTimely && len(c.results.records) < maxResultCount {
		result := c.executeCommand(&command)
		result.RequestHash = command.RequestHash
		if command.Operation != ChangeAlarms {
			result.StreamCount = uint32(len(command.Streams))
		}
		c.results.add(resultRecord{key: command.getResultKey(), timeMs: c.timeMs}, result)
	}
}

func (c *controller) executeCommand(command *Command) Result {
	if err := command.Validate(); err != nil {
		return newFailure(Invalid, "%v", err)
	}
	if command.Operation == ChangeAlarms {
		return c.executeAlarmCommand(&command.Alarm)
	}
	if command.Operation == ReleaseLease {
		return c.releaseLease(command.LeaseID)
	}
	for _, stream := range command.Streams {
		if c.findChannel(stream) == nil && (command.Operation != RemoveGuard || c.deviceByName[stream.Device] == nil) {
			return newFailure(NotFound, "stream %s does not exist", c.formatStream(stream))
		}
	}
	if command.Operation == RequestLease {
		return c.grantLease(command)
	}
	return c.changeGuards(command.Streams, command.Threshold, command.Operation == SetGuard)
}

// formatStream quotes a stream's full name. Its parts come from a client, so their length is limited.
func (s *sharedState) formatStream(stream Stream) string {
	return fmt.Sprintf("%q",
		fmt.Sprintf("%s/%.*s/%.*s", s.name, schema.MaxNameLength, stream.Device, schema.MaxNameLength, stream.Channel))
}

// findChannel returns the definition of stream in its device's present channel list, or nil.
func (s *sharedState) findChannel(stream Stream) *schema.Channel {
	if device := s.deviceByName[stream.Device]; device != nil && device.info != nil {
		if index, found := device.info.Schema.FindChannel(stream.Channel); found {
			return &device.info.Schema.Channels[index]
		}
	}
	return nil
}

// notifyDevices sends one Directive to each accepted device of streams.
func (c *controller) notifyDevices(streams []Stream) {
	names := make([]string, len(streams))
	for index, stream := range streams {
		names[index] = stream.Device
	}
	slices.Sort(names)
	var devices []*deviceState
	for _, name := range slices.Compact(names) {
		devices = append(devices, c.deviceByName[name])
	}
	c.sendAllControls(devices)
}
