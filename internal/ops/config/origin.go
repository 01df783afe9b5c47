package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
)

// cacheExtension follows a credential's path in that of the newest revision that the node has used.
const cacheExtension = ".revision"

// Origin says where a node's settings come from: its file, laid over its part of a revision.
type Origin struct {
	// FirstRevision is the file with the revision that came with the node's directory. Every other key of a file that
	// has this one overrides the revision. Without it, a revision replaces all keys but the local ones.
	FirstRevision string `yaml:"revision,omitempty"`
	// Standalone makes the node refuse every revision.
	Standalone bool `yaml:"standalone,omitempty"`

	// path is that of the file, or empty if the settings are from none.
	path  string
	inUse *revision.Revision
	// state describes inUse, and a higher revision on the node's disk that it cannot use.
	state protocol.RevisionState
	// lastUsed is the cached revision, unless hasDetachedCache. See Twin.isCacheDetached.
	lastUsed         *revision.Revision
	hasDetachedCache bool
	// unconfirmed is the installed revision of the settings from Twin.NewProvisional, and otherwise nil.
	unconfirmed *revision.Revision
}

// GetRevision returns the revision that the settings are from, or nil.
func (o *Origin) GetRevision() *revision.Revision { return o.inUse }

func (o *Origin) getOrigin() *Origin { return o }

// NodeFile is a *Twin, a *Gateway or a *Device.
type NodeFile interface {
	File
	getOrigin() *Origin
	getCredentialPath() string
	getRole() pki.Role
	// readPart fills the zero value with the part that source has for the node called name.
	readPart(source *revision.Revision, name pki.Name) error
}

// nodeLoader makes a node's settings from its file and any revision.
type nodeLoader struct {
	path string
	text []byte
	// credentialPath and firstPath are resolved. The latter can be empty.
	credentialPath, firstPath string
	isStandalone              bool
	role                      pki.Role
	// setTrust sets the rest. first is nil without firstPath, or after firstErr.
	verifier revision.Verifier
	name     pki.Name
	first    *revision.Revision
	firstErr error
}

// newNodeLoader leaves the file's own keys in file.
func newNodeLoader(path string, file NodeFile) (*nodeLoader, error) {
	text, err := readFile(path, file)
	if err != nil {
		return nil, err
	}
	origin := file.getOrigin()
	l := &nodeLoader{
		path: path, text: text, credentialPath: file.getCredentialPath(), firstPath: origin.FirstRevision,
		isStandalone: origin.Standalone, role: file.getRole(),
	}
	_ = ResolvePath("", &l.firstPath, filepath.Dir(path)) // Only an empty path is an error.
	_ = ResolvePath("", &l.credentialPath, filepath.Dir(path))
	origin.path = path
	return l, nil
}

// setTrust takes the verifier of the first and the cached revision.
func (l *nodeLoader) setTrust(verifier revision.Verifier, name pki.Name) {
	l.verifier, l.name = verifier, name
	if l.firstPath != "" {
		l.first, l.firstErr = ReadRevision(l.firstPath, verifier)
	}
}

func (l *nodeLoader) loadCredential() error {
	credential, err := pki.LoadRole(l.credentialPath, l.role)
	if err != nil {
		return err
	}
	// A node takes the new authority even from a revision that it refuses, so either file can have a former one.
	l.setTrust(credential.GetTrustWithRetired(), credential.Name)
	if l.first.GetNumber() > credential.GetAuthoritiesRevision() {
		// An outdated directory must not bring a retired authority back.
		l.first, l.firstErr = ReadRevision(l.firstPath, credential.Join(credential.InstalledTrust))
	}
	return nil
}

// ReadRevision verifies the revision in the file at path.
func ReadRevision(path string, verifier revision.Verifier) (*revision.Revision, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read revision: %w", err)
	}
	result, err := revision.Parse(data, verifier)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// loadNode uses the highest of the first and the cached revision that the node can use.
func loadNode(path string, file NodeFile) error {
	l, err := newNodeLoader(path, file)
	if err != nil {
		return err
	}
	_, err = os.Stat(l.credentialPath + cacheExtension)
	if l.isStandalone || l.firstPath == "" && err != nil {
		return completeFile(path, file)
	}
	if err := l.loadCredential(); err != nil {
		return err
	}
	// A cache that is damaged, or of an earlier deployment, costs a download.
	cached, _ := ReadRevision(l.credentialPath+cacheExtension, l.verifier)
	if l.firstPath == "" && cached == nil {
		return completeFile(path, file)
	}
	twin, isTwin := file.(*Twin)
	hasDetachedCache := isTwin && l.first != nil && l.checkAncestry(l.first, cached) != nil &&
		!l.first.SharesHistoryWith(cached.Header) && twin.isCacheDetached(filepath.Dir(path))
	if hasDetachedCache {
		cached = nil
	}
	candidates := []*revision.Revision{cached, l.first}
	refusal, refusedNumber := l.firstErr, uint64(0)
	if l.first.GetNumber() > cached.GetNumber() {
		slices.Reverse(candidates)
	}
	for _, candidate := range slices.DeleteFunc(candidates, func(r *revision.Revision) bool { return r == nil }) {
		if err = l.checkAncestry(candidate, cached); err == nil {
			err = l.loadRevision(candidate, file)
		}
		if err == nil {
			origin := file.getOrigin()
			origin.noteRefusal(refusedNumber, refusal)
			origin.lastUsed, origin.hasDetachedCache = cached, hasDetachedCache
			return nil
		} else if refusal == nil {
			refusal, refusedNumber = err, candidate.Number
		}
	}
	return refusal
}

// checkAncestry keeps a twin's directory from undoing a rollout that its author did not know of.
func (l *nodeLoader) checkAncestry(candidate, cached *revision.Revision) error {
	if candidate.Site != "" || candidate.Number <= cached.GetNumber() {
		return nil
	}
	if err := candidate.CheckSuccessorOf(cached.GetNumber()); err != nil {
		return fmt.Errorf("%w; `twinsync rollout` says how to go on", err)
	}
	return nil
}

func (o *Origin) noteRefusal(number uint64, refusal error) {
	if refusal != nil && (number == 0 || number > o.state.Number) {
		o.state.RefusedNumber, o.state.Problem = number, protocol.LimitRevisionProblem(refusal.Error())
	}
}

// LoadFirst is Load for the directory of the node called name, as `apply` has written it. It needs no credential, and
// ignores the revisions that the node has received.
func LoadFirst(path string, file NodeFile, verifier revision.Verifier, name pki.Name) error {
	l, err := newNodeLoader(path, file)
	if err != nil {
		return err
	}
	if l.setTrust(verifier, name); l.first == nil {
		return errors.Join(l.firstErr, completeFile(path, file))
	}
	return l.loadRevision(l.first, file)
}

// loadRevision replaces the content of file.
func (l *nodeLoader) loadRevision(source *revision.Revision, file NodeFile) error {
	reflect.ValueOf(file).Elem().SetZero()
	if source.Site != l.name.Site {
		return fmt.Errorf("revision %d is not for %v", source.Number, l.name)
	}
	if err := file.readPart(source, l.name); err != nil {
		return fmt.Errorf("revision %d: %w", source.Number, err)
	}
	local, planned, err := splitText(l.text)
	if err != nil {
		return err
	}
	overlay, overrides := l.text, listKeys(planned)
	if l.firstPath == "" {
		overrides = nil
		overlay, err = Encode(local)
	}
	if err = errors.Join(err, decode(overlay, file)); err != nil {
		return err
	}
	if err := completeFile(l.path, file); err != nil {
		return err
	}
	if device, isDevice := file.(*Device); isDevice && device.dropListIfEdited(l.first, l.name.Node) {
		overrides = append(overrides, filepath.Base(device.Channels))
	}
	origin := file.getOrigin()
	origin.FirstRevision, origin.path, origin.inUse, origin.state.Number = l.firstPath, l.path, source, source.Number
	if twin, isTwin := file.(*Twin); isTwin && lacksAlertmanagers(twin.Alertmanagers, source) {
		origin.state.Problem = "does not notify the plan's alertmanagers; install its directory, and restart it"
	} else if len(overrides) > 0 {
		origin.state.Problem = protocol.LimitRevisionProblem(
			"its own files override the plan's " + strings.Join(overrides, ", "))
	}
	return nil
}

// DecodePart fills file from the YAML of one of source's objects.
func DecodePart(source *revision.Revision, hash revision.Hash, file File) error {
	text, err := source.Read(hash)
	if err != nil {
		return err
	}
	return decode(text, file)
}

func (c *Twin) getCredentialPath() string { return c.Credential }

func (*Twin) getRole() pki.Role { return pki.RoleTwin }

func (c *Twin) readPart(source *revision.Revision, _ pki.Name) error {
	err := DecodePart(source, source.Settings, c)
	c.Topology.Generation = source.Number
	return err
}

func (c *Gateway) getCredentialPath() string { return c.Credential }

func (*Gateway) getRole() pki.Role { return pki.RoleGateway }

func (c *Gateway) readPart(source *revision.Revision, _ pki.Name) error {
	return DecodePart(source, source.Settings, c)
}
