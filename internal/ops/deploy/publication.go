package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
)

// Applied is what `apply` has left in a deployment directory for a rollout.
type Applied struct {
	Revision *revision.Revision
	// Topology is that of Revision.
	Topology config.Topology
	// Verifier checks the revisions of the deployment.
	Verifier revision.Verifier
	// Authority is nil if the directory lacks its key. Revision can then be delivered, but no other be made.
	Authority *pki.Authority
	// ClientAuthorityPath is that of the file for API clients.
	ClientAuthorityPath string
	directory           string
}

// LoadApplied reads the deployment in directory.
func LoadApplied(directory string) (_ *Applied, err error) {
	applied := &Applied{directory: directory, ClientAuthorityPath: filepath.Join(directory, clientAuthorityName)}
	trust, err := pki.LoadTrust(applied.ClientAuthorityPath)
	if err != nil {
		return nil, err
	}
	// The revision in force can be from before the end of the authority's rotation.
	former, _ := pki.ParseTrust([]byte(applied.loadKnownState().FormerAuthority))
	applied.Verifier = trust.Join(former)
	applied.Revision, err = config.ReadRevision(filepath.Join(directory, revisionName), applied.Verifier)
	if err != nil {
		return nil, fmt.Errorf("%w; run `twinsync apply` first", err)
	}
	var settings config.Twin
	if err := config.DecodePart(applied.Revision, applied.Revision.Settings, &settings); err != nil {
		return nil, err
	}
	applied.Topology = settings.Topology
	if applied.Authority, err = loadAuthority(directory); errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return applied, err
}

// loadKnownState returns an empty state for a directory that only delivers a revision.
func (a *Applied) loadKnownState() state {
	known := newState()
	_ = config.Load(filepath.Join(a.directory, stateName), &known)
	return known
}

// IsKnown reports whether the revision with number was made in, or has been merged into, this directory.
func (a *Applied) IsKnown(number uint64) bool {
	known := a.loadKnownState()
	known.addKnownRevision(a.Revision)
	return known.newHeader().IsDescendedFrom(number)
}

// Renew signs the content of a.Revision under a number above inForce, which must be known. With isSelected, each other
// device keeps its part of inForce; pattern describes that selection.
func (a *Applied) Renew(
	inForce *revision.Revision, pattern string, isSelected func(site, device string) bool,
) (*revision.Revision, error) {
	authority, known, err := loadState(a.directory)
	if err != nil {
		return nil, fmt.Errorf("this rollout needs a new revision, and so the authority's key: %w", err)
	}
	draft, err := a.Revision.NewDraft(a.Verifier)
	if err != nil {
		return nil, err
	}
	if isSelected != nil {
		previous, err := inForce.NewDraft(a.Verifier)
		if err != nil {
			return nil, err
		}
		if draft.HoldBack(previous, isSelected) == 0 {
			return nil, fmt.Errorf("the pattern %q matches no device of the plan; expected DEVICE or SITE/DEVICE, "+
				"in which * matches any text", pattern)
		} else if err := a.checkHeldBackRules(inForce, isSelected); err != nil {
			return nil, err
		}
	}
	known.addKnownRevision(a.Revision)
	known.addKnownRevision(inForce)
	header := known.newHeader()
	header.Plan, header.Devices = a.Revision.Plan, pattern
	renewed, err := draft.Sign(header, authority)
	if err != nil {
		return nil, err
	}
	known.addKnownRevision(renewed)
	return renewed, config.Save(filepath.Join(a.directory, stateName), &known)
}

// PrepareEarlier is Prepare for the plan and the channel lists that were applied as the revision with planNumber. The
// result succeeds inForce, and keeps its revocations.
func PrepareEarlier(directory string, planNumber uint64, inForce *revision.Revision, isUndo bool) (*Change, error) {
	r, plan, err := newEarlierRenderer(directory, planNumber, inForce)
	if err != nil {
		return nil, err
	}
	r.isUndo = isUndo
	return r.prepare(directory, plan)
}

func newEarlierRenderer(directory string, planNumber uint64, inForce *revision.Revision) (*renderer, *Plan, error) {
	var plan Plan
	if err := config.Load(filepath.Join(directory, getArchivedPlanPath(planNumber)), &plan); err != nil {
		return nil, nil, fmt.Errorf("the plan of revision %d is not in this directory: %w", planNumber, err)
	}
	r, err := loadRenderer(directory, nil)
	if err != nil {
		return nil, nil, err
	}
	var settings config.Twin
	if err := config.DecodePart(inForce, inForce.Settings, &settings); err != nil {
		return nil, nil, err
	}
	settings.Topology.Generation = inForce.Number
	settings.Retention = cmp.Or(settings.Retention, config.DefaultRetention)
	settings.AlarmRetention = config.ResolveAlarmRetention(settings.AlarmRetention,
		config.FindLongestRetention(settings.Retention, settings.SiteRetentions))
	r.previous.addRevoked(settings.Revoked...)
	if !r.previous.newHeader().IsDescendedFrom(inForce.Number) {
		if err := r.mergeForeignRevision(directory, inForce, &settings); err != nil {
			return nil, nil, err
		}
	}
	// What is in force counts, although this directory can have a higher number.
	r.previous.Topology.Generation = 0
	r.previous.addKnownRevision(inForce)
	r.previous.mergeTwin(&settings)
	r.earlierPlan = planNumber
	return r, &plan, nil
}
