package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
)

// A backup is backupMagic and then frames, each of which starts with one of these kinds.
const (
	recordChunk = 1
	recordError = 2
	recordEnd   = 3
	// recordOmission holds the reason why a planned site is missing. These records precede all chunks.
	recordOmission = 4
)

const backupMagic = "twinsync backup 1\n"

// ErrSiteOmitted means that a backup would lack a site that the plan places on the node.
var ErrSiteOmitted = errors.New("the node could not complete the backup")

func ignoreOmission(error) error { return nil }

func writeRecord(writer io.Writer, kind byte, data []byte) error {
	return transport.WriteFrame(writer, append([]byte{kind}, data...))
}

// serveBackup writes a backup of every ready replica on this node, after an omission record for each other one that
// the plan places here.
func (n *Node) serveBackup(ctx context.Context, writer io.Writer) error {
	if _, err := io.WriteString(writer, backupMagic); err != nil {
		return err
	}
	planned := n.GetTopology()
	var readyGroups []*Group
	for _, group := range n.listGroups() {
		err := group.checkBackupSource(ctx)
		if err == nil {
			readyGroups = append(readyGroups, group)
		} else if site, _ := planned.FindSite(group.site); slices.Contains(site.Replicas, n.options.Name) {
			reason := fmt.Appendf(nil, "site %s is not backed up: %v", group.site, err)
			if err := writeRecord(writer, recordOmission, reason); err != nil {
				return err
			}
		}
	}
	for _, group := range readyGroups {
		// The earlier sites can have taken long enough for this replica to lose its quorum or its agreed state.
		err := group.checkBackupSource(ctx)
		if err == nil {
			err = group.writeBackup(writer)
		}
		if err != nil {
			return errors.Join(err, writeRecord(writer, recordError, []byte(err.Error())))
		}
	}
	return writeRecord(writer, recordEnd, nil)
}

// checkBackupSource returns nil if the replica holds everything that was saved. A restored site that the topology lacks
// never gets a quorum, and its only voter is its only copy.
func (g *Group) checkBackupSource(ctx context.Context) error {
	if count := g.node.disk.GetSealedFiles(g.site).CountRecoverable(); count > 0 {
		return fmt.Errorf("%w: the replica lacks %d files of sealed history", ErrUnavailable, count)
	}
	_, isListed := new(g.node.GetTopology().WithCatalog()).FindStoredSite(g.site)
	if status := g.Status(); !isListed && status.IsLeader && status.HasAgreedState && len(status.Members) == 1 {
		return nil
	}
	return g.Barrier(ctx)
}

// beginExport returns the site as of one log position, which includes everything applied before the call.
func (g *Group) beginExport() (export *storage.Export, epoch uint64, err error) {
	done := make(chan struct{})
	g.node.run(func(now time.Duration) {
		g.node.core.Export(now, g.site, func(result *storage.Export, resultErr error) {
			if export, err = result, resultErr; err == nil {
				epoch = g.node.disk.FindLog(g.site).Lineage.GetEpoch()
			}
			close(done)
		})
	})
	<-done
	return export, epoch, err
}

// writeBackup writes the site with its sealed files.
func (g *Group) writeBackup(writer io.Writer) error {
	export, _, err := g.beginExport()
	if err != nil {
		return err
	}
	export.IncludeFiles()
	return writeExport(writer, export)
}

// writeExport writes the chunks of export as records, and closes it.
func writeExport(writer io.Writer, export *storage.Export) (err error) {
	for last := false; !last && err == nil; {
		var chunk []byte
		chunk, last, err = export.ReadChunk()
		if err == nil {
			err = writeRecord(writer, recordChunk, chunk)
		}
	}
	return errors.Join(err, export.Close())
}

// readBackup passes each omission of a backup to handleOmission, and each chunk to handleChunk.
func readBackup(reader io.Reader, handleOmission func(reason error) error, handleChunk func([]byte) error) error {
	magic := make([]byte, len(backupMagic))
	if _, err := io.ReadFull(reader, magic); err != nil || string(magic) != backupMagic {
		return errors.Join(errors.New("the input is not a twinsync backup of version 1"), err)
	}
	for hasChunk := false; ; {
		record, err := transport.ReadFrame(reader, core.MaxMessageBytes)
		switch {
		case err != nil:
			return fmt.Errorf("the backup is incomplete: %w", err)
		case len(record) == 1 && record[0] == recordEnd:
			return nil
		case len(record) > 0 && record[0] == recordError:
			return fmt.Errorf("the node could not complete the backup: %s", record[1:])
		case len(record) > 0 && record[0] == recordOmission && !hasChunk:
			err = handleOmission(errors.New(string(record[1:])))
		case len(record) > 0 && record[0] == recordChunk:
			hasChunk, err = true, handleChunk(record[1:])
		default:
			return errors.New("the backup is corrupt: a record's kind is unknown")
		}
		if err != nil {
			return err
		}
	}
}

func readBackupSites(backup io.Reader, handleOmission func(error) error) (sites []string, err error) {
	err = readBackup(bufio.NewReader(backup), handleOmission, func(chunk []byte) error {
		if site, isHeader := storage.ParseChunkSite(chunk); isHeader && site != topology.CatalogName {
			sites = append(sites, site)
		}
		return nil
	})
	return sites, err
}

// FetchBackup writes a backup of the running node that credential belongs to, which listens for
// peers at address, and returns its sites: at least one. The node keeps serving meanwhile.
func FetchBackup(ctx context.Context, credential *pki.Credential, address string, writer io.Writer) ([]string, error) {
	sites, err := fetchBackup(ctx, credential, address, writer, func(reason error) error {
		return fmt.Errorf("%w: %w", ErrSiteOmitted, reason)
	})
	if err == nil && len(sites) == 0 {
		err = fmt.Errorf("node %s holds no site; take the backup on a twin that `twinsync status` lists for the site",
			credential.Node)
	}
	return sites, err
}

// FetchPartialBackup is FetchBackup for the sites whose replicas are ready.
func FetchPartialBackup(
	ctx context.Context, credential *pki.Credential, address string, writer io.Writer,
) ([]string, error) {
	sites, err := fetchBackup(ctx, credential, address, writer, ignoreOmission)
	if err == nil && len(sites) == 0 {
		err = fmt.Errorf("node %s has no ready replica", credential.Node)
	}
	return sites, err
}

func fetchBackup(
	ctx context.Context, credential *pki.Credential, address string, writer io.Writer, handleOmission func(error) error,
) ([]string, error) {
	connection, err := transport.OpenStream(ctx, credential, credential.Node, address)
	if err != nil {
		return nil, fmt.Errorf("connect to node %s, which must be running: %w", credential.Node, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return readBackupSites(io.TeeReader(connection, writer), handleOmission)
}
