package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// PublishOptions modify Publish.
type PublishOptions struct {
	// Devices, if set, is a list of patterns, DEVICE or SITE/DEVICE. The other devices keep what they have.
	Devices []string
	// Overwrite is the number of a revision from another directory that may be replaced, or 0.
	Overwrite uint64
	// Write confirms and writes a change of the directory, which an undo and an overwrite make.
	Write func(*deploy.Change) error
}

// getRevision returns the revision in force, or nil. It asks for the journal first, whose short timeout skips a twin
// that is paused.
func (c *Connection) getRevision(ctx context.Context) (_ *revision.Revision, journal []*apiv1.RolloutEntry, _ error) {
	var data []byte
	err := c.askCatalog(ctx, transferTimeout, func(ctx context.Context, twin twinClient) error {
		query, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		rollout, err := twin.GetRollout(query, &apiv1.GetRolloutRequest{})
		if err != nil {
			return err
		} else if rollout.CatalogError != "" {
			return errors.New(rollout.CatalogError)
		}
		response, err := twin.GetRevision(ctx, &apiv1.GetRevisionRequest{})
		journal, data = rollout.Journal, response.GetRevision()
		return err
	})
	if err != nil || len(data) == 0 {
		return nil, nil, err
	}
	inForce, err := revision.Parse(data, c.applied.Verifier)
	return inForce, journal, err
}

// checkKnown fails if inForce, which may be nil, is somebody else's work, unless that is to be overwritten.
func (c *Connection) checkKnown(inForce *revision.Revision, overwrite uint64) (isKnown bool, _ error) {
	if inForce == nil || slices.Equal(inForce.Signed, c.applied.Revision.Signed) ||
		inForce.Number != c.applied.Revision.Number && c.applied.IsKnown(inForce.Number) {
		return true, nil
	} else if overwrite == inForce.Number {
		return false, nil
	}
	return false, fmt.Errorf("revision %d of %s is in force, and is not from %s; work in that person's directory, "+
		"or put their changes in your plan, run `twinsync apply`, and add --overwrite %[1]d",
		inForce.Number, inForce.Author, c.options.Directory)
}

// Publish brings the content of the applied revision into force, and returns the number under which it is.
func (c *Connection) Publish(ctx context.Context, options PublishOptions) (uint64, error) {
	isSelected, err := parseDevicePatterns(options.Devices)
	if err != nil {
		return 0, err
	}
	inForce, _, err := c.getRevision(ctx)
	if err != nil {
		return 0, err
	}
	isKnown, err := c.checkKnown(inForce, options.Overwrite)
	if err == nil && !isKnown {
		err = c.applyEarlier(c.applied.Revision.Plan, inForce, false, options.Write)
	}
	if err != nil {
		return 0, err
	}
	next := c.applied.Revision
	switch {
	case inForce == nil && isSelected != nil:
		return 0, errors.New("no revision is in force yet, so the first rollout has to include every device")
	// A revision for some devices is replaced even by equal content, because undo and rotate need one for all.
	case inForce != nil && inForce.Devices == "" && isSelected == nil && c.hasSameContent(inForce):
		return inForce.Number, nil
	case isSelected != nil || next.CheckSuccessorOf(inForce.GetNumber()) != nil:
		if next, err = c.applied.Renew(inForce, strings.Join(options.Devices, ","), isSelected); err != nil {
			return 0, err
		}
	}
	return next.Number, c.publish(ctx, next)
}

// hasSameContent reports whether inForce gives every node what the applied revision does, and is not older.
func (c *Connection) hasSameContent(inForce *revision.Revision) bool {
	present, presentErr := inForce.NewDraft(c.applied.Verifier)
	applied, err := c.applied.Revision.NewDraft(c.applied.Verifier)
	return presentErr == nil && err == nil && inForce.Number >= c.applied.Revision.Number && present.IsEqual(applied)
}

// Undo brings the last other plan that all devices had into force again, and returns its new number.
func (c *Connection) Undo(ctx context.Context, options PublishOptions) (uint64, error) {
	inForce, journal, err := c.getRevision(ctx)
	if err != nil {
		return 0, err
	}
	if _, err := c.checkKnown(inForce, options.Overwrite); err != nil {
		return 0, err
	}
	for _, entry := range slices.Backward(journal) {
		if entry.Devices != "" || entry.Plan == inForce.Plan && inForce.Devices == "" {
			continue
		}
		if err := c.applyEarlier(entry.Plan, inForce, true, options.Write); err != nil {
			return 0, err
		}
		return c.applied.Revision.Number, c.publish(ctx, c.applied.Revision)
	}
	return 0, errors.New("the journal has no earlier plan to return to")
}

// applyEarlier makes a successor of inForce with the plan of planNumber the applied revision.
func (c *Connection) applyEarlier(
	planNumber uint64, inForce *revision.Revision, isUndo bool, write func(*deploy.Change) error,
) error {
	change, err := deploy.PrepareEarlier(c.options.Directory, planNumber, inForce, isUndo)
	if err == nil {
		err = write(change)
	}
	if err == nil {
		c.applied.Revision = change.Revision
	}
	return err
}

func (c *Connection) publish(ctx context.Context, next *revision.Revision) error {
	request := &apiv1.PublishRevisionRequest{Revision: next.Encode()}
	return c.askCatalog(ctx, transferTimeout, func(ctx context.Context, twin twinClient) error {
		_, err := twin.PublishRevision(ctx, request)
		return err
	})
}

// parseDevicePatterns returns nil for an empty list.
func parseDevicePatterns(texts []string) (isSelected func(site, device string) bool, _ error) {
	if len(texts) == 0 {
		return nil, nil
	}
	var globs [][2]pattern.Glob
	for _, text := range texts {
		site, device, hasSite := strings.Cut(strings.TrimSpace(text), "/")
		if !hasSite {
			site, device = "*", site
		}
		if site == "" || device == "" || strings.Contains(device, "/") {
			return nil, fmt.Errorf("--devices is %q; expected DEVICE or SITE/DEVICE, in which * matches any text", text)
		}
		globs = append(globs, [2]pattern.Glob{pattern.Glob(site), pattern.Glob(device)})
	}
	return func(site, device string) bool {
		return slices.ContainsFunc(globs, func(glob [2]pattern.Glob) bool {
			return glob[0].Match(site) && glob[1].Match(device)
		})
	}, nil
}
