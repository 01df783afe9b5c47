package shore

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/shore/twin"
)

// findModel is the receive.ObjectSource of a site. An object's name is a model's hash. A gateway
// repeats its request, so a failed read only delays the download.
func (m *Machine) findModel(name string) ([]byte, bool) {
	hash, err := strconv.ParseUint(name, 16, 64)
	if err != nil {
		return nil, false
	}
	data, err := m.Twin.ReadModel(codec.ModelHash(hash))
	return data, err == nil
}

// SetRevisionSource lets gateways download what find returns, beside the models. It precedes any use of m.
func (m *Machine) SetRevisionSource(find func(name string) ([]byte, bool)) {
	m.Demux.SetObjectSource(func(name string) ([]byte, bool) {
		if object, found := find(name); found {
			return object, true
		}
		return m.findModel(name)
	})
}

// readInitialModels reads the files of config.Twin.InitialModels.
func readInitialModels(paths []string) (uploads []*twin.ModelUpload, err error) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("initial_models: %w", err)
		}
		upload, err := twin.NewModelUpload(data, twin.ModelOrigin{IsImported: true})
		if err != nil {
			return nil, fmt.Errorf("initial_models: %s: %w", path, err)
		}
		hasSameSchema := func(other *twin.ModelUpload) bool { return other.SchemaHash == upload.SchemaHash }
		if slices.ContainsFunc(uploads, hasSameSchema) {
			return nil, fmt.Errorf("initial_models: %s is for the same channel list as an earlier file", path)
		}
		uploads = append(uploads, upload)
	}
	return uploads, nil
}
