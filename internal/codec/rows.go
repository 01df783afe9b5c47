package codec

import "twinsync.example/twinsync/internal/schema"

// timeModel predicts a row's time as the previous row's time plus the usual interval.
type timeModel struct {
	previousMs int64
	// intervalMs is the last time difference that occurred twice in a row.
	intervalMs, previousDifferenceMs int64
	deviation                        integerModel
}

func (m *timeModel) codeTime(c *rangeCoder, timeMs int64) int64 {
	differenceMs := c.codeChange(&m.deviation, m.intervalMs, timeMs-m.previousMs)
	if differenceMs == m.previousDifferenceMs {
		m.intervalMs = differenceMs
	}
	m.previousDifferenceMs = differenceMs
	m.previousMs += differenceMs
	return m.previousMs
}

// samplingPattern predicts a channel's quality: it repeats the last quality after as many Absent
// rows as preceded that sample.
type samplingPattern struct {
	absentCount, previousAbsentCount uint16
	quality                          schema.Quality
	// misses has one bit for each recent irregular row, set if this channel was mispredicted.
	misses uint8
}

func (p *samplingPattern) predictQuality() schema.Quality {
	if p.absentCount == p.previousAbsentCount {
		return p.quality
	}
	return schema.Absent
}

func (p *samplingPattern) update(quality schema.Quality) {
	if quality != schema.Absent {
		p.quality, p.previousAbsentCount, p.absentCount = quality, p.absentCount, 0
	} else if p.absentCount+1 != 0 {
		p.absentCount++
	}
}

// qualityModel codes one flag for a row in which every channel follows its sampling pattern.
type qualityModel struct {
	patterns []samplingPattern
	// row holds the qualities of the current row.
	row []schema.Quality
	// isSteady is set only if a regular row would change neither row nor patterns.
	isSteady    bool
	isIrregular bitModel
	// isMiss is indexed by whether Absent is predicted, whether the previous channel was
	// mispredicted, and the channel's last two misses.
	isMiss [16]bitModel
	// quality holds a binary tree for each predicted quality.
	quality [16]bitModel
}

func newQualityModel(channelCount int) qualityModel {
	model := qualityModel{patterns: make([]samplingPattern, channelCount), row: make([]schema.Quality, channelCount)}
	for index := range model.patterns {
		model.patterns[index].quality = schema.Good
	}
	return model
}

// codeQualities codes the qualities of one row. The result is valid until the next call.
func (l *lane) codeQualities(qualities []schema.Quality, values []schema.Value) []schema.Quality {
	c, model := &l.coder, &l.qualities
	isIrregular := c.codeFlag(&model.isIrregular, !c.isDecoding && model.loadRow(l.channels, qualities, values))
	if !isIrregular && model.isSteady {
		return model.row
	}
	model.isSteady = true
	isMiss := false
	for index := range model.patterns {
		pattern := &model.patterns[index]
		quality := pattern.predictQuality()
		if isIrregular {
			context := toInt(quality == schema.Absent)<<3 | toInt(isMiss)<<2 | int(pattern.misses&3)
			if isMiss = c.codeFlag(&model.isMiss[context], model.row[index] != quality); isMiss {
				quality = schema.Quality(c.codeSymbol(model.quality[4*(quality&3):][:4], int(model.row[index])))
			}
			pattern.misses = pattern.misses<<1 | uint8(toInt(isMiss))
		}
		pattern.update(quality)
		model.row[index] = quality
		model.isSteady = model.isSteady && pattern.absentCount|pattern.previousAbsentCount == 0
	}
	return model.row
}

// loadRow sets row to the qualities that the encoder sends, and reports whether any is mispredicted.
func (m *qualityModel) loadRow(channels []schema.Channel, qualities []schema.Quality, values []schema.Value) (isIrregular bool) {
	for index, quality := range qualities {
		if !isFinite(values[index].Float()) && quality == schema.Good && channels[index].Kind == schema.Float {
			quality = schema.SensorFault
		}
		m.row[index] = quality
		isIrregular = isIrregular || quality != m.patterns[index].predictQuality()
	}
	return isIrregular
}
