package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

const authorityName = "authority.pem"

// Result lists what Create or Apply did.
type Result struct {
	// Changed holds the relative paths of the node directories and tokens that were written.
	Changed []string
	// Revoked holds the nodes whose credentials were revoked.
	Revoked []string
}

// Create writes a new deployment into directory, which must be empty or absent. channelLists maps
// a relative path that plan names to the file to copy there. An invalid plan writes nothing.
func Create(directory string, plan *Plan, channelLists map[string]string) (Result, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return Result{}, fmt.Errorf("%s is not empty; to change a deployment, edit its %s and run `twinsync apply`", directory, PlanName)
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
			if renderer.files[group.Channels], err = os.ReadFile(source); err != nil {
				return Result{}, fmt.Errorf("read channel list: %w", err)
			}
			group.Channels = source
		}
	}
	if err := plan.Complete("."); err != nil {
		return Result{}, err
	}
	return renderer.run(directory, plan)
}

// Apply brings the files in directory up to date with its plan. It revokes the credentials of
// nodes that left the plan, and replaces those of the node directories and tokens in replaced.
func Apply(directory string, replaced []string) (Result, error) {
	var plan Plan
	if err := config.Load(filepath.Join(directory, PlanName), &plan); err != nil {
		return Result{}, err
	}
	authority, previous, err := loadState(directory)
	if err != nil {
		return Result{}, err
	}
	for _, name := range replaced {
		_, isNode := previous.Credentials[name]
		if _, isToken := previous.TokenHashes[name]; !isNode && !isToken {
			return Result{}, fmt.Errorf("%q is not a node or token of this deployment; expected a path such as twin-1, SITE/DEVICE or NAME.token", name)
		}
	}
	return newRenderer(authority, previous, replaced).run(directory, &plan)
}

// run renders every file in memory first, so that an invalid plan changes nothing. It writes the
// state last, so that the next run repeats an interrupted one.
func (r *renderer) run(directory string, plan *Plan) (Result, error) {
	if err := r.render(plan); err != nil {
		return Result{}, err
	}
	result := Result{Revoked: r.revokedNodes}
	for _, path := range slices.Sorted(maps.Keys(r.files)) {
		target := filepath.Join(directory, path)
		existing, err := os.ReadFile(target)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return Result{}, err
		}
		if bytes.Equal(existing, r.files[path]) {
			continue
		}
		if err := atomicfile.Write(target, r.files[path]); err != nil {
			return Result{}, err
		}
		if node := filepath.Dir(path); node != "." {
			result.Changed = append(result.Changed, node)
		} else if filepath.Ext(path) == tokenExtension {
			result.Changed = append(result.Changed, path)
		}
	}
	result.Changed = slices.Compact(result.Changed)
	return result, config.Save(filepath.Join(directory, stateName), &r.next)
}
