package deploy

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/user"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// revisionName holds the applied revision in a deployment directory, and a node's part of it in the node's.
	revisionName = "revision.signed"
	// archiveName is the directory with the plan and the channel lists of each applied revision.
	archiveName = "earlier-plans"
)

// addKnownRevision makes known, which may be nil, and its ancestors those of every later revision.
func (s *state) addKnownRevision(known *revision.Revision) {
	if known != nil {
		numbers := slices.Compact(slices.Sorted(slices.Values(
			slices.Concat(s.Revisions, known.Ancestors, []uint64{known.Number}))))
		s.Revisions = numbers[max(len(numbers)-revision.MaxAncestorCount, 0):]
	}
}

// newHeader returns the header of the next revision, whose content is new.
func (s *state) newHeader() revision.Header {
	number := slices.Max(append([]uint64{s.Topology.Generation}, s.Revisions...)) + 1
	// The state can be from a backup, so only the clock exceeds every number that nodes have seen.
	if number > 1 {
		number = max(number, uint64(time.Now().UnixMilli()))
	}
	return revision.Header{Number: number, Plan: number, Ancestors: s.Revisions, Author: getAuthor()}
}

// getAuthor leaves out what the system does not tell.
func getAuthor() string {
	host, _ := os.Hostname()
	if account, err := user.Current(); err == nil {
		return account.Username + "@" + host
	}
	return host
}

// signRevision returns the applied revision of directory if the draft equals it, and otherwise a new one.
func (r *renderer) signRevision(directory string) (*revision.Revision, error) {
	// An earlier release wrote none, and a damaged one is replaced.
	applied, _ := config.ReadRevision(filepath.Join(directory, revisionName), r.authority)
	if applied != nil && applied.Number == r.previous.Topology.Generation && r.earlierPlan == 0 {
		if draft, err := applied.NewDraft(r.authority); err == nil && draft.IsEqual(r.draft) {
			return applied, nil
		}
	}
	r.previous.addKnownRevision(applied)
	header := r.previous.newHeader()
	if r.earlierPlan != 0 {
		header.Plan, header.IsUndo = r.earlierPlan, r.isUndo
	}
	return r.draft.Sign(header, r.authority)
}

// addRevisionFiles gives each node its part of signed. A gateway or a device keeps a file with the same content.
func (r *renderer) addRevisionFiles(directory string, signed *revision.Revision) error {
	sites, err := signed.ListSites(r.authority)
	if err != nil {
		return err
	}
	r.files[revisionName] = signed.Encode()
	for node, name := range r.nodeNames {
		file, site := path.Join(node, revisionName), sites[name.Site]
		if name.Role == pki.RoleTwin {
			r.files[file] = r.files[revisionName]
			continue
		}
		part := site.SelectNode(name.Node)
		data := part.Encode()
		if name.Role == pki.RoleDevice && len(data) > protocol.MaxPayloadSize {
			return fmt.Errorf("the revision of %s takes %d bytes after compression, and the limit is %d", node,
				len(data), protocol.MaxPayloadSize)
		}
		existing, err := config.ReadRevision(filepath.Join(directory, file), r.authority)
		if err != nil || existing.Site != part.Site || !slices.Equal(existing.Revoked, part.Revoked) ||
			!maps.EqualFunc(existing.SelectNode(name.Node).Objects, part.Objects, slices.Equal) {
			r.files[file] = data
		}
	}
	return nil
}

func getArchivedPlanPath(number uint64) string {
	return path.Join(archiveName, strconv.FormatUint(number, 10)+".yaml")
}

// listArchivedLists returns the paths of the channel lists that archivePlan has added to directory.
func listArchivedLists(directory string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(directory), archiveName+"/*.csv") // The pattern is valid.
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

// archivePlan adds to files what PrepareEarlier needs in order to render plan again.
func archivePlan(files map[string][]byte, plan *Plan, number uint64) (err error) {
	archived := *plan
	archived.Sites = slices.Clone(plan.Sites)
	for siteIndex := range archived.Sites {
		groups := slices.Clone(archived.Sites[siteIndex].Devices)
		archived.Sites[siteIndex].Devices = groups
		for index := range groups {
			list, err := os.ReadFile(groups[index].Channels)
			if err != nil {
				return err
			}
			groups[index].Channels = fmt.Sprintf("%.16s.csv", revision.HashObject(list))
			files[path.Join(archiveName, groups[index].Channels)] = list
		}
	}
	files[getArchivedPlanPath(number)], err = config.Encode(&archived)
	return err
}
