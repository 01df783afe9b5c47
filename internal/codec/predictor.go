package codec

const (
	lagCount     = 8
	relatedCount = 4
	inputCount   = lagCount + relatedCount
	// historyRowCount is a power of two. It covers the lags and the selector's window.
	historyRowCount = 64
	adaptationRate  = 0.05
)

// history holds the recent changes of every bounded channel, in units.
type history struct {
	changes  []float32
	width    int
	rowCount uint32
}

func newHistory(width int) history {
	return history{changes: make([]float32, historyRowCount*width), width: width}
}

// advance starts a new row of zeros and returns it.
func (h *history) advance() []float32 {
	h.rowCount++
	row := h.getRow(0)
	clear(row)
	return row
}

func (h *history) getRow(lag int) []float32 {
	return h.changes[int((h.rowCount-uint32(lag))%historyRowCount)*h.width:][:h.width]
}

type predictorKind uint8

const (
	holdPredictor predictorKind = iota
	linearPredictor
	// adaptivePredictor is a normalized LMS filter over the channel's own changes and the current
	// changes of related channels.
	adaptivePredictor
)

// predictor predicts a channel's change since its previous sample.
type predictor struct {
	kind predictorKind
	// related holds indexes of bounded channels. One that is coded later contributes 0.
	related [relatedCount]uint16
	weights [inputCount]float32
}

// predictChange returns the prediction in units and fills inputs for adaptWeights.
func (p *predictor) predictChange(h *history, index int, inputs *[inputCount]float32) float32 {
	switch p.kind {
	case holdPredictor:
		return 0
	case linearPredictor:
		return h.getRow(1)[index]
	}
	for lag := range lagCount {
		inputs[lag] = h.getRow(lag + 1)[index]
	}
	for slot, related := range p.related {
		if int(related) < index {
			inputs[lagCount+slot] = h.getRow(0)[related]
		}
	}
	var change float32
	for slot, input := range inputs {
		change += float32(input * p.weights[slot])
	}
	if -maxChange <= change && change <= maxChange {
		return change
	}
	p.weights = [inputCount]float32{}
	return 0
}

func (p *predictor) adaptWeights(inputs *[inputCount]float32, predictionError float32) {
	if p.kind != adaptivePredictor {
		return
	}
	energy := float32(inputCount)
	for _, input := range inputs {
		energy += float32(input * input)
	}
	gain := float32(predictionError*adaptationRate) / energy
	for slot, input := range inputs {
		p.weights[slot] += float32(gain * input)
	}
}

// predictorModel codes predictor changes, which may precede every historyRowCount-th row.
type predictorModel struct {
	hasChange bitModel
	related   integerModel
}

func (l *lane) codePredictorChanges() {
	if l.history.rowCount%historyRowCount != historyRowCount-1 {
		return
	}
	c, model := &l.coder, &l.predictors
	for index := range l.bounded {
		current := &l.bounded[index].predictor
		next := *current
		if l.selector != nil {
			next = l.selector.selectPredictor(l, index)
		}
		if !c.codeFlag(&model.hasChange, next != *current) {
			continue
		}
		*current = predictor{kind: predictorKind(c.checkLimit("predictor kind", int64(c.codeRawBits(uint64(next.kind), 2)), int64(adaptivePredictor)))}
		for slot := 0; slot < relatedCount && current.kind == adaptivePredictor; slot++ {
			related := c.codeChange(&model.related, int64(index), int64(next.related[slot]))
			current.related[slot] = uint16(c.checkLimit("related channel", related, int64(index)))
		}
	}
}
