package v1

import (
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// timeModel predicts a row's time as the previous row's time plus the usual interval.
type timeModel struct {
	previousMs int64
	// intervalMs is the last time difference that occurred twice in a row.
	intervalMs, previousDifferenceMs int64
	deviation                        entropy.IntegerModel
}

func (m *timeModel) decodeTime(c *entropy.Coder) int64 {
	differenceMs := c.CodeChange(&m.deviation, m.intervalMs, 0)
	if differenceMs == m.previousDifferenceMs {
		m.intervalMs = differenceMs
	}
	m.previousDifferenceMs = differenceMs
	m.previousMs += differenceMs
	return m.previousMs
}

// qualityModel has one flag for a row in which every channel follows its sampling pattern.
type qualityModel struct {
	patterns    []field.SamplingPattern
	isIrregular entropy.BitModel
	// isMiss is indexed by whether Absent is predicted, whether the previous channel was
	// mispredicted, and the channel's last two misses.
	isMiss [16]entropy.BitModel
	// quality holds a binary tree for each predicted quality.
	quality [16]entropy.BitModel
}

func newQualityModel(channelCount int) qualityModel {
	return qualityModel{patterns: field.NewSamplingPatterns(channelCount)}
}

func (m *qualityModel) decodeRow(c *entropy.Coder, qualities []schema.Quality) {
	isIrregular, isMiss := c.CodeFlag(&m.isIrregular, false), false
	for index := range m.patterns {
		pattern := &m.patterns[index]
		quality := pattern.PredictQuality()
		if isIrregular {
			context := numeric.ToInt(quality == schema.Absent)<<3 | numeric.ToInt(isMiss)<<2 | int(pattern.Misses&3)
			isMiss = c.CodeFlag(&m.isMiss[context], false)
			if isMiss {
				quality = schema.Quality(c.CodeSymbol(m.quality[4*(quality&3):][:4], 0))
			}
			pattern.Misses = pattern.Misses<<1 | uint8(numeric.ToInt(isMiss))
		}
		pattern.Update(quality)
		qualities[index] = quality
	}
}
