package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
)

// CopyShore uses the operator's commands. The first replica is the source, since only it can restore.
func (s faultSite) CopyShore(action string) (faults.DiskCopy, error) {
	twins := s.listNodes(RoleTwin)
	if len(twins) == 0 {
		return faults.DiskCopy{}, fmt.Errorf("%s needs twins that this run has started", action)
	}
	source := twins[0]
	runCommand := func(subcommand, argument string) error {
		command := exec.Command(source.command[0], subcommand, "--config", s.getConfigPath(source.name), argument)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s on %s: %w: %s", subcommand, source.name, err, output)
		}
		return nil
	}
	wipeTwins := func() error { return runOnNodes(convertNodes(twins), faults.Node.WipeDisk) }
	if action == workload.ActionRecover {
		disk, err := source.CopyDisk()
		return faults.DiskCopy{
			Restore: func() error {
				return errors.Join(wipeTwins(), disk.Restore(), runCommand("recover", s.site.Name))
			},
			Discard: disk.Discard,
		}, err
	}
	backup, err := os.CreateTemp(s.getPath(), "backup-")
	if err != nil {
		return faults.DiskCopy{}, err
	}
	return faults.DiskCopy{
		Restore: func() error { return errors.Join(wipeTwins(), runCommand("restore", backup.Name())) },
		Discard: func() error { return os.Remove(backup.Name()) },
	}, errors.Join(backup.Close(), runCommand("backup", backup.Name()))
}
