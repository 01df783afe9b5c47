package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/modelcache"
	"twinsync.example/twinsync/internal/schema"
)

// Real devices have a CPU each. Here the default look-ahead would make a storm fall behind real time, so above
// these numbers of devices per core it is halved, and then cut to minPathCount.
// See journal/measurements/bench-harness.md.
const (
	maxFullLookAheadDevicesPerCore = 50
	maxLookAheadDevicesPerCore     = 100
	minPathCount                   = 2
)

// getPathCount returns device.Config.LookAheadPathCount.
func (d *deployment) getPathCount() int {
	switch {
	case d.deviceCount > maxLookAheadDevicesPerCore*runtime.NumCPU():
		return minPathCount
	case d.deviceCount > maxFullLookAheadDevicesPerCore*runtime.NumCPU():
		return codec.DefaultPathCount / 2
	}
	return codec.DefaultPathCount
}

// usesLookAhead reports whether a host's devices can need more than one core, as when all lanes are
// first widened. On one thread, writes would then wait for other devices' encoders, as no real device's do.
func (d *deployment) usesLookAhead() bool { return d.getPathCount() > minPathCount }

func (c *Cluster) getModelPath(data []byte) string {
	return c.getPath(runDirectory, codec.HashModel(data).String()+".model")
}

// writeModels returns the twins' initial_models.
func (d *deployment) writeModels() (paths []string) {
	for _, data := range d.options.Models {
		path := d.getModelPath(data)
		paths, d.errs = append(paths, path), append(d.errs, os.WriteFile(path, data, 0o600))
	}
	slices.Sort(paths)
	return paths
}

// cacheModel gives a device the model that it would have downloaded before the run, which takes minutes on a slow
// link. A model from an earlier run in the data directory stays.
func (s *Site) cacheModel(deviceIndex int, hostDirectory string) error {
	data := s.cluster.options.Models[s.schemaHashes[deviceIndex]]
	if data == nil {
		return nil
	}
	directory := filepath.Join(hostDirectory, s.Workload.Devices[deviceIndex].Name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := os.Link(s.cluster.getModelPath(data), filepath.Join(directory, modelcache.FileName)); !os.IsExist(err) {
		return err
	}
	return nil
}

// waitForModels returns once the site has saved Options.Models, and every device has the model of its channel
// list. That can also be one from an earlier run in the data directory. It sets InitialStatus and IsTrained.
func (s *Site) waitForModels(ctx context.Context) error {
	timeout := readyTimeout + s.scenario.GetDeliveryTimeout(s.cluster.options.Models)
	return WaitUntil(ctx, timeout, func() (err error) {
		if s.InitialStatus, err = s.GetStatus(ctx); err != nil {
			return err
		}
		return s.checkModels()
	})
}

func (s *Site) checkModels() error {
	saved, expected := map[string]*apiv1.ModelStatus{}, map[schema.Hash]string{}
	for _, model := range s.InitialStatus.GetModels() {
		saved[model.GetChannelList()] = model
	}
	for schemaHash, data := range s.cluster.options.Models {
		expected[schemaHash] = codec.HashModel(data).String()
	}
	devices, err := s.ReadSessions()
	for index, sessions := range devices {
		model, hash := saved[fmt.Sprintf("%x", s.schemaHashes[index])], expected[s.schemaHashes[index]]
		isReplaceable := model.GetModel() == "" || model.GetImported()
		if hash != "" && isReplaceable && model.GetModel() != hash {
			return fmt.Errorf("the site has not saved model %s", hash)
		}
		if model.GetModel() == "" {
			continue
		}
		if len(sessions) == 0 || codec.ModelHash(sessions[len(sessions)-1].ModelHash).String() != model.GetModel() {
			return fmt.Errorf("device %s does not have model %s", s.Workload.Devices[index].Name, model.GetModel())
		}
		s.IsTrained = true
	}
	return err
}

// DescribeStart returns the word for Site.IsTrained in a report.
func DescribeStart(isTrained bool) string {
	if isTrained {
		return "trained"
	}
	return "cold"
}

// ParseModels parses Options.Models.
func ParseModels(encodings map[schema.Hash][]byte) (map[schema.Hash]*codec.Model, error) {
	models := map[schema.Hash]*codec.Model{}
	for hash, data := range encodings {
		model, err := codec.ParseModel(data)
		if err != nil {
			return nil, err
		}
		models[hash] = model
	}
	return models, nil
}
