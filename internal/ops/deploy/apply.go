package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
)

const (
	authorityName       = "authority.pem"
	clientAuthorityName = "ca.pem"
	unreportedName      = ".unreported-changes"
	// concurrentWriteCount lets the syncs of the nodes' files overlap.
	concurrentWriteCount = 16
)

// Result lists the effects of a change.
type Result struct {
	// Changed holds the relative paths of the node directories and clients' files that differ.
	Changed []string
	// Local holds those of Changed in which more differs than a rollout carries.
	Local []string
	// Revoked holds the nodes and tokens whose secrets are revoked.
	Revoked []string
	// Warnings names the ignored columns of the channel lists.
	Warnings []string
	// Irreversible describes each effect that deletes data, or revokes a secret that was not named.
	Irreversible []string
}

// Change is an update of a deployment directory that is validated but not yet written.
type Change struct {
	Result
	// Revision is what the directory holds after Write.
	Revision  *revision.Revision
	directory string
	// files maps the relative path of each file that differs to its new content.
	files map[string][]byte
	state state
	// interimState is the previous state with the new revocations. It precedes the files if savesInterimState.
	interimState      state
	savesInterimState bool
	// obsoletePath, if set, is removed last.
	obsoletePath string
}

// Create writes a new deployment into directory, which must be empty or absent. channelLists maps
// a relative path that plan names to the file to copy there. An invalid plan writes nothing.
func Create(directory string, plan *Plan, channelLists map[string]string) (Result, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return Result{}, fmt.Errorf("%s is not empty; to change a deployment, edit its %s and run `twinsync apply`",
			directory, PlanName)
	}
	authority, authorityText, err := pki.NewAuthority()
	if err != nil {
		return Result{}, err
	}
	renderer := newRenderer(authority, state{}, nil)
	renderer.files[authorityName] = authorityText
	if err := renderer.addYAML(PlanName, plan); err != nil {
		return Result{}, err
	}
	for _, site := range plan.Sites {
		for index := range site.Devices {
			group := &site.Devices[index]
			source := channelLists[group.Channels]
			renderer.files[group.Channels], err = os.ReadFile(source)
			if err != nil {
				return Result{}, fmt.Errorf("read channel list: %w", err)
			}
			group.Channels = source
		}
	}
	if err := plan.Complete("."); err != nil {
		return Result{}, err
	}
	change, err := renderer.prepare(directory, plan)
	if err != nil {
		return Result{}, err
	}
	return change.writeForCaller()
}

// Prepare returns the change that brings the files in directory up to date with its plan. It revokes the
// secrets of nodes and tokens that left the plan, and replaces those in replaced. It writes nothing.
func Prepare(directory string, replaced []string) (*Change, error) {
	var plan Plan
	if err := config.Load(filepath.Join(directory, PlanName), &plan); err != nil {
		return nil, err
	}
	r, err := loadRenderer(directory, replaced)
	if err != nil {
		return nil, err
	}
	for _, name := range replaced {
		_, isNode := r.previous.Credentials[name]
		_, isToken := r.previous.TokenHashes[name]
		if !isNode && !isToken {
			return nil,
				fmt.Errorf(
					"%q is not a node or token of this deployment; expected a path such as twin-1, SITE/DEVICE "+
						"or NAME.token", name)
		}
	}
	return r.prepare(directory, &plan)
}

// Apply is Prepare and Write, for a caller that needs no confirmation.
func Apply(directory string, replaced []string) (Result, error) {
	change, err := Prepare(directory, replaced)
	if err != nil {
		return Result{}, err
	}
	return change.writeForCaller()
}

// prepare renders every file in memory, so that an invalid plan changes nothing.
func (r *renderer) prepare(directory string, plan *Plan) (*Change, error) {
	if err := r.render(plan); err != nil {
		return nil, err
	}
	signed, err := r.signRevision(directory)
	if err != nil {
		return nil, err
	}
	r.next.Topology.Generation, r.next.Revisions = signed.Number, r.previous.Revisions
	r.next.addKnownRevision(signed)
	change := &Change{Revision: signed, directory: directory, files: map[string][]byte{}, state: r.next}
	if err := r.addRevisionFiles(directory, signed); err != nil {
		return nil, err
	}
	// A change of the local keys alone makes no revision, and a rotation must still render it.
	if r.earlierPlan == 0 {
		if err := archivePlan(change.files, plan, signed.Plan); err != nil {
			return nil, err
		}
	}
	r.archiveRevocations(change.files, signed.Number)
	change.Warnings, change.interimState = r.warnings, r.previous
	change.interimState.Revoked, change.interimState.RevokedRoles = r.next.Revoked, r.next.RevokedRoles
	change.interimState.RevokedSites = r.next.RevokedSites
	change.savesInterimState = len(r.revoked) > 0 || r.isRotation
	change.Revoked, change.Irreversible = r.revoked, r.listIrreversible()
	for _, path := range slices.Sorted(maps.Keys(r.files)) {
		existing, err := os.ReadFile(filepath.Join(directory, path))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if bytes.Equal(existing, r.files[path]) {
			continue
		}
		change.files[path] = r.files[path]
		switch node, name := filepath.Dir(path), filepath.Base(path); {
		case node != "." && (name == revisionName || name == channelsName):
			change.Changed = append(change.Changed, node)
		case node != ".":
			change.Local = append(change.Local, node)
		case filepath.Ext(path) == tokenExtension || path == clientAuthorityName && existing != nil:
			change.Local = append(change.Local, path)
		}
	}
	unreported, err := r.listUnreported(directory)
	change.Local = slices.Compact(slices.Sorted(slices.Values(append(change.Local, unreported...))))
	change.Changed = slices.Compact(slices.Sorted(slices.Values(append(change.Changed, change.Local...))))
	// Only deploy/install reads an identity, so a new one is no change that a node needs.
	for node, name := range r.nodeNames {
		path, identity := filepath.Join(node, identityName), fmt.Appendln(nil, name)
		if existing, _ := os.ReadFile(filepath.Join(directory, path)); !bytes.Equal(existing, identity) {
			change.files[path] = identity
		}
	}
	return change, err
}

// listUnreported returns the elements of an interrupted run's Result.Changed that are still planned.
func (r *renderer) listUnreported(directory string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(directory, unreportedName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(name string) bool {
		_, isNode := r.next.Credentials[name]
		_, isToken := r.next.TokenHashes[name]
		return !isNode && !isToken && name != clientAuthorityName
	}), err
}

// MarkReported follows Write once the operator has been told c.Changed. Until then, later runs list those paths too.
func (c *Change) MarkReported() error { return os.Remove(filepath.Join(c.directory, unreportedName)) }

// writeForCaller is Write for a caller that receives the result.
func (c *Change) writeForCaller() (Result, error) {
	if err := c.Write(); err != nil {
		return c.Result, err
	}
	return c.Result, c.MarkReported()
}

// Write records the revocations, and writes the secrets, the revisions and configurations that refer to them, and the
// state, so that the next run completes an interrupted one.
func (c *Change) Write() error {
	err := atomicfile.Write(filepath.Join(c.directory, unreportedName), []byte(strings.Join(c.Changed, "\n")))
	if err != nil {
		return err
	}
	if c.savesInterimState {
		if err := config.Save(filepath.Join(c.directory, stateName), &c.interimState); err != nil {
			return err
		}
	}
	phaseByName := map[string]int{revisionName: 1, configName: 2}
	for phase := range len(phaseByName) + 1 {
		var writes errgroup.Group
		writes.SetLimit(concurrentWriteCount)
		for path, content := range c.files {
			if phaseByName[filepath.Base(path)] == phase {
				writes.Go(func() error { return atomicfile.Write(filepath.Join(c.directory, path), content) })
			}
		}
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	if err := config.Save(filepath.Join(c.directory, stateName), &c.state); err != nil || c.obsoletePath == "" {
		return err
	}
	return os.Remove(filepath.Join(c.directory, c.obsoletePath))
}
