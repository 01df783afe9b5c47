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
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
)

// A backup is backupMagic and then frames, each of which starts with one of these kinds.
const (
	recordChunk = 1
	recordError = 2
	recordEnd   = 3
)

const backupMagic = "twinsync backup 1\n"

func writeRecord(writer io.Writer, kind byte, data []byte) error {
	return transport.WriteFrame(writer, append([]byte{kind}, data...))
}

// serveBackup writes a backup of every site on this node. A replica that is not ready fails the backup if the plan
// places it here, and is left out otherwise.
func (n *Node) serveBackup(ctx context.Context, writer io.Writer) error {
	if _, err := io.WriteString(writer, backupMagic); err != nil {
		return err
	}
	topology := n.GetTopology()
	for _, group := range n.Groups() {
		err := group.Barrier(ctx)
		if site, _ := topology.FindSite(group.site); err != nil && !slices.Contains(site.Replicas, n.options.Name) {
			continue
		}
		if err == nil {
			err = group.writeBackup(writer)
		}
		if err != nil {
			return errors.Join(err, writeRecord(writer, recordError, []byte(err.Error())))
		}
	}
	return writeRecord(writer, recordEnd, nil)
}

// writeBackup writes the site as of one log position, which includes everything applied before the call.
func (g *Group) writeBackup(writer io.Writer) (err error) {
	var export *storage.Export
	done := make(chan struct{})
	g.node.run(func(now time.Duration) {
		g.node.core.Export(now, g.site, func(result *storage.Export, resultErr error) {
			export, err = result, resultErr
			close(done)
		})
	})
	<-done
	if err != nil {
		return err
	}
	for last := false; !last && err == nil; {
		var chunk []byte
		chunk, last, err = export.ReadChunk()
		if err == nil {
			err = writeRecord(writer, recordChunk, chunk)
		}
	}
	return errors.Join(err, export.Close())
}

// readBackup passes each chunk of a complete backup to handleChunk.
func readBackup(reader io.Reader, handleChunk func([]byte) error) error {
	magic := make([]byte, len(backupMagic))
	if _, err := io.ReadFull(reader, magic); err != nil || string(magic) != backupMagic {
		return errors.Join(errors.New("the input is not a twinsync backup of version 1"), err)
	}
	for {
		record, err := transport.ReadFrame(reader, core.MaxMessageBytes)
		switch {
		case err != nil:
			return fmt.Errorf("the backup is incomplete: %w", err)
		case len(record) == 1 && record[0] == recordEnd:
			return nil
		case len(record) > 0 && record[0] == recordError:
			return fmt.Errorf("the node could not complete the backup: %s", record[1:])
		case len(record) == 0 || record[0] != recordChunk:
			return errors.New("the backup is corrupt: a record's kind is unknown")
		}
		if err := handleChunk(record[1:]); err != nil {
			return err
		}
	}
}

// ListBackupSites reads a backup and returns the names of its sites. After an error, those are the ones read so far.
func ListBackupSites(backup io.Reader) (sites []string, err error) {
	err = readBackup(bufio.NewReader(backup), func(chunk []byte) error {
		if site, isHeader := storage.ParseChunkSite(chunk); isHeader {
			sites = append(sites, site)
		}
		return nil
	})
	return sites, err
}

// FetchBackup writes a backup of the running node that credential belongs to, which listens for
// peers at address, and returns its sites: at least one. The node keeps serving meanwhile.
func FetchBackup(ctx context.Context, credential *pki.Credential, address string, writer io.Writer) ([]string, error) {
	connection, err := transport.OpenStream(ctx, credential, credential.Node, address)
	if err != nil {
		return nil, fmt.Errorf("connect to node %s, which must be running: %w", credential.Node, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	sites, err := ListBackupSites(io.TeeReader(connection, writer))
	if err == nil && len(sites) == 0 {
		err = fmt.Errorf("node %s holds no site; take the backup on a twin that `twinsync status` lists for the site",
			credential.Node)
	}
	return sites, err
}
