package link

import (
	"encoding/binary"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
)

// Load is what a replica says about its CPU.
type Load struct {
	Level LoadLevel
	// IsLate means that the replica commits blocks, and is not ready only because it applies them late.
	IsLate bool
}

// appendTail ends an acknowledgement with l, unless that is zero.
func (l Load) appendTail(dst []byte) []byte {
	code := uint64(l.Level) << 1
	if l.IsLate {
		code++
	}
	if code == 0 {
		return dst
	}
	return binary.AppendUvarint(dst, code)
}

func readLoad(reader *wire.Reader) Load {
	if reader.Len() == 0 {
		return Load{}
	}
	code := reader.ReadUvarintMax(2*math.MaxUint8 + 1)
	return Load{Level: LoadLevel(code >> 1), IsLate: code&1 != 0}
}

// LoadLevel is how much a replica that is short of CPU asks a site to give up. It runs through each LoadStage in turn.
type LoadLevel uint8

// LoadStage is one kind of work that gives way. Each is complete before the next begins.
type LoadStage uint8

// The stages; docs/format/link-control.md says what each does.
const (
	StageSlowBackfill LoadStage = iota
	StageStopBackfill
	StageLengthenFrames
	StageDecimateLow
	StageDecimateNormal
	StageUseLagLimits
	StageShedLow
	StageShedNormal
	StageDecimateHigh
	LoadStageCount
)

// LevelsPerStage makes the last stage end at the highest LoadLevel.
const LevelsPerStage = math.MaxUint8 / float64(LoadStageCount)

// backfillHalvingsPerStage covers a fleet's backfill, which can ask for a hundred times the CPU that is free.
const backfillHalvingsPerStage = 5

// GetStart returns the highest level at which the stage has no effect.
func (s LoadStage) GetStart() LoadLevel { return LoadLevel(float64(s) * LevelsPerStage) }

// GetProgress returns how much of stage is in effect, from 0 to 1.
func (l LoadLevel) GetProgress(stage LoadStage) float64 {
	start, end := float64(stage.GetStart()), float64((stage + 1).GetStart())
	return min(max((float64(l)-start)/(end-start), 0), 1)
}

// GetBackfillShare returns the part of its usual rate that backfill may have.
func (l LoadLevel) GetBackfillShare() float64 {
	if l >= StageLengthenFrames.GetStart() {
		return 0
	}
	return math.Exp2(-backfillHalvingsPerStage * float64(l) / LevelsPerStage)
}
