package deterministic

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/modelpool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/training"
	"twinsync.example/twinsync/internal/shore/twin"
)

// ModelChange replaces Options.Models at the time At after the workload's start.
type ModelChange struct {
	At     time.Duration
	Models map[schema.Hash][]byte
}

// parsedModels saves the memory and the time of a parse per device. It never spares a download.
var parsedModels modelpool.Pool

// modelCache is the session.ModelCache of a disk.
type modelCache struct {
	device *deviceProcess
	// models can belong to all devices, so it changes only between their steps.
	models   map[codec.ModelHash]*codec.Model
	isAdding bool
}

func (c *modelCache) Find(hash codec.ModelHash) (model *codec.Model, isLoading bool) {
	return c.models[hash], c.isAdding
}

func (c *modelCache) Add(hash codec.ModelHash, data []byte) {
	c.isAdding = true
	c.device.deferAction(func() {
		c.isAdding = false
		if codec.HashModel(data) == hash {
			c.models[hash], _ = parsedModels.Load(hash, func() ([]byte, error) { return data, nil })
		}
	})
}

// newModelCache gives each device its own models under Stress. Otherwise they share them, as in a device host.
func (d *deviceProcess) newModelCache() *modelCache {
	if d.Stress || len(d.devices) == 0 {
		return d.newPrivateModelCache()
	}
	return &modelCache{device: d, models: d.devices[0].models.models}
}

func (d *deviceProcess) newPrivateModelCache() *modelCache {
	return &modelCache{device: d, models: map[codec.ModelHash]*codec.Model{}}
}

// cacheInitialModel gives the device the model of its channel list, which it would have downloaded before the run.
func (d *deviceProcess) cacheInitialModel() {
	if data := d.Models[d.schema.Hash]; data != nil {
		hash := codec.HashModel(data)
		model, err := parsedModels.Load(hash, func() ([]byte, error) { return data, nil })
		d.models.models[hash] = model
		d.require(err)
	}
}

// setModels makes models the replicas' initial models.
func (s *simulation) setModels(models map[schema.Hash][]byte) {
	s.uploads = nil
	for _, data := range slices.SortedFunc(maps.Values(models), bytes.Compare) {
		upload, err := twin.NewModelUpload(data, twin.ModelOrigin{IsImported: true})
		s.recordError(err)
		if err == nil {
			s.uploads = append(s.uploads, upload)
		}
	}
}

// deliverModels returns once every device has its channel list's model, and reports whether any has one.
func (s *simulation) deliverModels(ctx context.Context) (isTrained bool, err error) {
	timeout := startupTimeout + s.Scenario.GetDeliveryTimeout(s.Models)
	err = s.runUntil(ctx, "deliver the models", timeout, s.haveDevicesModels)
	hasModel := func(d *deviceProcess) bool { return s.Models[d.schema.Hash] != nil }
	return slices.ContainsFunc(s.devices, hasModel), err
}

func (s *simulation) haveDevicesModels() bool {
	return !slices.ContainsFunc(s.devices, func(d *deviceProcess) bool {
		return d.isScheduled() && slices.ContainsFunc(s.uploads, func(upload *twin.ModelUpload) bool {
			return upload.SchemaHash == d.schema.Hash && upload.Hash != d.sender.GetStatus(d.getNow()).Model
		})
	})
}

func (s *simulation) scheduleModelChanges() {
	for _, change := range s.ModelChanges {
		s.timers.add(s.start+change.At, func() { s.setModels(change.Models) })
	}
}

// importModels proposes the next part of a model that the site lacks.
func (r *replicaProcess) importModels(machine *shore.Machine) {
	if len(r.uploads) == 0 || !r.modelTicker.isDue(r.now, training.ProposalInterval) {
		return
	}
	if status := r.getStatus(); !status.IsLeader || !status.Ready {
		return
	}
	upload := twin.FindNeededImport(machine.Twin.ListModels(), r.uploads)
	if upload == nil {
		return
	}
	if command, isNeeded := machine.Twin.AppendNextModelPart(nil, upload); isNeeded {
		r.driver.Propose(r.getNow(), siteName, shore.WrapModelCommand(command))
	}
}
