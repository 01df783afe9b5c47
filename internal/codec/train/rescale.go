package train

import (
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

// GetLayoutHash returns a hash that is equal for two channel lists if their lanes have the same channels, whatever
// their bounds and intervals. Such lists can share runs, and a model through Rescale.
func GetLayoutHash(channels *schema.Schema) schema.Hash {
	var layout []schema.Channel
	for _, lane := range channels.Lanes {
		for _, channel := range lane.Channels {
			bound := math.Ceil(min(channel.Bound, 1))
			layout = append(layout, schema.Channel{
				Name: channel.Name, Unit: channel.Unit, Kind: channel.Kind, Priority: channel.Priority,
				Bound: bound, MaxBound: bound,
			})
		}
	}
	if normalized, err := schema.New(layout); err == nil {
		return normalized.Hash
	}
	return channels.Hash
}

// Rescale converts the encoded model of the channel list source into one for target, which has the same layout. A
// model's numbers are in units of the bounds, so the dynamics convert exactly.
func Rescale(data []byte, source, target *schema.Schema) ([]byte, error) {
	var model trained.Model
	if err := model.Parse(data); err != nil {
		return nil, err
	}
	if model.SchemaHash != source.Hash || GetLayoutHash(source) != GetLayoutHash(target) {
		return nil, fmt.Errorf("the model of channel list %x does not fit %x", model.SchemaHash, target.Hash)
	}
	model.SchemaHash = target.Hash
	highFactors := listUnitFactors(source, target, schema.High)
	for priority := range schema.Priority(schema.PriorityCount) {
		if lane := &model.Lanes[priority]; lane.ChannelCount > 0 {
			rescaleLane(lane, listUnitFactors(source, target, priority), highFactors)
		}
		if prior := &model.Priors[priority]; prior.GetChannelCount() > 0 {
			prior.Rescale(listUnitFactors(source, target, priority))
		}
	}
	return encodeModel(&model)
}

// listUnitFactors returns, for each bounded channel of a lane, the number of units of target in one of source.
func listUnitFactors(source, target *schema.Schema, priority schema.Priority) (factors []float32) {
	targetBounds := field.NewBounds(target.Lanes[priority].Channels)
	for index, quantizer := range field.NewBounds(source.Lanes[priority].Channels).Quantizers {
		factors = append(factors, float32(quantizer.Unit/targetBounds.Quantizers[index].Unit))
	}
	return factors
}

func rescaleLane(lane *trained.Lane, factors, highFactors []float32) {
	factors = append(factors, slices.Repeat([]float32{1}, lane.Width-len(factors))...)
	for channel := range lane.ReferenceCenters {
		lane.ReferenceCenters[channel] *= float64(highFactors[channel])
	}
	// rescaleWeights converts weights, which have runs of rowCount rows for each input in turn.
	rescaleWeights := func(weights, inputFactors []float32, rowCount int) {
		for index := range weights {
			weights[index] *= factors[index%lane.Width] / inputFactors[index/lane.Width/rowCount%len(inputFactors)]
		}
	}
	for _, dynamics := range lane.Dynamics {
		numeric.Multiply(dynamics.Biases, dynamics.Biases, factors)
		rescaleWeights(dynamics.Weights, factors, 1)
		rescaleWeights(dynamics.ReferenceWeights, highFactors, 1)
	}
	for _, expert := range lane.Experts {
		if expert.Forecaster != nil {
			rescaleForecaster(expert, factors)
			continue
		}
		rescaleWeights(expert.Gains, factors, lane.GetFilterLength()/lane.Width)
		network := &expert.Network
		for channel, factor := range factors[:lane.ChannelCount] {
			octaves := float32(math.Log2(float64(factor)))
			expert.Magnitudes[channel] *= factor
			network.GetChannelRow(network.Parameters, channel, trained.DirectRow)[trained.ScaleBiasIndex] += octaves
			for row := range trained.NetworkRowCount {
				if input := row*lane.Width + channel; row < trained.ActivityRowCount {
					network.Offsets[input] += octaves
				} else {
					network.Offsets[input] *= factor
					network.Scales[input] /= factor
				}
			}
		}
		for channel := 0; channel < len(lane.ReferenceCenters) && expert.HasReference(); channel++ {
			octaves := float32(math.Log2(float64(highFactors[channel])))
			network.Offsets[trained.NetworkRowCount*lane.Width+channel] += octaves
		}
	}
}

// rescaleForecaster needs no other weights, because they act on normalized numbers.
func rescaleForecaster(expert *trained.Expert, factors []float32) {
	for _, sizes := range [][]float32{expert.Forecaster.Spreads, expert.Forecaster.Changes} {
		for channel := range sizes {
			sizes[channel] = min(max(sizes[channel]*factors[channel], 1), trained.MaxWeight)
		}
	}
	for channel := range expert.Magnitudes {
		expert.Magnitudes[channel] *= factors[channel]
	}
}
