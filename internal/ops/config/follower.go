package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v4"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
)

// revertedRetryInterval is long because each attempt cuts the node off. The first can have met an unrelated outage.
const revertedRetryInterval = 10 * time.Minute

// FollowerOptions connect a Follower to its node. No two of the functions run concurrently.
type FollowerOptions[Settings any] struct {
	// Apply makes next and the credential on disk the node's, or after an error changes nothing. It returns the keys
	// that take a restart.
	Apply func(next Settings) (restartKeys []string, err error)
	// Probe, if set, precedes Apply for a delivered revision. It fails if next would cut the node off.
	Probe func(next Settings) error
	// Confirm, if set, follows Apply for a delivered revision. If it fails, the node returns to previous.
	Confirm func(previous, next Settings) error
	// Revoke receives the revocations of a delivered revision that the node cannot use. It also takes over the
	// credential on disk.
	Revoke func(serials []string)
	// Report, if set, receives each new state, and the revision in force or nil.
	Report func(state protocol.RevisionState, inUse *revision.Revision)
	Logger *slog.Logger
}

// nodePointer is the constraint of a pointer to a node's settings.
type nodePointer[Settings any] interface {
	*Settings
	NodeFile
}

// Follower moves a running node to the highest revision that it can use, whether that has come with its directory or
// over the network. It is safe for concurrent use.
type Follower[Settings any, Pointer nodePointer[Settings]] struct {
	options FollowerOptions[Settings]
	// path is that of the node's file, or empty.
	path string
	// mutex orders the changes. It guards current, the settings in force.
	mutex   sync.Mutex
	current Settings
	// renewal holds what the last revision has done to the credential: the fields of a rotation, and any Problem.
	renewal protocol.RevisionState
	// revertedNumber is the last revision that Confirm has failed for. It is not tried again before retryTime.
	revertedNumber uint64
	retryTime      time.Duration
	// inUse and state are those of current. The latter also has the last refusal.
	inUse atomic.Pointer[revision.Revision]
	state atomic.Pointer[protocol.RevisionState]
}

// NewFollower returns the follower of a node that has started with settings.
func NewFollower[Settings any, Pointer nodePointer[Settings]](
	settings Settings, options FollowerOptions[Settings],
) *Follower[Settings, Pointer] {
	origin := Pointer(&settings).getOrigin()
	f := &Follower[Settings, Pointer]{options: options, path: origin.path}
	// A provisional twin needs the installed authorities to reach the twins that can confirm its revision.
	f.renewCredential(&settings, cmp.Or(origin.inUse, origin.unconfirmed))
	f.setCurrent(settings, nil)
	return f
}

// GetRevision returns the revision in force, or nil.
func (f *Follower[Settings, Pointer]) GetRevision() *revision.Revision { return f.inUse.Load() }

// GetState returns what the node reports.
func (f *Follower[Settings, Pointer]) GetState() protocol.RevisionState { return *f.state.Load() }

// Reload applies next, which Load has returned. An error can also mean that the directory's revision was not used.
func (f *Follower[Settings, Pointer]) Reload(next Settings) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	origin := *Pointer(&next).getOrigin()
	if inUse := f.GetRevision(); origin.inUse.GetNumber() < inUse.GetNumber() && !origin.Standalone {
		// The revision in force has not reached the cache.
		if err := f.load(&next, inUse); err != nil {
			return err
		}
	}
	f.renewCredential(&next, Pointer(&next).getOrigin().inUse)
	restartKeys, err := f.options.Apply(next)
	if err != nil {
		f.refuse(origin.inUse.GetNumber(), err)
		return err
	}
	if f.setCurrent(next, restartKeys); origin.state.RefusedNumber != 0 {
		return errors.New(origin.state.DescribeDifference(origin.state.RefusedNumber))
	}
	return nil
}

// ReloadFile is Reload with the present content of the node's directory.
func (f *Follower[Settings, Pointer]) ReloadFile() error {
	var next Settings
	if err := Load(f.path, Pointer(&next)); err != nil {
		return err
	}
	return f.Reload(next)
}

// Load returns the settings that the node would have under source. It applies nothing, and takes no lock, so the
// functions of FollowerOptions can call it. The node must have a file.
func (f *Follower[Settings, Pointer]) Load(source *revision.Revision) (settings Settings, err error) {
	err = f.load(&settings, source)
	return settings, err
}

// Revoke applies the revocations of source, a revision that the node does not use.
func (f *Follower[Settings, Pointer]) Revoke(source *revision.Revision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.options.Revoke(listRevoked(source, Pointer(&f.current).getRole()))
}

// Refuse reports why the node does not use the revision with number.
func (f *Follower[Settings, Pointer]) Refuse(number uint64, reason error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.refuse(number, reason)
}

// Deliveries passes encoded revisions to Follower.Run.
type Deliveries chan []byte

// NewDeliveries returns an empty queue.
func NewDeliveries() Deliveries { return make(Deliveries, 1) }

// Add copies data, and does not block. It drops data if one is waiting, since a revision is offered until it is in
// force.
func (d Deliveries) Add(data []byte) {
	select {
	case d <- slices.Clone(data):
	default:
	}
}

// Run calls Deliver for each of deliveries until ctx ends.
func (f *Follower[Settings, Pointer]) Run(ctx context.Context, deliveries Deliveries) {
	for {
		select {
		case data := <-deliveries:
			_ = f.Deliver(data) // It has logged and reported the error.
		case <-ctx.Done():
			return
		}
	}
}

// Deliver verifies an encoded revision, and applies it if it is higher than the one in force. It may lack the objects
// that the node has.
func (f *Follower[Settings, Pointer]) Deliver(data []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var offered *revision.Revision
	credential, err := pki.Load(Pointer(&f.current).getCredentialPath())
	if err == nil {
		offered, err = revision.Parse(data, credential)
	}
	if err != nil {
		f.options.Logger.Error("ignoring a delivered revision", "error", err)
		return err
	}
	inUse := f.GetRevision()
	if offered.Number <= inUse.GetNumber() || offered.Number == f.revertedNumber && clock.Now() < f.retryTime {
		return nil
	}
	f.renewCredential(&f.current, offered)
	if offered.Site != "" {
		offered = offered.SelectNode(credential.Node, inUse.GetObjects())
	}
	if err := f.applyDelivered(offered); err != nil {
		f.options.Revoke(listRevoked(offered, credential.Role))
		f.refuse(offered.Number, err)
		return err
	}
	return nil
}

func (f *Follower[Settings, Pointer]) applyDelivered(offered *revision.Revision) error {
	var next Settings
	if err := f.load(&next, offered); err != nil {
		return err
	}
	if f.options.Probe != nil {
		if err := f.options.Probe(next); err != nil {
			return err
		}
	}
	restartKeys, err := f.options.Apply(next)
	if err != nil {
		return err
	}
	if f.options.Confirm != nil {
		if err := f.options.Confirm(f.current, next); err != nil {
			f.revertedNumber, f.retryTime = offered.Number, clock.Now()+revertedRetryInterval
			_, revertErr := f.options.Apply(f.current)
			return errors.Join(err, revertErr)
		}
	}
	f.setCurrent(next, restartKeys)
	return nil
}

// renewCredential takes the step that source, which may be nil, asks of the credential of settings. Like a revocation,
// that does not depend on whether the node can use the rest of source.
func (f *Follower[Settings, Pointer]) renewCredential(settings *Settings, source *revision.Revision) {
	if source == nil || source.Number < f.renewal.Number {
		return
	}
	f.renewal = protocol.RevisionState{Number: source.Number}
	if source.Rotation == 0 && len(source.Authorities) == 0 {
		return
	}
	request, err := pki.Renew(Pointer(settings).getCredentialPath(), pki.Renewal{
		Revision: source.Number, Authorities: source.Authorities, Rotation: source.Rotation,
		NeedsCertificate: source.NeedsCertificates, FindCertificate: source.FindCertificate,
	})
	if err != nil {
		f.options.Logger.Error("the credential was not renewed", "revision", source.Number, "error", err)
		f.renewal.Problem = protocol.LimitRevisionProblem(err.Error())
	}
	if err == nil && !request.IsExempt || request.Key != "" {
		f.renewal.Rotation, f.renewal.NextKey, f.renewal.KeyProof = source.Rotation, request.Key, request.Proof
	}
}

// newLoader takes the local settings from the node's file, or without one from those in force.
func (f *Follower[Settings, Pointer]) newLoader() (*nodeLoader, error) {
	if f.path != "" {
		return newNodeLoader(f.path, Pointer(new(Settings)))
	}
	current := Pointer(&f.current)
	text, _, err := Split(current)
	return &nodeLoader{text: text, credentialPath: current.getCredentialPath(), role: current.getRole()}, err
}

// load fills next from the node's local settings and source.
func (f *Follower[Settings, Pointer]) load(next *Settings, source *revision.Revision) error {
	loader, err := f.newLoader()
	if err != nil {
		return err
	} else if loader.isStandalone {
		return errors.New("its configuration file sets standalone")
	} else if err := loader.loadCredential(); err != nil {
		return err
	}
	return loader.loadRevision(source, Pointer(next))
}

// listRevoked reads no other setting, since any of them can be why the node refuses source.
func listRevoked(source *revision.Revision, role pki.Role) []string {
	if role == pki.RoleDevice {
		return source.Revoked
	}
	var settings struct {
		Revoked []string `yaml:"revoked"`
	}
	text, _ := source.Read(source.Settings) // The refusal reports a missing object.
	_ = yaml.Load(text, &settings)
	return settings.Revoked
}

func (f *Follower[Settings, Pointer]) setCurrent(settings Settings, restartKeys []string) {
	f.current = settings
	origin, logger := Pointer(&settings).getOrigin(), f.options.Logger
	state := origin.state
	if len(restartKeys) > 0 {
		logger.Warn("changed settings take effect only after a restart", "settings", restartKeys)
		state.Problem = protocol.LimitRevisionProblem("needs a restart for " + strings.Join(restartKeys, ", "))
	} else if state.Problem != "" {
		logger.Warn("the node departs from the plan", "revision", state.Number, "reason", state.Problem)
	}
	if origin.inUse.GetNumber() > f.GetRevision().GetNumber() {
		logger.Info("revision in force", "revision", origin.inUse.Number)
	}
	f.inUse.Store(origin.inUse)
	if err := saveCache(Pointer(&settings).getCredentialPath()+cacheExtension, origin); err != nil {
		logger.Warn("after a restart, the node will run an earlier revision until it gets this one again", "error", err)
	}
	f.setState(state)
}

// saveCache writes the revision in force to path, unless it is there or no Load would read it.
func saveCache(path string, origin *Origin) error {
	if origin.inUse == nil || origin.path == "" {
		return nil
	}
	data := origin.inUse.Encode()
	if cached, _ := os.ReadFile(path); slices.Equal(cached, data) {
		return nil
	}
	if err := atomicfile.Write(path, data); err != nil {
		return fmt.Errorf("cache revision %d: %w", origin.inUse.Number, err)
	}
	return nil
}

func (f *Follower[Settings, Pointer]) refuse(number uint64, reason error) {
	state := f.GetState()
	if number <= state.Number {
		return
	}
	// Without their directories, devices have the same reason, which a gateway then reports once.
	text := reason.Error()
	if directory := filepath.Dir(f.path); directory != "." {
		text = strings.ReplaceAll(text, directory+string(filepath.Separator), "")
	}
	state.RefusedNumber, state.Problem = number, protocol.LimitRevisionProblem(text)
	if last := f.GetState(); state.RefusedNumber != last.RefusedNumber || state.Problem != last.Problem {
		f.options.Logger.Error("keeping the previous revision", "revision", state.Number, "refused_revision", number,
			"error", reason)
	}
	f.setState(state)
}

func (f *Follower[Settings, Pointer]) setState(state protocol.RevisionState) {
	state.Rotation, state.NextKey, state.KeyProof = f.renewal.Rotation, f.renewal.NextKey, f.renewal.KeyProof
	state.Problem = cmp.Or(f.renewal.Problem, state.Problem)
	if f.state.Store(&state); f.options.Report != nil {
		f.options.Report(state, f.GetRevision())
	}
}
