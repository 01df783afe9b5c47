package deploy

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
)

// holder is one node's element of revision.Manifest.Holders.
type holder struct {
	Serial    string     `json:"serial"`
	Host      string     `json:"host,omitempty"`
	Role      pki.Role   `json:"role,omitempty"`
	PublicKey binaryText `json:"public_key,omitempty"`
	Successor binaryText `json:"successor,omitempty"`
}

// addHolders lets a copy of the directory that has missed a change of a credential still revoke it.
func (r *renderer) addHolders() error {
	holders := map[string]holder{}
	for node, issued := range r.next.Credentials {
		holders[node] = holder{issued.Serial, issued.Host, issued.Role, issued.PublicKey, issued.Successor}
	}
	text, err := json.Marshal(holders)
	r.draft.Holders = r.draft.AddObject(text)
	return err
}

// readHolders returns the credentials that source names, by their nodes' directories. It is empty if source names none.
func readHolders(source *revision.Revision) map[string]issuedCredential {
	var holders map[string]holder
	if source != nil {
		text, _ := source.Read(source.Holders)
		_ = json.Unmarshal(text, &holders) // The authority has signed it, so only an absent one fails.
	}
	credentials := map[string]issuedCredential{}
	for node, h := range holders {
		credentials[node] = issuedCredential{
			Serial: h.Serial, Host: h.Host, Role: h.Role, PublicKey: h.PublicKey, Successor: h.Successor,
		}
	}
	return credentials
}

// mergeHolders makes s know of each credential in source, a revision that s has missed and whose revocations it has. It
// adopts one for a node that has no other valid one, and revokes the rest. It returns the nodes of both kinds.
func (s *state) mergeHolders(source *revision.Revision) (adopted, revoked []string) {
	holders := readHolders(source)
	for _, node := range slices.Sorted(maps.Keys(holders)) {
		foreign := holders[node]
		own, isKnown := s.Credentials[node]
		if !s.isRevoked(foreign.Serial) && (!isKnown || s.isRevoked(own.Serial) || own.Serial == foreign.Serial) {
			if own.Serial != foreign.Serial {
				s.Credentials[node], adopted = foreign, append(adopted, node)
			} else if foreign.Successor != "" {
				own.Successor = foreign.Successor
				s.Credentials[node] = own
			}
			continue
		}
		successor, _ := foreign.getSuccessor()
		for _, serial := range []string{foreign.Serial, successor.Serial} {
			if serial != "" && serial != own.Serial && !s.isRevoked(serial) {
				s.recordRevoked(node, serial, foreign.Role)
				revoked = append(revoked, node)
			}
		}
	}
	return adopted, slices.Compact(revoked)
}

// mergeForeignRevision prepares r to overwrite inForce, which is from another copy of directory and has settings.
func (r *renderer) mergeForeignRevision(directory string, inForce *revision.Revision, settings *config.Twin) error {
	s := &r.previous
	if inForce.Holders == "" {
		if err := r.checkUnknownHolders(directory, inForce, settings.Revoked); err != nil {
			return err
		}
	}
	adopted, revoked := s.mergeHolders(inForce)
	if r.revoked = append(r.revoked, revoked...); len(adopted) > 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("this directory lacks the present credentials of %s; "+
			"use `apply --revoke` before you install one of those nodes from it", summarizeNames(adopted)))
	}
	for _, token := range settings.Tokens {
		// Both copies have issued this token. The other's can be the one that `--revoke` was meant to end.
		file := token.Name + tokenExtension
		own, isKnown := s.TokenHashes[file]
		if isKnown && own != token.SHA256 && !s.isRevoked(own) && !s.isRevoked(token.SHA256) {
			s.recordRevoked(file, token.SHA256, roleToken)
			r.revoked = append(r.revoked, file)
		}
	}
	return s.mergeSpoolLimits(inForce, r.authority)
}

// mergeSpoolLimits takes the limits that the devices have under source.
func (s *state) mergeSpoolLimits(source *revision.Revision, verifier revision.Verifier) error {
	sites, err := source.ListSites(verifier)
	for name, site := range sites {
		for _, group := range site.Groups {
			var device config.Device
			if err := config.DecodePart(site, group.Settings, &device); err != nil {
				return err
			}
			for _, node := range group.Names {
				s.Spools[path.Join(name, node)] = resolveSpoolLimits(device.SpoolRetention, device.SpoolMaxBytes)
			}
		}
	}
	return err
}

func getArchivedRevocationsPath(number uint64) string {
	return path.Join(archiveName, fmt.Sprint(number, ".revoked"))
}

// archiveRevocations adds to files one line, with the serial number and the node, for each credential that the revision
// with number revokes.
func (r *renderer) archiveRevocations(files map[string][]byte, number uint64) {
	file := getArchivedRevocationsPath(number)
	for _, node := range r.revoked {
		if credential, isNode := r.previous.Credentials[node]; isNode {
			files[file] = fmt.Appendln(files[file], credential.Serial, node)
		}
	}
}

// checkUnknownHolders fails if directory has revoked a credential that the author of inForce, which names no holders,
// had already replaced. foreignRevoked holds that author's revocations.
func (r *renderer) checkUnknownHolders(directory string, inForce *revision.Revision, foreignRevoked []string) error {
	const remedy = "change the plan and roll it out from that copy, with this release"
	for _, number := range r.previous.Revisions {
		text, _ := os.ReadFile(filepath.Join(directory, getArchivedRevocationsPath(number))) // Most revoke nothing.
		for line := range strings.Lines(string(text)) {
			serial, node, _ := strings.Cut(strings.TrimSpace(line), " ")
			if !inForce.IsDescendedFrom(number) && slices.Contains(foreignRevoked, serial) {
				return fmt.Errorf("the credential of %s cannot be revoked here: another copy of the directory has "+
					"replaced it, and revision %d does not name the new one; %s", node, inForce.Number, remedy)
			}
		}
	}
	replaced := slices.DeleteFunc(slices.Sorted(maps.Keys(r.previous.Credentials)), func(node string) bool {
		return !slices.Contains(foreignRevoked, r.previous.Credentials[node].Serial)
	})
	if len(replaced) > 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("the credentials that another copy of the directory has given %s "+
			"stay valid until `twinsync rollout rotate --authority`", summarizeNames(replaced)))
	}
	return nil
}
