package cluster

import (
	"context"
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
)

// The first byte of a request to a peer.
const (
	// requestAnswer is for Options.Answer.
	requestAnswer = iota + 1
	// requestPart asks for a part of a sealed file.
	requestPart
	// requestBackupDone reports a complete backup of the deployment.
	requestBackupDone
	// requestAuditLog is for Options.AnswerForAuditLog.
	requestAuditLog
	// requestManifest asks for a site's store.PeerManifest.
	requestManifest
	// requestUnobtainable asks for the result of Node.listUnobtainableFiles.
	requestUnobtainable
	// requestRollback is that of AskIsRollback.
	requestRollback
)

var errIsolated = errors.New("the node is isolated")

// GetCatalog returns this node's replica of the catalog, or nil if it has none.
func (n *Node) GetCatalog() *Group { return n.Group(topology.CatalogName) }

// Ask returns what Options.Answer makes of request on peer.
func (n *Node) Ask(ctx context.Context, peer config.Node, request []byte) ([]byte, error) {
	return n.ask(ctx, peer, append([]byte{requestAnswer}, request...))
}

// AskForAuditLog is Ask for Options.AnswerForAuditLog.
func (n *Node) AskForAuditLog(ctx context.Context, peer config.Node, request []byte) ([]byte, error) {
	return n.ask(ctx, peer, append([]byte{requestAuditLog}, request...))
}

func (n *Node) ask(ctx context.Context, peer config.Node, request []byte) ([]byte, error) {
	if n.isolated.Load() {
		return nil, errIsolated
	}
	return transport.Ask(ctx, n.options.Credential, peer.Name, peer.PeerAddress, request)
}

func (n *Node) answer(request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	switch kind := reader.ReadUint8(); {
	case n.isolated.Load():
		return nil, errIsolated
	case kind == requestPart:
		return n.answerPartRequest(reader)
	case kind == requestManifest:
		return n.answerManifestRequest(reader)
	case kind == requestUnobtainable:
		return n.answerUnobtainableRequest(reader)
	case kind == requestRollback:
		return n.answerRollbackRequest(reader)
	case kind == requestBackupDone:
		return encodeAnswer(nil, n.recordBackup()), nil
	case kind == requestAnswer && n.options.Answer != nil:
		return n.options.Answer(reader.ReadRest())
	case kind == requestAuditLog && n.options.AnswerForAuditLog != nil:
		return n.options.AnswerForAuditLog(reader.ReadRest())
	default:
		return nil, fmt.Errorf("the node answers no request of kind %d", kind)
	}
}

func isCatalog(site string) bool { return site == topology.CatalogName }

// splitCatalog separates the sites of a backup from its catalog, of which it has at most one.
func splitCatalog(imports []*storage.Import) (sites, catalogs []*storage.Import) {
	for _, staged := range imports {
		if isCatalog(staged.Site) {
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
