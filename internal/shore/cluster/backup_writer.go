package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
	"twinsync.example/twinsync/internal/shore/store"
)

// BackupWriter adds a backup of every site of a running deployment to a directory.
type BackupWriter struct {
	Directory BackupDirectory
	// Credential is that of any twin of Topology.
	Credential *pki.Credential
	Topology   config.Topology
	// KeepCount is the number of a site's checkpoints that stay of its present epoch, at least 1. Those of other epochs
	// all stay, so that a deployment which has lost its data cannot replace its own backup.
	KeepCount int
}

// SiteBackup is the result of one site.
type SiteBackup struct {
	Site string
	// IsPlanned is false for a removed site, whose failure does not fail the backup.
	IsPlanned bool
	// Err says why the site has no new checkpoint, or old ones remain.
	Err error
	// Node is the source.
	Node string
	// CopiedBytes counts the checkpoint and the new files.
	CopiedBytes             int64
	NewFileCount, FileCount int
	// LostNames is CheckpointFiles.LostNames.
	LostNames []string
	// RepairedNames holds the files that were damaged in the directory, and have been copied again.
	RepairedNames []string
	// OtherEpochCheckpoints holds the checkpoints that only an operator deletes.
	OtherEpochCheckpoints []Checkpoint
}

// Write passes the result of each site to report. If no planned site has failed, it tells the twins of the backup.
func (w BackupWriter) Write(ctx context.Context, report func(SiteBackup)) error {
	if err := atomicfile.CreateDirectory(filepath.Join(w.Directory.Path, sitesDirectoryName)); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(w.Directory.Path, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock %s (no other backup may be writing it): %w", w.Directory.Path, err)
	}
	defer func() { _ = lock.Close() }() // it holds no data
	stored := w.Topology.WithCatalog()
	var failedSites []string
	for index, site := range stored.ListStoredSites() {
		result := w.writeSite(ctx, site)
		if result.IsPlanned = index < len(stored.Sites); result.IsPlanned && result.Err != nil {
			failedSites = append(failedSites, site.Name)
		}
		report(result)
	}
	if len(failedSites) > 0 {
		return fmt.Errorf("the backup has failed for the sites %q, whose earlier backups remain", failedSites)
	}
	ReportBackup(ctx, w.Credential, w.Topology.Nodes)
	return nil
}

func (w BackupWriter) ask(ctx context.Context, node config.Node, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	return transport.Ask(ctx, w.Credential, node.Name, node.PeerAddress, request)
}

// writeSite tries this machine's twin first, and then the site's other replicas. The controller can have moved those to
// any twin. Each attempt keeps the files of the earlier ones.
func (w BackupWriter) writeSite(ctx context.Context, site config.Site) SiteBackup {
	result := SiteBackup{Site: site.Name}
	names := slices.Clone(site.Replicas)
	for _, node := range w.Topology.Nodes {
		if w.Topology.Controller.IsEnabled() && !slices.Contains(names, node.Name) {
			names = append(names, node.Name)
		}
	}
	if index := slices.Index(names, w.Credential.Node); index > 0 {
		names[0], names[index] = names[index], names[0]
	}
	for _, name := range names {
		node, _ := w.Topology.FindNode(name)
		epoch, err := w.writeCheckpoint(ctx, node, &result)
		if err == nil {
			result.Node, result.Err = name, nil
			result.OtherEpochCheckpoints, result.Err = w.deleteObsolete(&result, epoch)
			break
		}
		result.Err = errors.Join(result.Err, fmt.Errorf("from %s: %w", name, err))
	}
	return result
}

// writeCheckpoint gives the checkpoint its name only once all of its files are durable.
func (w BackupWriter) writeCheckpoint(
	ctx context.Context, node config.Node, result *SiteBackup,
) (epoch string, _ error) {
	files, takenAt := w.Directory.getFiles(result.Site), time.Now().UTC()
	if err := atomicfile.CreateDirectory(files.Directory); err != nil {
		return "", err
	}
	// A restore takes the last name, also after this machine's clock was set back.
	if checkpoints, _ := w.Directory.listCheckpoints(result.Site); len(checkpoints) > 0 {
		if next := checkpoints[len(checkpoints)-1].Time.Add(time.Millisecond); takenAt.Before(next) {
			takenAt = next
		}
	}
	connection, err := transport.OpenNamedStream(ctx, w.Credential, node.Name, node.PeerAddress, result.Site)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	header, err := parseAnswer(transport.ReadFrame(connection, maxStreamHeaderBytes))
	if err != nil {
		return "", err
	}
	epoch = fmt.Sprintf("%016x", wire.NewReader(header).ReadUint64())
	path := filepath.Join(files.Directory, takenAt.Format(checkpointTimeLayout)+"-"+epoch+".backup")
	return epoch, atomicfile.Stream(path, 0o600, func(writer io.Writer) error {
		chunks, err := checkChunks(func(handleChunk func([]byte) error) error {
			return readSiteBackup(io.TeeReader(connection, writer), result.Site, func(chunk []byte) error {
				result.CopiedBytes += int64(len(chunk))
				return handleChunk(chunk)
			})
		})
		if err != nil {
			return err
		}
		listed, err := w.Directory.listCheckpointFiles(result.Site, chunks)
		if err != nil {
			return err
		}
		result.FileCount, result.LostNames = len(listed.Names), listed.LostNames
		return w.fetchFiles(ctx, node, listed.Names, result)
	})
}

// fetchFiles fetches the files that the directory lacks, and then those that fail their verification. It takes the
// oldest first, because retention is about to unlink those.
func (w BackupWriter) fetchFiles(ctx context.Context, node config.Node, names []string, result *SiteBackup) error {
	files, limiter := w.Directory.getFiles(result.Site), newFetchLimiter()
	present, err := files.ListDirectory()
	if err != nil {
		return err
	}
	readPart := func(name string, offset int64) ([]byte, error) {
		part, err := parseAnswer(w.ask(ctx, node, appendPartRequest(result.Site, name, offset)))
		result.CopiedBytes += int64(len(part))
		return part, errors.Join(err, limiter.WaitN(ctx, len(part)))
	}
	for _, expectsFile := range []bool{false, true} {
		for _, name := range names {
			if _, isPresent := slices.BinarySearch(present, name); isPresent != expectsFile ||
				isPresent && w.Directory.verifyFile(result.Site, name) == nil {
				continue
			}
			if err := files.Fetch(name, readPart); err != nil {
				return fmt.Errorf("fetch %s: %w", name, err)
			}
			if result.NewFileCount++; expectsFile {
				result.RepairedNames = append(result.RepairedNames, name)
			}
		}
	}
	return nil
}

// deleteObsolete deletes the surplus checkpoints of epoch, and then the files that no checkpoint lists. The last one
// from before the loss of a file stays while later ones lack that: it can have the file's predecessor.
func (w BackupWriter) deleteObsolete(result *SiteBackup, epoch string) (otherEpochs []Checkpoint, _ error) {
	files := w.Directory.getFiles(result.Site)
	checkpoints, err := w.Directory.listCheckpoints(result.Site)
	if err != nil {
		return nil, err
	}
	keptCount, isListed, lostNames := 0, map[string]bool{}, result.LostNames
	for _, checkpoint := range slices.Backward(checkpoints) {
		chunks, readErr := checkChunks(checkpoint.read)
		if checkpoint.Epoch != epoch {
			otherEpochs = append(otherEpochs, checkpoint)
		} else {
			lostCount := len(lostNames)
			if readErr == nil {
				lostNames = store.IntersectNames(lostNames, chunks.LostNames)
			}
			if keptCount++; keptCount > w.KeepCount && len(lostNames) == lostCount {
				err = errors.Join(err, os.Remove(checkpoint.Path))
				continue
			}
		}
		for _, name := range append(chunks.FileNames, filepath.Base(checkpoint.Path)) {
			isListed[name] = true
		}
		err = errors.Join(err, readErr)
	}
	present, listErr := files.ListDirectory()
	if err := errors.Join(err, listErr, store.SyncDirectory(files.FS, files.Directory)); err != nil {
		return otherEpochs, fmt.Errorf("the new backup is complete, but the old files stay: %w", err)
	}
	for _, name := range present {
		// That includes the temporary files of an interrupted backup.
		if !isListed[name] && (strings.Contains(name, ".sst") || strings.Contains(name, ".backup")) {
			err = errors.Join(err, os.Remove(filepath.Join(files.Directory, name)))
		}
	}
	return otherEpochs, err
}
