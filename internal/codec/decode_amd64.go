package codec

import (
	"math"

	"golang.org/x/sys/cpu"

	"twinsync.example/twinsync/internal/schema"
)

// decodeConstantTable holds the constants of decode_amd64.s, because go_asm.h has only integers.
type decodeConstantTable struct {
	featureFloors, log2Scale, minMagnitude, one, mixerRate [4]float32
	exponentBias, absoluteMask                             [4]uint32

	idleMagnitude, fastFloorShare, classOffset, classesPerOctave        float32
	maxChange, minNumber, deviationDecay, deviationGain                 float32
	forgettingRate, errorScaleRate                                      float32
	regimeChangeRatio, regimeScaleGrowth, regimeScaleGain, regimeGrowth float32
}

func repeatElement[T any](element T) [4]T { return [4]T{element, element, element, element} }

var decodeConstants = decodeConstantTable{
	featureFloors: [4]float32{fastFloor, averageFloor, averageFloor, averageFloor}, log2Scale: repeatElement[float32](1.0 / (1 << 23)),
	minMagnitude: repeatElement[float32](minMagnitude), one: repeatElement[float32](1), mixerRate: repeatElement[float32](mixerRate),
	exponentBias: repeatElement[uint32](127 << 23), absoluteMask: repeatElement[uint32](math.MaxInt32),

	idleMagnitude: idleMagnitude, fastFloorShare: fastFloorShare, classOffset: classOffset, classesPerOctave: classesPerOctave,
	maxChange: maxChange, minNumber: minNumber, deviationDecay: deviationDecay, deviationGain: deviationGain,
	forgettingRate: forgettingRate, errorScaleRate: errorScaleRate,
	regimeChangeRatio: regimeChangeRatio, regimeScaleGrowth: regimeScaleGrowth, regimeScaleGain: regimeScaleGain, regimeGrowth: regimeGrowth,
}

// goodQuality gives the assembly a name for schema.Good.
const goodQuality = schema.Good

//go:noescape
func decodeRegularAVX(l *lane, group *channelGroup, row *sampleRow, index, end int, constants *decodeConstantTable) int

// decodeRegular does what codeBoundedSample does, for the channels from index up to end or the
// first one that is not regular, whose index it returns. A regular sample is Good, has an estimate,
// no guards, a direct class, and a residual of 0, or of ±1 if it has a filter.
func (l *lane) decodeRegular(group *channelGroup, row *sampleRow, index, end int) int {
	if cpu.X86.HasAVX && l.coder.isDecoding && row.qualities[l.bounded[index].index] == goodQuality {
		return decodeRegularAVX(l, group, row, index, end, &decodeConstants)
	}
	return index
}
