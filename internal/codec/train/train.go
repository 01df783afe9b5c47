// Package train makes a codec model from a site's decoded history.
//
// It divides each lane's rows into regimes, fits a vector autoregression to each, and then trains one
// expert per regime and bound level in closed loop: it codes the rows as a device would, and adapts
// the expert's gains and network to the errors that it sees.
package train

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/codec/internal/slow"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

// Run holds one device's rows of one time interval: for each lane, the decoded rows in time order,
// at the nominal bounds.
type Run [schema.PriorityCount]schema.RowTable

// Compact replaces the rows of each scan with one row. That changes no result, and saves most of the
// memory where each channel has its own timestamp.
func (r *Run) Compact(channels *schema.Schema) {
	for priority, lane := range channels.Lanes {
		var table scan.Table
		groupScans(&table, r[priority], lane.Channels)
		cellCount := len(table.Times) * table.Width
		r[priority] = schema.RowTable{
			Width: table.Width, Times: slices.Clone(table.Times),
			Qualities: slices.Clone(table.Qualities[:cellCount]), Values: slices.Clone(table.Values[:cellCount]),
		}
	}
}

func groupScans(table *scan.Table, rows schema.RowTable, channels []schema.Channel) {
	scan.MergeRows(&rows)
	scans := scan.NewModel(len(channels))
	scans.Group(table, &rows, channels)
}

// MaxEffort takes about five minutes of one core for 80 channels.
const MaxEffort = 16

// Options holds the settings of Train. The zero value has the defaults.
type Options struct {
	// Effort scales the CPU time and the amount of data used. 0 means 1, and the limit is MaxEffort.
	Effort float64
	// WorkerCount is the number of goroutines. 0 means 1. It does not affect the result.
	WorkerCount int
}

// ErrTooFewRows means that no lane has enough rows for a model.
var ErrTooFewRows = errors.New("too few rows to train a model")

// ErrLaneTooWide means that a lane with fast channels has more bounded channels than a model can hold.
var ErrLaneTooWide = errors.New("a lane is too wide for a model")

// CheckWidths returns an ErrLaneTooWide for the first lane of channels that no model will cover.
func CheckWidths(channels *schema.Schema) error {
	for priority, lane := range channels.Lanes {
		if count := len(field.NewBounds(lane.Channels).Columns); count > trained.MaxChannelCount &&
			!slow.FitsLane(lane.Channels) {
			return fmt.Errorf("%w: %v has %d bounded channels, and the limit is %d; "+
				"move some to another priority or device",
				ErrLaneTooWide, schema.Priority(priority), count, trained.MaxChannelCount)
		}
	}
	return nil
}

func limitEffort(effort float64) float64 { return min(max(cmp.Or(effort, 1), 0.01), MaxEffort) }

// GetScanBudget returns the number of scans per lane beyond which Train uses no more data.
func GetScanBudget(effort float64) int {
	return int(100_000 * math.Sqrt(limitEffort(effort)))
}

// Train returns the encoding of a model for channels, which codec.ParseModel reads. It only reads runs.
func Train(ctx context.Context, channels *schema.Schema, runs []Run, options Options) ([]byte, error) {
	options.Effort, options.WorkerCount = limitEffort(options.Effort), max(options.WorkerCount, 1)
	for index := range runs {
		for priority, rows := range runs[index] {
			width := len(channels.Lanes[priority].Channels)
			if count := len(rows.Times) * width; count > 0 &&
				(rows.Width != width || len(rows.Values) != count || len(rows.Qualities) != count) {
				return nil, fmt.Errorf("run %d: the %v rows do not have %d channels", index, schema.Priority(priority),
					width)
			}
		}
	}
	model := trained.Model{SchemaHash: channels.Hash}
	var lanes [schema.PriorityCount]*laneTrainer
	var tasks []func() error
	for priority := range lanes {
		lanes[priority] = newLaneTrainer(&model.Lanes[priority], channels.Lanes[priority].Channels, options.Effort)
		lanes[priority].prior = &model.Priors[priority]
		tasks = append(tasks, func() error { return lanes[priority].loadRuns(ctx, runs) })
	}
	if err := runTasks(tasks, options.WorkerCount); err != nil {
		return nil, err
	}
	tasks = nil
	for _, lane := range lanes {
		lane.addReferences(lanes[schema.High])
		tasks = append(tasks, func() error { return lane.fitRegimes(ctx) })
	}
	if err := runTasks(tasks, options.WorkerCount); err != nil {
		return nil, err
	}
	tasks = nil
	for _, lane := range lanes {
		for _, expert := range lane.listExperts() {
			tasks = append(tasks, func() error { return expert.train(ctx) })
		}
		if len(lane.regimes) == 0 {
			continue
		}
		if forecaster := newForecasterTrainer(lane); forecaster != nil {
			// The longest tasks go first.
			lane.model.Experts = append(lane.model.Experts, forecaster.Expert)
			tasks = slices.Insert(tasks, 0, func() error { return forecaster.train(ctx) })
		}
	}
	hasPrior := slices.ContainsFunc(lanes[:], func(l *laneTrainer) bool { return l.prior.GetChannelCount() > 0 })
	if len(tasks) == 0 && !hasPrior {
		return nil, cmp.Or(CheckWidths(channels), ErrTooFewRows)
	}
	if err := runTasks(tasks, options.WorkerCount); err != nil {
		return nil, err
	}
	return encodeModel(&model)
}

func encodeModel(model *trained.Model) ([]byte, error) {
	data := model.Append(nil)
	if err := new(trained.Model).Parse(data); err != nil {
		return nil, fmt.Errorf("training gave no valid model: %w", err)
	}
	return data, nil
}

func runTasks(tasks []func() error, workerCount int) error {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for _, task := range tasks {
		group.Go(task)
	}
	return group.Wait()
}

// laneTrainer holds the data and the result of one lane.
type laneTrainer struct {
	model    *trained.Lane
	prior    *slow.Prior
	channels []schema.Channel
	bounds   field.Bounds
	effort   float64
	// topLevel is the lowest level at which every channel is at max_bound.
	topLevel uint8
	// series has one element per run, or none if the lane gets no model.
	series  []*series
	regimes []*regime
}

func newLaneTrainer(model *trained.Lane, channels []schema.Channel, effort float64) *laneTrainer {
	l := &laneTrainer{model: model, channels: channels, bounds: field.NewBounds(channels), effort: effort}
	for _, column := range l.bounds.Columns {
		for channel := &channels[column]; channel.BoundAt(l.topLevel) < channel.MaxBound &&
			l.topLevel < schema.MaxLevel; {
			l.topLevel++
		}
	}
	return l
}

func (l *laneTrainer) isHigh() bool { return l.channels[0].Priority == schema.High }

// listExperts adds untrained experts to the model. An encoder uses the one with the nearest level.
func (l *laneTrainer) listExperts() (experts []*expertTrainer) {
	for _, r := range l.regimes {
		for _, dynamics := range r.dynamics {
			l.model.Dynamics = append(l.model.Dynamics, dynamics)
			levels := []uint8{0, l.topLevel}
			if l.topLevel > 2 && dynamics == r.dynamics[len(r.dynamics)-1] {
				levels = []uint8{0, l.topLevel / 2, l.topLevel}
			}
			for _, level := range slices.Compact(levels) {
				expert := newExpertTrainer(l, r, dynamics, level)
				l.model.Experts, experts = append(l.model.Experts, expert.Expert), append(experts, expert)
			}
		}
	}
	return experts
}
