package deterministic

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// modelLeadTime exceeds the start of a segment, in which the codec prefers its adaptive predictor
// unless the lane is widened.
const modelLeadTime = 33 * time.Second

// smallModelKey selects a model of the first laneCount lanes of a turbine. One lane gives a model that a
// slow link delivers within a run.
type smallModelKey struct {
	boundScale float64
	laneCount  int
}

// smallModels maps a smallModelKey to a function that trains at its first call.
var smallModels sync.Map

func getSmallModel(key smallModelKey) (map[schema.Hash][]byte, error) {
	get, _ := smallModels.LoadOrStore(key, sync.OnceValues(key.trainModel))
	return get.(func() (map[schema.Hash][]byte, error))()
}

// trainModel uses the true readings, which is cheaper than history and does no harm to a test of safety.
func (k smallModelKey) trainModel() (_ map[schema.Hash][]byte, err error) {
	farm, err := workload.Open(workload.Options{
		Name: "storm", BoundScale: k.boundScale, DeviceCount: 8, Duration: 2 * randomDuration,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, farm.Close()) }()
	channels, err := schema.New(farm.Devices[0].Channels)
	runs := make([]train.Run, len(farm.Devices))
	for index := 0; index < len(runs) && err == nil; index++ {
		runs[index], err = readTrueRun(farm, index, channels)
		clear(runs[index][k.laneCount:])
	}
	if err != nil {
		return nil, err
	}
	data, err := train.Train(context.Background(), channels, runs, train.Options{Effort: 0.01})
	return map[schema.Hash][]byte{channels.Hash: data}, err
}

func readTrueRun(farm *workload.Workload, deviceIndex int, channels *schema.Schema) (run train.Run, err error) {
	source, err := farm.OpenSource(deviceIndex)
	if err != nil {
		return run, err
	}
	var row schema.RowTable
	for err = source.Next(&row); err == nil; err = source.Next(&row) {
		for priority, lane := range channels.Lanes {
			run[priority].Width = len(lane.Channels)
			qualities, values := run[priority].AppendRow(row.Times[0])
			for column, index := range lane.Indexes {
				qualities[column], values[column] = row.Qualities[index], row.Values[index]
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return run, err
}

// openWithModels opens a random run's workload. A third of the seeds get models, from the start or from a
// random time, which then change. Their workload is leadTime longer; see delayFaults.
func openWithModels(options *Options, selection workload.Options, leadTime time.Duration) (*workload.Workload, error) {
	random := rand.New(rand.NewPCG(options.Seed, 3))
	if random.IntN(3) > 0 {
		return workload.Open(selection)
	}
	selection.Duration += leadTime
	for index, lane := range random.Perm(schema.PriorityCount)[:1+random.IntN(schema.PriorityCount)] {
		models, err := getSmallModel(smallModelKey{selection.BoundScale, 1 + lane})
		if err != nil {
			return nil, err
		}
		if index == 0 && random.IntN(3) > 0 {
			options.Models = models
			continue
		}
		at := max(leadTime+time.Duration((random.Float64()-0.3)*float64(randomDuration)), 0)
		options.ModelChanges = append(options.ModelChanges, ModelChange{At: at, Models: models})
	}
	return workload.Open(selection)
}

// delayFaults moves all faults but those of the start behind the workload's lead time.
func delayFaults(options *Options) {
	scenario := &options.Scenario
	leadS := options.Workload.Scenario.DurationS - scenario.DurationS
	scenario.DurationS += leadS
	if options.GatewayImpairment != nil {
		options.GatewayImpairment.Start += leadS.Duration()
	}
	for index := range scenario.Events {
		if scenario.Events[index].AtS > 0 {
			scenario.Events[index].AtS += leadS
		}
	}
}
