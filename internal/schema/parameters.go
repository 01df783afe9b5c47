package schema

import "twinsync.example/twinsync/internal/base/rangeset"

// Reason states why a lane's bound level, decimation or shedding state changed.
type Reason uint8

// The reasons that announcements report.
const (
	ReasonNone Reason = iota
	// ReasonOverload means that demand rose above the link's capacity.
	ReasonOverload
	// ReasonCapacityDrop means that the link's measured capacity fell below demand.
	ReasonCapacityDrop
	// ReasonRecovery means that the link has spare capacity again.
	ReasonRecovery
	ReasonCount
)

// Skip states why samples before those of a live frame can be missing, apart from decimation.
type Skip uint8

// If both causes apply, the greater one is stated.
const (
	SkipNone Skip = iota
	// SkipShedding means that the lane was shed, which an earlier frame has stated.
	SkipShedding
	// SkipInterruption means that the device started, did not reach shore, gave up a segment or refused a timestamp
	// as future.
	SkipInterruption
)

// MaxGuardCount limits the guard thresholds of one channel.
const MaxGuardCount = 8

// MaxSentGuardCount limits them in a directive and a frame. The difference is for guards that cannot be refused: those
// of planned alarm rules, and of rules that an edit has replaced.
const MaxSentGuardCount = 15

// Override changes how one Float channel is encoded.
type Override struct {
	// Channel is an index into the lane's channels.
	Channel int
	// LeaseBound replaces the level's bound if it is positive and tighter.
	LeaseBound float64
	// Guards holds ascending thresholds. No decoded interval leaves a comparison with one undetermined.
	Guards []float64
}

// FrameRows holds the spool indexes from Start up to End that a frame covers. That includes the rows that it has
// skipped, and those without a sample in its lane.
type FrameRows struct {
	Start, End uint64
	// IsStated is the same in all frames of a segment. It is false in those of earlier releases.
	IsStated bool
	// LacksSamples means that the frame omits a sample whose timestamp the device has refused. With an empty
	// range, further frames can have other channels' samples from before it.
	LacksSamples bool
}

// Omissions names the channels that lack samples although their lane is live, because the device has refused their
// timestamps or could not resume with them.
type Omissions struct {
	// IsStated is the same in all frames of a segment, and needs FrameRows.IsStated. It is false in backfill frames and
	// in those of earlier releases.
	IsStated bool
	// Channels holds indexes into the lane's channels, and is never modified in place. It has each channel with an
	// omitted sample between the previous frame's rows and the end of this frame's, or between its previous live sample
	// and one of this frame. If it is not empty, the gap before the frame has no sample of another channel.
	Channels rangeset.Set
}

// MayInclude reports whether the channel at column can have omitted samples.
func (o *Omissions) MayInclude(column int) bool {
	return !o.IsStated || o.Channels.Contains(uint64(column))
}

// Parameters travel inside the frame that they govern, so they cannot be lost apart from its values.
type Parameters struct {
	// Level selects every channel's bound; see Channel.BoundAt.
	Level uint8
	// Decimated means that samples before each channel's last one in this frame may be left to
	// backfill. Those that Channel.IsEvent reports are not.
	Decimated bool
	// Shed means that the lane sends no live rows after this frame until a frame clears it.
	Shed bool
	// Skip holds for this frame alone. Unless it is SkipNone, any samples between a sample of the frame and its
	// channel's previous live one are left to backfill, events included, and backfill repeats the frame's rows. In a
	// backfill frame it means that rows before the frame are lost, and that their report can arrive later.
	Skip      Skip
	Rows      FrameRows
	Omissions Omissions
	// Reason and Decision identify the gateway decision that set Level, Decimated and Shed.
	Reason   Reason
	Decision uint16
	// ClockErrorMs bounds the age of the frame's rows: a row with time t was sampled no earlier
	// than cluster time t-ClockErrorMs. It includes the lane's TimeResolution.
	ClockErrorMs uint32
	// IsTimeEstimated means that the device stamped the frame's rows by a cluster time that it knew to be wrong.
	IsTimeEstimated bool
	// Overrides is ordered by Channel and is never modified in place.
	Overrides []Override
}
