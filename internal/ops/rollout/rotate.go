package rollout

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/revision"
)

// ChangeOptions are those of a command that makes revisions.
type ChangeOptions struct {
	// Write writes a change of the directory.
	Write func(*deploy.Change) error
	// Timeout limits the wait for the connected nodes after each revision.
	Timeout time.Duration
	Output  io.Writer
}

// getOwnRevision returns the revision in force, which must be from this directory.
func (c *Connection) getOwnRevision(ctx context.Context) (*revision.Revision, error) {
	inForce, _, err := c.getRevision(ctx)
	if err == nil {
		_, err = c.checkKnown(inForce, 0)
	}
	return inForce, err
}

// publishChange writes and publishes change, and waits for the connected nodes.
func (c *Connection) publishChange(
	ctx context.Context, change *deploy.Change, options ChangeOptions,
) (*Progress, error) {
	if err := options.Write(change); err != nil {
		return nil, err
	}
	// The change can have replaced the authority.
	if err := c.loadDirectory(); err != nil {
		return nil, err
	}
	if err := c.publish(ctx, change.Revision); err != nil {
		return nil, err
	}
	return c.followProgress(ctx, change.Revision.Number, options.Timeout, options.Output)
}

// AddAuthority makes the nodes trust a new authority beside the present one, which the next Rotate replaces.
func (c *Connection) AddAuthority(ctx context.Context, options ChangeOptions) error {
	inForce, err := c.getOwnRevision(ctx)
	if err != nil {
		return err
	}
	change, err := deploy.PrepareNextAuthority(c.options.Directory, inForce)
	if err != nil {
		return err
	}
	progress, err := c.publishChange(ctx, change, options)
	if err != nil {
		return err
	}
	progress.PrintDifferences(options.Output)
	return progress.Check()
}

// Rotate begins or continues a rotation, and takes it as far as the connected nodes allow. It fails unless every node
// has completed it. The disks of acceptedNodes, which are named by their directories, may have been replaced.
func (c *Connection) Rotate(ctx context.Context, acceptedNodes []string, options ChangeOptions) error {
	inForce, err := c.getOwnRevision(ctx)
	if err != nil {
		return err
	}
	mayStart := inForce != nil && inForce.Rotation == 0
	// An interrupted run can have written its last step without publishing it.
	applied := c.applied.Revision
	if inForce != nil && applied.Plan == inForce.Plan && applied.Number > inForce.Number {
		if err := c.publish(ctx, applied); err != nil {
			return err
		}
		inForce = applied
	}
	progress, err := c.followProgress(ctx, inForce.GetNumber(), options.Timeout, io.Discard)
	for ; err == nil; mayStart = false {
		var step deploy.RotationStep
		step, err = deploy.AdvanceRotation(c.options.Directory, inForce, progress.listReports(acceptedNodes), mayStart)
		if err != nil {
			break
		} else if step.Change == nil {
			return reportObstacles(step.Obstacles, options.Output)
		}
		fmt.Fprintln(options.Output, step.Summary)
		inForce = step.Change.Revision
		progress, err = c.publishChange(ctx, step.Change, options)
	}
	return err
}

func (p *Progress) listReports(acceptedNodes []string) map[string]deploy.NodeReport {
	reports := map[string]deploy.NodeReport{}
	for _, node := range p.Nodes {
		node.report.IsAccepted = slices.Contains(acceptedNodes, node.Name)
		reports[node.Name] = node.report
	}
	return reports
}

func reportObstacles(obstacles map[string]string, output io.Writer) error {
	if len(obstacles) == 0 {
		return nil
	}
	namesByText := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(obstacles)) {
		namesByText[obstacles[node]] = append(namesByText[obstacles[node]], node)
	}
	for _, text := range slices.Sorted(maps.Keys(namesByText)) {
		fmt.Fprintf(output, "  %s: %s\n", strings.Join(namesByText[text], ", "), text)
	}
	return fmt.Errorf("the rotation waits for %d nodes, which keep their credentials; run this again once they are "+
		"connected, or replace their credentials with `twinsync apply --revoke`", len(obstacles))
}
