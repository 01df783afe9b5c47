package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	sitesDirectoryName, catalogDirectoryName = "sites", "catalog"
	checkpointTimeLayout                     = "20060102T150405.000Z"
)

var checkpointPattern = regexp.MustCompile(`^(\d{8}T\d{6}\.\d{3}Z)-([0-9a-f]{16})\.backup$`)

// BackupDirectory holds backups of all sites. Each site has a subdirectory with its sealed files, which its checkpoints
// share.
type BackupDirectory struct {
	Path string
	// Before, unless it is zero, hides the checkpoints from that time on from a restore.
	Before time.Time
	// DefersFiles makes a restore leave the sealed files to the node, which copies and verifies them while it serves.
	DefersFiles bool
}

// Checkpoint is a backup of one site without its sealed files.
type Checkpoint struct {
	Site, Path string
	Time       time.Time
	// Epoch is the site's, in hexadecimal.
	Epoch string
}

func (d BackupDirectory) getFiles(site string) *store.SealedDirectory {
	path := filepath.Join(d.Path, sitesDirectoryName, site)
	if site == topology.CatalogName {
		path = filepath.Join(d.Path, catalogDirectoryName)
	}
	return &store.SealedDirectory{FS: vfs.Default, Directory: path, MinFreeBytes: 2 * minFreeBytes}
}

// listCheckpoints returns the checkpoints of site, the oldest first.
func (d BackupDirectory) listCheckpoints(site string) (checkpoints []Checkpoint, _ error) {
	files := d.getFiles(site)
	names, err := files.ListDirectory()
	for _, name := range names {
		if match := checkpointPattern.FindStringSubmatch(name); match != nil {
			takenAt, parseErr := time.Parse(checkpointTimeLayout, match[1])
			checkpoints = append(checkpoints, Checkpoint{site, filepath.Join(files.Directory, name), takenAt, match[2]})
			err = errors.Join(err, parseErr)
		}
	}
	return checkpoints, err
}

// ListCheckpoints returns the checkpoints of each site that has any, the oldest first. The catalog counts as a site.
func (d BackupDirectory) ListCheckpoints() (bySite [][]Checkpoint, _ error) {
	sites, err := vfs.Default.List(filepath.Join(d.Path, sitesDirectoryName))
	if err != nil {
		return nil, fmt.Errorf("%s is not a backup directory: %w", d.Path, err)
	}
	slices.Sort(sites)
	for _, site := range append(sites, topology.CatalogName) {
		checkpoints, err := d.listCheckpoints(site)
		if err != nil {
			return nil, err
		} else if len(checkpoints) > 0 {
			bySite = append(bySite, checkpoints)
		}
	}
	if len(bySite) == 0 {
		return nil, fmt.Errorf("%s holds no complete backup of a site", d.Path)
	}
	return bySite, nil
}

// SelectCheckpoints returns those that a restore uses: the newest of each site.
func (d BackupDirectory) SelectCheckpoints() (selected []Checkpoint, _ error) {
	bySite, err := d.listVisibleCheckpoints()
	for _, checkpoints := range bySite {
		selected = append(selected, checkpoints[len(checkpoints)-1])
	}
	return selected, err
}

// listVisibleCheckpoints is ListCheckpoints without those that d.Before hides.
func (d BackupDirectory) listVisibleCheckpoints() (visible [][]Checkpoint, _ error) {
	bySite, err := d.ListCheckpoints()
	for _, checkpoints := range bySite {
		checkpoints = slices.DeleteFunc(checkpoints, func(checkpoint Checkpoint) bool {
			return !d.Before.IsZero() && !checkpoint.Time.Before(d.Before)
		})
		if len(checkpoints) > 0 {
			visible = append(visible, checkpoints)
		}
	}
	return visible, err
}

// read passes the checkpoint's chunks to handleChunk.
func (c Checkpoint) read(handleChunk func([]byte) error) error {
	file, err := os.Open(c.Path)
	if err != nil {
		return err
	}
	if err := errors.Join(readSiteBackup(file, c.Site, handleChunk), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", c.Path, err)
	}
	return nil
}

// readSiteBackup passes the chunks of a backup of site alone to handleChunk.
func readSiteBackup(reader io.Reader, site string, handleChunk func([]byte) error) error {
	isFirst := true
	return readBackup(bufio.NewReader(reader), ignoreOmission, func(chunk []byte) error {
		if found, _ := storage.ParseChunkSite(chunk); isFirst && found != site {
			return fmt.Errorf("the backup is of site %q, not of %q", found, site)
		}
		isFirst = false
		return handleChunk(chunk)
	})
}

// checkChunks checks the chunks of one site that readChunks supplies, and returns their reader.
func checkChunks(readChunks func(handleChunk func([]byte) error) error) (*storage.ChunkReader, error) {
	chunks := new(storage.ChunkReader)
	err := readChunks(chunks.CheckChunk)
	if err == nil && !chunks.IsComplete() {
		err = errEndsInsideSite
	}
	return chunks, err
}

// CheckpointFiles holds the sealed files that a checkpoint lists.
type CheckpointFiles struct {
	// Names holds those that the backup directory must have.
	Names []string
	// LostNames holds those that no twin had, and of which the directory has no intact copy either.
	LostNames []string
}

func (d BackupDirectory) listCheckpointFiles(site string, chunks *storage.ChunkReader) (CheckpointFiles, error) {
	presentNames, err := d.getFiles(site).ListDirectory()
	intactNames := slices.DeleteFunc(store.IntersectNames(chunks.LostNames, presentNames), func(name string) bool {
		return isFileDamage(d.verifyFile(site, name))
	})
	names, lostNames := chunks.SplitFileNames(intactNames)
	return CheckpointFiles{names, lostNames}, err
}

func (d BackupDirectory) verifyFile(site, name string) error {
	return store.VerifyFile(vfs.Default, filepath.Join(d.getFiles(site).Directory, name), name)
}

// isFileDamage reports whether err, from the reading of a file in a backup directory, means that its content is gone.
// Of the operating system's errors, only a missing file and a failed medium do.
func isFileDamage(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return err != nil && (!isSystemError || errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EIO))
}

// Verify checks every checksum of one site's checkpoints and of their files. It passes each checkpoint to report, with
// its files and the reasons why it cannot be restored.
func (d BackupDirectory) Verify(checkpoints []Checkpoint, report func(Checkpoint, CheckpointFiles, error)) {
	fileErrors := map[string]error{}
	for _, checkpoint := range checkpoints {
		chunks, err := checkChunks(checkpoint.read)
		files, listErr := d.listCheckpointFiles(checkpoint.Site, chunks)
		for _, name := range files.Names {
			if _, isVerified := fileErrors[name]; !isVerified {
				fileErrors[name] = d.verifyFile(checkpoint.Site, name)
			}
			err = errors.Join(err, fileErrors[name])
		}
		report(checkpoint, files, errors.Join(err, listErr))
	}
}
