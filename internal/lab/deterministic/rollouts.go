package deterministic

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore"
)

// Rollout brings a revision into force on the twins. Gateways and devices get it through the production code.
type Rollout struct {
	At time.Duration
	// BoundFactor, above 0 and at most 1, scales the workload's bounds. The checker knows only the latter.
	BoundFactor float64
	// The rest needs Options.UsesCatalog. IsInstalled also copies the revision to one twin's directory. HasRival adds a
	// second operator, who does not know it. SettingsBytes is the size of the twins' part.
	IsInstalled, HasRival bool
	SettingsBytes         int
}

// RolloutResult describes the last Rollout.
type RolloutResult struct {
	// Duration is the time until a replica had every running node's report of it.
	Duration time.Duration
	// ListDownloadCount counts the downloads of a channel list, of any revision, that replicas have begun.
	ListDownloadCount int
	// PeerCopyCount counts the revisions that twins got from each other, and RefusedRivalCount those of rivals.
	PeerCopyCount, RefusedRivalCount int
}

// digestSigner stands in for the authority, whose signatures are random.
type digestSigner struct{}

func (digestSigner) Sign(message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	return digest[:], nil
}

func (s digestSigner) VerifySignature(message, signature []byte) error {
	if expected, _ := s.Sign(message); !bytes.Equal(signature, expected) {
		return errors.New("the signature is wrong")
	}
	return nil
}

// rolloutState holds the site's part of the revision in force, which is nil before the first.
type rolloutState struct {
	site *revision.Revision
	// startTime is when it came into force. isDone means that result.Duration is set.
	startTime time.Duration
	isDone    bool
	result    RolloutResult
}

func (s *simulation) scheduleRollouts() {
	for index, rollout := range s.Rollouts {
		number := uint64(index + 1)
		if s.UsesCatalog {
			number *= 2 // The twins start with generation 1, and a rival takes the next number.
		}
		s.timers.add(s.start+rollout.At, func() { s.recordError(s.startRollout(number, rollout)) })
	}
}

// startRollout uses the binary encoding of a schema as the channel list.
func (s *simulation) startRollout(number uint64, rollout Rollout) error {
	draft := revision.NewDraft()
	site := &revision.SiteDraft{Settings: draft.AddObject(nil), Devices: map[string]revision.DevicePart{}}
	draft.Settings, draft.Sites[siteName] = site.Settings, site
	for _, d := range s.devices {
		channels := slices.Clone(d.schema.Channels)
		for index := range channels {
			channels[index].Bound *= rollout.BoundFactor
			channels[index].MaxBound *= rollout.BoundFactor
		}
		list, err := schema.New(channels)
		if err != nil {
			return err
		}
		site.Devices[d.name] = revision.DevicePart{Settings: site.Settings, Channels: draft.AddObject(list.Append(nil))}
	}
	signed, err := draft.Sign(revision.Header{Number: number}, digestSigner{})
	if err == nil {
		s.rollout.site, err = signed.GetSite(siteName, digestSigner{})
	}
	if s.rollout.startTime, s.rollout.isDone = s.now, false; err == nil && s.UsesCatalog {
		return s.addRevision(rollout, draft, number)
	}
	return err
}

// serveRevisions gives machine the revision that the twin runs.
func (r *replicaProcess) serveRevisions(machine *shore.Machine) *shore.Machine {
	machine.SetRevisionSource(func(name string) ([]byte, bool) {
		site := r.getServedSite()
		object, found := site.FindDownload(name)
		if found && name != revision.GetManifestName(site.Number) && name != string(site.Settings) {
			r.rollout.result.ListDownloadCount++
		}
		return object, found
	})
	return machine
}

// deliverRevision is gateway.RevisionOptions.Deliver.
func (g *gatewayProcess) deliverRevision(data []byte) {
	offered, err := revision.Parse(data, digestSigner{})
	if g.require(err); err == nil {
		g.inbox.add(g.now, func() {
			g.inUse = offered.SelectNode(g.name, g.inUse.GetObjects())
			g.reportRevision()
		})
	}
}

func (g *gatewayProcess) reportRevision() {
	g.core.SetOwnRevision(protocol.RevisionState{Number: g.inUse.GetNumber()}, g.inUse)
}

// applyRevision changes the channel list of a running device, and keeps it for the next start.
func (d *deviceProcess) applyRevision(offer *lan.Revision) error {
	offered, err := revision.Parse(slices.Clone(offer.Data), digestSigner{})
	if err != nil || offered.Number <= d.inUse.GetNumber() {
		return err
	}
	offered = offered.SelectNode(d.name, d.inUse.GetObjects())
	part, _ := offered.FindDevice(d.name)
	encoded, err := offered.Read(part.Channels)
	if err != nil {
		return fmt.Errorf("device %s: %w", d.name, err)
	}
	if d.listedSchema, err = schema.Parse(encoded); err != nil {
		return err
	}
	d.sender.SetSchema(d.getNow(), d.listedSchema)
	d.truth.ChangeChannels(d.schema.Channels)
	d.actions.listHashes = append(d.actions.listHashes, d.listedSchema.Hash)
	d.inUse, d.informedConnection = offered, nil
	return nil
}

// sendRevisionStatus follows a Flush. A run without rollouts has no such message.
func (d *deviceProcess) sendRevisionStatus() {
	if active := d.getActiveConnection(); len(d.Rollouts) > 0 && active != nil && active != d.informedConnection {
		d.informedConnection = active
		active.Send(lan.Append(nil, &lan.RevisionStatus{
			State: protocol.RevisionState{Number: d.inUse.GetNumber()}, HeldObjects: d.inUse.ListObjects(),
		}))
	}
}

// isRolloutDone reports whether shore knows that every running node has the revision in force.
func (s *simulation) isRolloutDone() bool {
	if s.rollout.site == nil {
		return true
	}
	site := s.findNewestSite()
	if site == nil || !s.areTwinsCurrent() {
		return false
	}
	states := site.GetNodeRevisions()
	lacksRevision := func(p *process) bool { return p.isScheduled() && states[p.name].Number != s.rollout.site.Number }
	return !slices.ContainsFunc(s.devices, func(d *deviceProcess) bool { return lacksRevision(&d.process) }) &&
		!slices.ContainsFunc(s.gateways, func(g *gatewayProcess) bool {
			return !g.isIsolated() && lacksRevision(&g.process)
		})
}

func (s *simulation) measureRollout() {
	if r := &s.rollout; r.site != nil && !r.isDone && s.now%(100*time.Millisecond) == 0 && s.isRolloutDone() {
		r.isDone, r.result.Duration = true, s.now-r.startTime
	}
}
