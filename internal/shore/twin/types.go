package twin

import (
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// Input is one committed log entry, after the link has reassembled its datagrams.
type Input struct {
	// HasPartialUpload reports whether a control message is on its way, which can be a requested channel list or
	// delay one. It may be nil.
	HasPartialUpload func(timeMs int64) bool
	// Index rises with every Input; it may skip numbers.
	Index uint64
	// TimeMs is cluster time. It never decreases.
	TimeMs int64
	// Era is that of TimeMs.
	Era clock.Era
	// Epoch is that of the entry, or 0 if the entry states none. IsRollback means that the epoch
	// started from a state that can lack acknowledged entries.
	Epoch      protocol.Epoch
	IsRollback bool
	// Capabilities holds those that are active as of the entry.
	Capabilities capability.Set
	Messages     []protocol.Message
	// Commands holds encoded Commands.
	Commands [][]byte
	// Configs holds encoded SiteConfigs, and ReleasedRemovals what the releases had instead.
	Configs, ReleasedRemovals [][]byte
	// ModelCommands holds parts of models and Trainings.
	ModelCommands [][]byte
	// Gateways holds the reports that arrived in this entry, not those of earlier entries.
	Gateways []protocol.GatewayStatus
	// ReadLink, unless it is nil, supplies Messages and Gateways during Apply. What the link delivers depends on
	// whether frames that share a checksum pass verify, which only the Site can tell.
	ReadLink func(verify protocol.FrameVerifier) ([]protocol.Message, []protocol.GatewayStatus)
}

// Output is what the link must send to the site. It is identical on all replicas.
type Output struct {
	// Rejected holds the messages that were not saved. Their segments cannot continue.
	Rejected []protocol.Message
	Replies  []protocol.Reply
}

// Device is one device with one channel list. It is immutable.
type Device struct {
	// ID is the same on all replicas. IDs count from 0, and a changed channel list takes a new one.
	ID     uint32
	Name   string
	Schema *schema.Schema
	// FormerChannels holds, in ascending order, the names that have left the channel list. It is
	// empty in an Announcement that was read from the Store.
	FormerChannels []string
}

// Value is the live value of a stream. Its Quality is Absent until a sample is saved in this epoch, and then
// no other field has a meaning.
type Value struct {
	Value schema.Value
	Bound float64
	// AsOfMs is the reading's timestamp. It never decreases.
	AsOfMs int64
	// OriginMs is a lower bound of the cluster time at which the reading was sampled, or
	// clock.UnknownOriginMs.
	OriginMs int64
	Quality  schema.Quality
	// Shed means that the lane sends no live readings at present, so the value is stale.
	Shed bool
	// Decimated means that the lane leaves samples to backfill at present.
	Decimated bool
}

// Batch holds what one log entry changed. It is immutable and identical on all replicas.
// A subscriber must pass on Devices, then Announcements, then Updates, then Expired.
type Batch struct {
	Index  uint64
	TimeMs int64
	// Devices holds new devices, and those that replace a Device with the same name, which is in Replaced.
	Devices, Replaced []*Device
	Announcements     []Announcement
	Updates           Updates
	// Restated holds, as of the entry's end, the lanes whose earlier values change their meaning without a
	// new sample: those that stopped shedding, started or ended decimation, or changed their guards while
	// decimated, and those of Devices and Expired.
	Restated []LaneValues
	// Expired holds the values whose age is unknown at the entry's end, because its backfill contradicts them.
	Expired []ExpiredValue
	// AlarmEvents holds the entry's part of the alarm journal.
	AlarmEvents []alarm.Event
}

// ExpiredValue identifies the live value of Device.Schema.Channels[Channel].
type ExpiredValue struct {
	Device  *Device
	Channel int
}

// LaneValues holds the live value of each of Device.Schema.Lanes[Priority].Channels.
type LaneValues struct {
	Device   *Device
	Priority schema.Priority
	Values   []Value

	overrides []schema.Override
}

// GetGuards returns the applied guard thresholds of Values[column].
func (v *LaneValues) GetGuards(column int) []float64 { return findOverride(v.overrides, column).Guards }

// LaneUpdate holds one live frame. Column c of Rows is Device.Schema.Lanes[Priority].Channels[c].
type LaneUpdate struct {
	Device   *Device
	Priority schema.Priority
	// Rows holds every sample that became live, so each column ascends in time. A sample that
	// did not is Absent. A frame that only changes Parameters has no rows. Rows.Bounds is empty
	// if every sample has its channel's bound at Parameters.Level; see GetBound.
	Rows       schema.RowTable
	Parameters schema.Parameters
}

// GetBound returns the bound of a sample of Rows that is not Absent.
func (u *LaneUpdate) GetBound(row, column int) float64 {
	if len(u.Rows.Bounds) == 0 {
		return u.Device.Schema.Lanes[u.Priority].Channels[column].BoundAt(u.Parameters.Level)
	}
	return u.Rows.Bounds[row*u.Rows.Width+column]
}

// GetGuards returns the guard thresholds with which a column of Rows was encoded.
func (u *LaneUpdate) GetGuards(column int) []float64 {
	return findOverride(u.Parameters.Overrides, column).Guards
}

// GetOriginMs returns Value.OriginMs for a row of the update with time asOfMs, in a Batch with
// time batchTimeMs.
func (u *LaneUpdate) GetOriginMs(asOfMs, batchTimeMs int64) int64 {
	return min(asOfMs-int64(u.Parameters.ClockErrorMs), batchTimeMs)
}
