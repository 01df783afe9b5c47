package twin

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// A command of versionWithoutIssuer can be in the log of a data directory.
const commandVersion, versionWithoutIssuer = 2, 1

// Limits on a Command.
const (
	MaxRequestIDLength    = 128
	MaxCommandStreamCount = 10_000
	MaxLeaseDuration      = time.Hour
)

// Operation selects what a Command does.
type Operation uint8

const (
	// SetGuard adds Threshold to the guard thresholds of Streams.
	SetGuard Operation = iota
	// RemoveGuard removes Threshold from the guard thresholds of Streams.
	RemoveGuard
	// RequestLease asks for Bound on Streams for Duration. The lease's ID is the RequestID.
	RequestLease
	// ReleaseLease ends the lease with LeaseID.
	ReleaseLease
	// ChangeAlarms executes Alarm.
	ChangeAlarms
)

// Stream names one channel of one of the site's devices.
type Stream struct {
	Device, Channel string
}

// Command is a client's request. It takes effect on all of its Streams or on none, and at most
// once however often it is proposed.
type Command struct {
	// Issuer names the client. RequestID is unique among its commands.
	Issuer, RequestID string
	// RequestHash identifies the request's arguments, so that a reused RequestID can be told from a repetition.
	RequestHash uint64
	// IssuedMs is the cluster time of the first proposal. A command takes effect only within a
	// few minutes of it, which bounds how long RequestID must be remembered.
	IssuedMs  int64
	Operation Operation
	Streams   []Stream
	Threshold float64
	Bound     float64
	Duration  time.Duration
	LeaseID   string
	Alarm     alarm.Command
}

// Outcome classifies a Result.
type Outcome uint8

const (
	// Succeeded means that the command took effect.
	Succeeded Outcome = iota
	// Invalid means that an argument is wrong.
	Invalid
	// NotFound means that a stream or a lease does not exist.
	NotFound
	// Exhausted means that the link has no spare capacity, or that a limit is reached.
	Exhausted
)

// Result is the answer to a Command.
type Result struct {
	Outcome Outcome
	// Message names the cause unless Outcome is Succeeded.
	Message string
	// ExpiryMs is the cluster time at which a granted lease ends.
	ExpiryMs int64
	// RequestHash and StreamCount are those of the command that was executed. For ChangeAlarms, StreamCount is
	// the count that alarm.Engine.Execute returns.
	RequestHash uint64
	StreamCount uint32
}

// Validate reports the first argument that is wrong whatever the site's state.
func (c *Command) Validate() error {
	switch {
	case c.RequestID == "" || len(c.RequestID) > MaxRequestIDLength:
		return fmt.Errorf("request ID must have 1 to %d bytes, not %d", MaxRequestIDLength, len(c.RequestID))
	case c.IssuedMs <= 0:
		return fmt.Errorf("issue time %d ms must be the present cluster time", c.IssuedMs)
	case c.Operation > ChangeAlarms:
		return fmt.Errorf("operation %d is unknown", c.Operation)
	case len(c.LeaseID) > MaxRequestIDLength:
		return fmt.Errorf("lease ID must have at most %d bytes, not %d", MaxRequestIDLength, len(c.LeaseID))
	case c.Operation < ReleaseLease && (len(c.Streams) == 0 || len(c.Streams) > MaxCommandStreamCount):
		return fmt.Errorf("a command must name 1 to %d streams, not %d", MaxCommandStreamCount, len(c.Streams))
	case math.IsNaN(c.Threshold) || math.IsInf(c.Threshold, 0):
		return fmt.Errorf("threshold %v must be a finite number", c.Threshold)
	case c.Operation == RequestLease && (!(c.Bound > 0) || math.IsInf(c.Bound, 0)):
		return fmt.Errorf("lease bound %v must be a finite number above 0", c.Bound)
	case c.Operation == RequestLease && (c.Duration < time.Second || c.Duration > MaxLeaseDuration):
		return fmt.Errorf("lease duration %v must be from 1s to %v", c.Duration, MaxLeaseDuration)
	}
	return nil
}

// Append appends the encoding that Input.Commands holds.
func (c *Command) Append(dst []byte) []byte {
	dst = wire.AppendString(append(dst, commandVersion, byte(c.Operation)), c.RequestID)
	dst = appendList(binary.AppendVarint(dst, c.IssuedMs), c.Streams, appendStream)
	dst = wire.AppendFloat64(wire.AppendFloat64(dst, c.Threshold), c.Bound)
	dst = wire.AppendString(binary.AppendVarint(dst, int64(c.Duration)), c.LeaseID)
	dst = wire.AppendUint64(wire.AppendString(dst, c.Issuer), c.RequestHash)
	if c.Operation == ChangeAlarms {
		return c.Alarm.Append(dst)
	}
	return dst
}

func parseCommand(data []byte) (Command, error) {
	reader := wire.NewReader(data)
	version := reader.ReadUint8()
	if version != commandVersion && version != versionWithoutIssuer {
		reader.Fail(fmt.Errorf("command version %d is not supported: this build reads versions %d to %d", version,
			versionWithoutIssuer, commandVersion))
	}
	command := Command{
		Operation: Operation(reader.ReadUint8()),
		RequestID: reader.ReadString(),
		IssuedMs:  reader.ReadVarint(),
		Streams:   readList(reader, readStream),
		Threshold: reader.ReadFloat64(),
		Bound:     reader.ReadFloat64(),
		Duration:  time.Duration(reader.ReadVarint()),
		LeaseID:   reader.ReadString(),
	}
	if version != versionWithoutIssuer {
		command.Issuer, command.RequestHash = reader.ReadString(), reader.ReadUint64()
	}
	if command.Operation == ChangeAlarms {
		command.Alarm = alarm.ReadCommand(reader)
	}
	return command, reader.Finish()
}

func appendStream(dst []byte, stream Stream) []byte {
	return wire.AppendString(wire.AppendString(dst, stream.Device), stream.Channel)
}

func readStream(reader *wire.Reader) Stream {
	return Stream{Device: reader.ReadString(), Channel: reader.ReadString()}
}
