package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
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

// serveBackup writes a backup of every site on this node.
func (n *Node) serveBackup(ctx context.Context, writer io.Writer) error {
	if _, err := io.WriteString(writer, backupMagic); err != nil {
		return err
	}
	for _, group := range n.Groups() {
		if err := group.writeBackup(ctx, writer); err != nil {
			return errors.Join(err, writeRecord(writer, recordError, []byte(err.Error())))
		}
	}
	return writeRecord(writer, recordEnd, nil)
}

// writeBackup writes the site as of one log position, which includes everything saved before the call.
func (g *Group) writeBackup(ctx context.Context, writer io.Writer) (err error) {
	if err := g.Barrier(ctx); err != nil {
		return err
	}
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

// FetchBackup writes a backup of the running node that credential belongs to, which listens for
// peers at address. The node keeps serving meanwhile.
func FetchBackup(ctx context.Context, credential *pki.Credential, address string, writer io.Writer) error {
	connection, err := transport.OpenStream(ctx, credential, credential.Node, address)
	if err != nil {
		return fmt.Errorf("connect to node %s, which must be running: %w", credential.Node, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return readBackup(bufio.NewReader(io.TeeReader(connection, writer)), func([]byte) error { return nil })
}
