package shore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/training"
	"twinsync.example/twinsync/internal/shore/twin"
)

// importInterval is the time until a leader notices a channel list that lacks its initial model.
const importInterval = 500 * time.Millisecond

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

// GetImportCommand returns the log command with the next part of the first of uploads that the site should
// import, or nil. The leader proposes it every training.ProposalInterval.
func (m *Machine) GetImportCommand(uploads []*twin.ModelUpload) []byte {
	for _, model := range m.Twin.ListModels() {
		index := slices.IndexFunc(uploads, model.NeedsImport)
		if index < 0 {
			continue
		}
		if command, isNeeded := m.Twin.AppendNextModelPart([]byte{kindModel}, uploads[index]); isNeeded {
			return command
		}
	}
	return nil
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

func isLeading(group *cluster.Group) bool {
	status := group.Status()
	return status.IsLeader && status.Ready
}

// importModels brings uploads into the log of each site that the node leads.
func (n *Node) importModels(ctx context.Context, uploads []*twin.ModelUpload) {
	for interval := importInterval; len(uploads) > 0 && clock.Sleep(ctx, interval); {
		interval = importInterval
		for _, group := range n.directory.Load().groups {
			if !isLeading(group) {
				continue
			}
			if command := getMachine(group).GetImportCommand(uploads); command != nil {
				group.Propose(command)
				interval = training.ProposalInterval
			}
		}
	}
}
