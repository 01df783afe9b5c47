package twin

import (
	"context"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// commandWindowMs is how far from its IssuedMs a command takes effect. Its result is kept for
	// twice as long, so a duplicate either finds the result or is too late.
	commandWindowMs = 5 * 60_000
	maxResultCount  = 100_000
)

// resultLog remembers the results of recent commands.
type resultLog struct {
	byKey map[resultKey]Result
	// records is in order of execution.
	records []resultRecord
	// countByIssuer counts records.
	countByIssuer map[string]int
}

// resultKey gives each issuer its own request IDs.
type resultKey struct {
	issuer, requestID string
}

func (c *Command) getResultKey() resultKey { return resultKey{c.Issuer, c.RequestID} }

// find returns the result of an earlier command with the same Issuer and RequestID. A command of versionWithoutIssuer
// recorded neither its issuer nor its arguments, so any command with its RequestID repeats it.
func (l *resultLog) find(command *Command) (Result, bool) {
	if result, found := l.byKey[command.getResultKey()]; found {
		return result, true
	}
	result, found := l.byKey[resultKey{requestID: command.RequestID}]
	if !found || result.RequestHash != 0 {
		return Result{}, false
	}
	result.RequestHash, result.StreamCount = command.RequestHash, uint32(len(command.Streams))
	return result, true
}

type resultRecord struct {
	key    resultKey
	timeMs int64
}

func (l *resultLog) add(record resultRecord, result Result) {
	l.records = append(l.records, record)
	l.byKey[record.key] = result
	if l.countByIssuer == nil {
		l.countByIssuer = map[string]int{}
	}
	l.countByIssuer[record.key.issuer]++
}

func (l *resultLog) expire(timeMs int64) {
	for len(l.records) > 0 && timeMs-l.records[0].timeMs > 2*commandWindowMs {
		delete(l.byKey, l.records[0].key)
		l.countByIssuer[l.records[0].key.issuer]--
		l.records = l.records[1:]
	}
}

func newFailure(outcome Outcome, format string, arguments ...any) Result {
	return Result{Outcome: outcome, Message: fmt.Sprintf(format, arguments...)}
}

// CheckResultQuota fails if command is new, and its issuer holds two thirds of the results that the other issuers
// leave. Call it before proposing command. The last third also covers the commands in flight.
func (s *Site) CheckResultQuota(command *Command) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	count := s.results.countByIssuer[command.Issuer]
	if _, isRepeated := s.results.find(command); isRepeated || count < 2*(maxResultCount-len(s.results.records)) {
		return nil
	}
	return fmt.Errorf("token %q has sent %d commands within 10 minutes, which is its share of the site's %d; "+
		"select several streams per command, or wait", command.Issuer, count, maxResultCount)
}

// WaitForResult returns the result of the first command with command's Issuer and RequestID once it is applied.
// A command that arrives outside its time window, or while too many results are held, never has one.
func (s *Site) WaitForResult(ctx context.Context, command *Command) (Result, error) {
	for {
		_, wake, _ := s.ReadBatches(math.MaxUint64)
		s.stateMutex.Lock()
		result, found := s.results.find(command)
		s.stateMutex.Unlock()
		if found {
			return result, nil
		}
		select {
		case <-wake:
		case <-ctx.Done():
			return Result{}, ctx.Err()
		}
	}
}

func (s *Site) applyCommand(data []byte) {
	command, err := parseCommand(data)
	if err != nil || len(command.RequestID) > MaxRequestIDLength {
		s.counters.MalformedMessages++
		return
	}
	_, isDuplicate := s.results.find(&command)
	isTimely := command.IssuedMs >= s.timeMs-commandWindowMs && command.IssuedMs <= s.timeMs+commandWindowMs
	if !isDuplicate && isTimely && len(s.results.records) < maxResultCount {
		result := s.executeCommand(&command)
		result.RequestHash = command.RequestHash
		if command.Operation != ChangeAlarms {
			result.StreamCount = uint32(len(command.Streams))
		}
		s.results.add(resultRecord{key: command.getResultKey(), timeMs: s.timeMs}, result)
	}
}

func (s *Site) executeCommand(command *Command) Result {
	if err := command.Validate(); err != nil {
		return newFailure(Invalid, "%v", err)
	}
	if command.Operation == ChangeAlarms {
		return s.executeAlarmCommand(&command.Alarm)
	}
	if command.Operation == ReleaseLease {
		return s.releaseLease(command.LeaseID)
	}
	for _, stream := range command.Streams {
		if s.findChannel(stream) == nil && (command.Operation != RemoveGuard || s.deviceByName[stream.Device] == nil) {
			return newFailure(NotFound, "stream %s does not exist", s.formatStream(stream))
		}
	}
	if command.Operation == RequestLease {
		return s.grantLease(command)
	}
	return s.changeGuards(command.Streams, command.Threshold, command.Operation == SetGuard)
}

// formatStream quotes a stream's full name. Its parts come from a client, so their length is limited.
func (s *Site) formatStream(stream Stream) string {
	return fmt.Sprintf("%q",
		fmt.Sprintf("%s/%.*s/%.*s", s.name, schema.MaxNameLength, stream.Device, schema.MaxNameLength, stream.Channel))
}

// findChannel returns the definition of stream in its device's present channel list, or nil.
func (s *Site) findChannel(stream Stream) *schema.Channel {
	if device := s.deviceByName[stream.Device]; device != nil && device.info != nil {
		if index, found := device.info.Schema.FindChannel(stream.Channel); found {
			return &device.info.Schema.Channels[index]
		}
	}
	return nil
}

// sendControls accepts the device's owner, with all of its guards and leases.
func (s *Site) sendControls(device *deviceState) {
	s.entry.output.Replies = append(s.entry.output.Replies, s.workers[0].encodeControls(device))
}

// sendAllControls does the same in parallel, for those of devices that have an accepted incarnation.
func (s *Site) sendAllControls(devices []*deviceState) {
	devices = slices.DeleteFunc(devices, func(d *deviceState) bool { return d.owner.incarnation == noIncarnation })
	replies := make([]protocol.Reply, len(devices))
	s.runParallel(len(devices), len(s.workers), func(w *worker, index int) {
		replies[index] = w.encodeControls(devices[index])
	})
	s.entry.output.Replies = append(s.entry.output.Replies, replies...)
}

func (w *worker) encodeControls(device *deviceState) protocol.Reply {
	channels, leases := device.info.Schema.Channels, device.findTightestLeases()
	w.controls = w.controls[:0]
	w.thresholds = append(w.thresholds, make([][]float64, max(len(channels)-len(w.thresholds), 0))...)
	for index := range channels {
		channel := &channels[index]
		w.thresholds[index] = device.selectSentGuards(w.thresholds[index], index)
		control := protocol.ChannelControl{Channel: index, Guards: w.thresholds[index]}
		if lease := leases[channel.Name]; lease != nil {
			control.LeaseBound, control.LeaseExpiryMs = lease.Bound, lease.ExpiryMs
		}
		if len(control.Guards) > 0 && device.needsGuards(channel) || channel.MaxBound > 0 && control.LeaseBound > 0 {
			w.controls = append(w.controls, control)
		}
	}
	device.recordGuardSets(w.controls)
	return w.encodeDirective(device, device.owner.incarnation, protocol.Directive{
		Status: protocol.Accepted, Controls: w.controls, FormerGuards: device.alarms.ListFormerGuards(),
	})
}

// notifyDevices sends one Directive to each accepted device of streams.
func (s *Site) notifyDevices(streams []Stream) {
	names := make([]string, len(streams))
	for index, stream := range streams {
		names[index] = stream.Device
	}
	slices.Sort(names)
	var devices []*deviceState
	for _, name := range slices.Compact(names) {
		devices = append(devices, s.deviceByName[name])
	}
	s.sendAllControls(devices)
}
