package cluster

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
)

// SiteSummary describes one site of a backup file.
type SiteSummary struct {
	Site string
	// Epoch is 0 if the site's state has none.
	Epoch uint64
	// FileNames holds the sealed files that the backup has, and LostNames those that no twin had.
	FileNames, LostNames []string
}

// SummarizeBackup checks the checksums of a backup file, and describes its sites without the catalog. readEpoch parses
// the start of a state machine's snapshot. After an error, the result holds the sites up to the damaged one.
func SummarizeBackup(backup io.Reader, readEpoch func(state io.Reader) (uint64, error)) (sites []SiteSummary, _ error) {
	var chunks storage.ChunkReader
	var stateFile bytes.Buffer
	isInsideSite := false
	err := readBackup(bufio.NewReader(backup), ignoreOmission, func(chunk []byte) error {
		if name, isHeader := storage.ParseChunkSite(chunk); isHeader && !isInsideSite {
			stateFile.Reset()
			sites, chunks = append(sites, SiteSummary{Site: name}), storage.ChunkReader{}
		}
		err := chunks.CopyStateFile(chunk, &stateFile)
		if isInsideSite = !chunks.IsComplete(); err != nil || isInsideSite {
			return err
		}
		site := &sites[len(sites)-1]
		if site.FileNames, site.LostNames = chunks.SplitFileNames(nil); isCatalog(site.Site) {
			return nil
		}
		if err = storage.SkipStateHeader(&stateFile); err == nil {
			site.Epoch, err = readEpoch(&stateFile)
		}
		return err
	})
	if err == nil && isInsideSite {
		err = errEndsInsideSite
	}
	return slices.DeleteFunc(sites, func(site SiteSummary) bool { return site.Site == topology.CatalogName }), err
}

// answerRollbackRequest answers whether the epoch of a site has begun with `restore` or `recover`.
func (n *Node) answerRollbackRequest(request *wire.Reader) ([]byte, error) {
	site := request.ReadString()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	log := n.disk.FindLog(site)
	return wire.AppendBool(nil, log != nil && log.Lineage.Generation > 0), request.Finish()
}

// AskIsRollback reports whether site was restored or recovered, rather than created empty, according to the running
// node that credential belongs to. That listens for peers at address.
func AskIsRollback(ctx context.Context, credential *pki.Credential, address, site string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	answer, err := transport.Ask(ctx, credential, credential.Node, address,
		wire.AppendString([]byte{requestRollback}, site))
	reader := wire.NewReader(answer)
	return reader.ReadBool(), errors.Join(err, reader.Err())
}

// ReportBackup tells twins of a complete backup of the deployment. The alert takes the newest time that any twin knows,
// so it ignores those that do not answer.
func ReportBackup(ctx context.Context, credential *pki.Credential, twins []topology.Node) {
	for _, twin := range twins {
		_, _ = BackupWriter{Credential: credential}.ask(ctx, twin, []byte{requestBackupDone})
	}
}
