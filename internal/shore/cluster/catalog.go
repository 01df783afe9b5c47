package cluster

import (
	"context"
	"errors"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

var errIsolated = errors.New("the node is isolated")

// GetCatalog returns this node's replica of the catalog, or nil if it has none.
func (n *Node) GetCatalog() *Group { return n.Group(topology.CatalogName) }

// Ask returns what Options.Answer makes of request on peer.
func (n *Node) Ask(ctx context.Context, peer config.Node, request []byte) ([]byte, error) {
	if n.isolated.Load() {
		return nil, errIsolated
	}
	return n.transport.Ask(ctx, peer.Name, peer.PeerAddress, request)
}

func (n *Node) answer(request []byte) ([]byte, error) {
	if n.isolated.Load() || n.options.Answer == nil {
		return nil, errIsolated
	}
	return n.options.Answer(request)
}

// splitCatalog separates the sites of a backup from its catalog, of which it has at most one.
func splitCatalog(imports []*storage.Import) (sites, catalogs []*storage.Import) {
	for _, staged := range imports {
		if staged.Site == topology.CatalogName {
			catalogs = append(catalogs, staged)
		} else {
			sites = append(sites, staged)
		}
	}
	return sites, catalogs
}

// ForceCatalogRecovery is ForceRecovery for the catalog. It does nothing if the node has no data of one.
func ForceCatalogRecovery(directory string) error {
	hasData := false
	err := changeDisk(directory, func(disk *storage.Disk) error {
		hasData = hasSiteData(disk, topology.CatalogName)
		return nil
	})
	if err != nil || !hasData {
		return err
	}
	return ForceRecovery(directory, topology.CatalogName)
}
