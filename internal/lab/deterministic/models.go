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
type modelCache map[codec.ModelHash]*codec.Model

func (c modelCache) Find(hash codec.ModelHash) (*codec.Model, bool) { return c[hash], false }

func (c modelCache) Add(hash codec.ModelHash, data []byte) {
	if codec.HashModel(data) == hash {
		c[hash], _ = parsedModels.Load(hash, func() ([]byte, error) { return data, nil })
	}
}

// newModelCache gives each device its own cache under Stress. Otherwise they share one, as in a device host.
func (s *simulation) newModelCache() modelCache {
	if s.Stress || len(s.devices) == 0 {
		return modelCache{}
	}
	return s.devices[0].models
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
	if command := machine.GetImportCommand(r.uploads); command != nil {
		r.driver.Propose(r.getNow(), siteName, command)
	}
}
