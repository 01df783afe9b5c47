package cluster

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// stage implements Backup.
func (d BackupDirectory) stage(
	disk *storage.Disk, isSelected func(site string) bool,
) (imports []*storage.Import, _ error) {
	bySite, err := d.listVisibleCheckpoints()
	epochEnds := listEpochEnds(bySite)
	bySite = slices.DeleteFunc(bySite, func(checkpoints []Checkpoint) bool { return !isSelected(checkpoints[0].Site) })
	for _, checkpoints := range bySite {
		err = errors.Join(err, d.checkEpochChoice(checkpoints, epochEnds))
	}
	if err != nil {
		return nil, err
	}
	for _, checkpoints := range bySite {
		staged := disk.BeginImport()
		checkpoint, err := selectIntactCheckpoint(checkpoints)
		if err == nil {
			err = checkpoint.read(func(chunk []byte) error {
				_, err := staged.WriteChunk(chunk)
				return err
			})
		}
		if err == nil && !staged.IsComplete() {
			err = errEndsInsideSite
		}
		if err == nil {
			err = d.stageFiles(disk, staged)
		}
		if err != nil {
			return nil, fmt.Errorf("load the backup of site %s: %w", checkpoints[0].Site, err)
		}
		imports = append(imports, staged)
	}
	return imports, nil
}

// listEpochEnds returns, in ascending order, the time of each checkpoint that starts another epoch of its site, and one
// after all checkpoints. A backup stamps the sites in turn, so only such a time keeps each site's newest of an epoch.
func listEpochEnds(bySite [][]Checkpoint) (ends []time.Time) {
	var last time.Time
	for _, checkpoints := range bySite {
		for index, checkpoint := range checkpoints {
			if index > 0 && checkpoints[index-1].Epoch != checkpoint.Epoch {
				ends = append(ends, checkpoint.Time)
			}
			if checkpoint.Time.After(last) {
				last = checkpoint.Time
			}
		}
	}
	slices.SortFunc(ends, time.Time.Compare)
	return append(ends, last.Add(time.Millisecond))
}

// checkEpochChoice fails if one site's checkpoints are of several epochs, and d.Before is not set. The newest epoch can
// be that of twins which had started empty.
func (d BackupDirectory) checkEpochChoice(checkpoints []Checkpoint, epochEnds []time.Time) error {
	var choices []string
	for index, checkpoint := range checkpoints {
		if index == len(checkpoints)-1 || checkpoints[index+1].Epoch != checkpoint.Epoch {
			chunks, _ := checkChunks(checkpoint.read) // A restore reports the damage.
			end := epochEnds[len(epochEnds)-1]
			if index < len(checkpoints)-1 {
				end = epochEnds[slices.IndexFunc(epochEnds, checkpoint.Time.Before)]
			}
			choices = append(choices, fmt.Sprintf("--before %s for epoch %s, which lists %d sealed files",
				end.Format(time.RFC3339Nano), checkpoint.Epoch, len(chunks.FileNames)))
		}
	}
	if len(choices) == 1 || !d.Before.IsZero() {
		return nil
	}
	return fmt.Errorf("the backup holds several epochs of %s, and a later one can lack the history of an earlier one; "+
		"choose with\n  %s", checkpoints[0].Site, strings.Join(choices, "\n  "))
}

// selectIntactCheckpoint returns the newest of one site's checkpoints, or if that is damaged an earlier one of its
// epoch.
func selectIntactCheckpoint(checkpoints []Checkpoint) (_ Checkpoint, damage error) {
	for _, checkpoint := range slices.Backward(checkpoints) {
		if checkpoint.Epoch != checkpoints[len(checkpoints)-1].Epoch {
			break
		}
		_, err := checkChunks(checkpoint.read)
		if err == nil && damage != nil {
			slog.Warn("the newest backup is damaged, so an earlier one is restored", "site", checkpoint.Site,
				"time", checkpoint.Time, "error", damage)
		}
		if !isFileDamage(err) {
			return checkpoint, err
		}
		damage = errors.Join(damage, err)
	}
	return Checkpoint{}, damage
}

// stageFiles leaves out each file that is missing or damaged in the directory. The twins then count it as lost.
func (d BackupDirectory) stageFiles(disk *storage.Disk, staged *storage.Import) error {
	files := d.getFiles(staged.Site)
	listed, err := d.listCheckpointFiles(staged.Site, &staged.ChunkReader)
	if err != nil {
		return err
	}
	for _, name := range listed.Names {
		var damage error
		if d.DefersFiles {
			_, err = os.Stat(filepath.Join(files.Directory, name))
			damage = err
		} else if err = staged.FetchFile(name, files.ReadPart); err != nil {
			damage = d.verifyFile(staged.Site, name)
		}
		if isFileDamage(damage) {
			listed.LostNames = append(listed.LostNames, name)
		} else if err != nil {
			return err
		}
	}
	if warnOfOmittedFiles(staged.Site, listed.LostNames); d.DefersFiles {
		return addRestoreSource(disk.GetDirectory(), d.Path)
	}
	return nil
}

func warnOfOmittedFiles(site string, names []string) {
	if len(names) > 0 {
		slog.Warn("the backup has no intact copy of these sealed files, so reads that need them will fail; "+
			"copy them from another backup directory", "site", site, "files", names)
	}
}
