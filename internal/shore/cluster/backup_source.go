package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
)

const (
	maxStreamHeaderBytes = 64 << 10
	// lastBackupName is an empty file that is created anew after each complete backup of the deployment.
	lastBackupName = "last-backup"
)

// serveCheckpoint writes a frame with the site's epoch or an error, as encodeAnswer does, and then a backup of the site
// without its sealed files.
func (n *Node) serveCheckpoint(ctx context.Context, site string, writer io.Writer) error {
	export, epoch, err := n.beginCheckpoint(ctx, site)
	headerErr := transport.WriteFrame(writer, encodeAnswer(wire.AppendUint64(nil, epoch), err))
	if err != nil {
		return errors.Join(err, headerErr)
	}
	_, magicErr := io.WriteString(writer, backupMagic)
	if err := errors.Join(headerErr, magicErr, writeExport(writer, export)); err != nil {
		return errors.Join(err, writeRecord(writer, recordError, []byte(err.Error())))
	}
	return writeRecord(writer, recordEnd, nil)
}

func (n *Node) beginCheckpoint(ctx context.Context, site string) (_ *storage.Export, epoch uint64, _ error) {
	group := n.Group(site)
	if group == nil {
		return nil, 0, fmt.Errorf("it has no replica of site %q", site)
	} else if err := group.checkBackupSource(ctx); err != nil {
		return nil, 0, err
	}
	return group.beginExport()
}

func (n *Node) getLastBackupPath() string {
	return n.options.FS.PathJoin(n.options.DataDirectory, lastBackupName)
}

func (n *Node) recordBackup() error {
	file, err := n.options.FS.Create(n.getLastBackupPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// GetBackupAge returns the time since a BackupWriter last told this node of a complete backup.
func (n *Node) GetBackupAge() (time.Duration, error) {
	info, err := n.options.FS.Stat(n.getLastBackupPath())
	if err != nil {
		return 0, err
	}
	return time.Since(info.ModTime()), nil
}
