package deterministic

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/catalog"
)

const (
	// twinPollInterval and twinRequestTimeout are those of a shore node's goroutines.
	twinPollInterval   = 100 * time.Millisecond
	twinRequestTimeout = 10 * time.Second
	// formerRetentionDelay stands in for a twin that gets a revision late, with Options.FormerRetention.
	formerRetentionDelay = 5 * time.Second
	// catalogRandomStream keeps these draws from moving those of the faults.
	catalogRandomStream = 4701
)

// twinRevisions is a twin's side of the rollouts, with Options.UsesCatalog.
type twinRevisions struct {
	// installed has come with the twin's directory, and cached is the last one that it has run. Both outlast the
	// process, and installed also a lost disk. inUse is the higher one. Each can be nil.
	installed, cached, inUse *revision.Revision
	twinProcessState
}

// twinProcessState ends with the process.
type twinProcessState struct {
	site       *revision.Revision
	generation uint64
	planned    *shore.PlannedConfig
	ticker     ticker
	fetcher    catalog.Fetcher
	proposer   shore.ConfigProposer
	// copyDeadline is 0 unless the twin waits for its peers' revisions.
	copyDeadline time.Duration
	ownUpload    uploadAttempt
	// settings has the twin's retention. nextSettings, unless nil, replaces it at reloadTime.
	settings, nextSettings *config.Twin
	reloadTime             time.Duration
}

// uploadAttempt is a barrier on one twin's catalog, and then an upload.
type uploadAttempt struct {
	// deadline is 0 unless the attempt is in progress. uploader is nil until the barrier has passed.
	deadline time.Duration
	uploader *catalog.Uploader
}

// operator publishes the revisions of Options.Rollouts, and checks what becomes of them.
type operator struct {
	random *rand.Rand
	// own holds the operator's revisions, in ascending order. The newest is published until a catalog has it.
	own []*revision.Revision
	// rival, unless it is nil, is a higher revision that was made without knowledge of the newest.
	rival   *revision.Revision
	twin    *replicaProcess
	attempt uploadAttempt
	ticker  ticker
	// confirmedNumber is the last revision that a twin has confirmed since rollback number rollbackCount.
	confirmedNumber uint64
	rollbackCount   int
}

// newTwinSettings returns the plan of the revision with number. Before the first, the twins run that of generation 1.
func (s *simulation) newTwinSettings(base config.Topology, number uint64) *config.Twin {
	var nodes config.PlannedNodes
	for index := range gatewayCount {
		nodes.Gateways = append(nodes.Gateways, getGatewayName(index))
	}
	for _, device := range s.Workload.Devices {
		nodes.Devices = append(nodes.Devices, device.Name)
	}
	base.Generation = number
	retention := s.Retention
	if number == 1 {
		retention = cmp.Or(s.FormerRetention, retention)
	}
	return &config.Twin{
		Topology: base, Planned: map[string]config.PlannedNodes{siteName: nodes}, Retention: retention,
	}
}

// addRevision gives the operator a signed revision to bring into force.
func (s *simulation) addRevision(rollout Rollout, draft *revision.Draft, number uint64) error {
	o, header := &s.operator, revision.Header{Number: number, Plan: number}
	for _, earlier := range o.own {
		header.Ancestors = append(header.Ancestors, earlier.Number)
	}
	// Incompressible settings make the upload take several commands.
	padding := make([]byte, rollout.SettingsBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(padding) // It never fails.
	draft.Settings = draft.AddObject(padding)
	signed, err := draft.Sign(header, digestSigner{})
	if err != nil {
		return err
	}
	o.own, o.rival, o.attempt = append(o.own, signed), nil, uploadAttempt{}
	if rollout.HasRival {
		header.Number++
		o.rival, err = draft.Sign(header, digestSigner{})
	}
	if rollout.IsInstalled {
		r := s.replicas[o.random.IntN(len(s.replicas))]
		if r.revisions.installed = signed; r.isRunning {
			r.inbox.add(s.now, func() { r.deliverRevision(signed.Encode()) })
		}
	}
	return err
}

// stepOperator is `rollout`, which is run again until it succeeds, and after each restore. Once it has, the rival's
// follows, which must fail.
func (s *simulation) stepOperator() {
	o := &s.operator
	if len(o.own) == 0 || !o.ticker.isDue(s.now, twinPollInterval) {
		return
	}
	if o.rollbackCount != s.rollbackCount {
		o.rollbackCount, o.confirmedNumber, o.attempt = s.rollbackCount, 0, uploadAttempt{}
	}
	offered := o.own[len(o.own)-1]
	isRival := o.confirmedNumber == offered.Number
	if isRival && (o.rival == nil || s.hasRollback()) {
		return
	} else if isRival {
		offered = o.rival
	}
	if s.now >= o.attempt.deadline {
		o.twin = s.replicas[o.random.IntN(len(s.replicas))]
		o.twin.startUpload(&o.attempt, func(catalog.TwinView) *catalog.Upload {
			return catalog.NewUpload(offered, "token", false)
		})
		return
	}
	isDone, err := o.twin.continueUpload(&o.attempt, offered)
	switch {
	case isRival && isDone:
		s.recordError(fmt.Errorf("revision %d has overwritten %d unknowingly", offered.Number, o.confirmedNumber))
	case isRival && err != nil:
		o.rival, s.rollout.result.RefusedRivalCount = nil, s.rollout.result.RefusedRivalCount+1
	case isDone:
		o.confirmedNumber = offered.Number
	default:
		s.recordError(err)
	}
}

func (r *replicaProcess) getCatalogState() *catalog.State {
	if machine, _ := r.driver.GetStateMachine(topology.CatalogName).(*catalog.Machine); machine != nil {
		return machine.GetState()
	}
	return &catalog.State{}
}

func (r *replicaProcess) getRevisionView() catalog.TwinView {
	return catalog.TwinView{
		Catalog: r.getCatalogState(), InUse: r.revisions.inUse, Generation: r.revisions.generation,
		NewestGeneration: r.driver.GetNewestGeneration(),
	}
}

// startUpload checks that the barrier covers every revision that was confirmed before it.
func (r *replicaProcess) startUpload(attempt *uploadAttempt, newUpload func(catalog.TwinView) *catalog.Upload) {
	if !r.isScheduled() {
		return
	}
	deadline, o := r.now+twinRequestTimeout, r.operator
	*attempt = uploadAttempt{deadline: deadline}
	r.driver.Barrier(r.getNow(), topology.CatalogName, func(err error) {
		switch {
		case attempt.deadline != deadline:
		case err != nil:
			*attempt = uploadAttempt{}
		case r.getCatalogState().GetHead().Number < o.confirmedNumber && o.rollbackCount == r.rollbackCount:
			r.require(fmt.Errorf("its catalog lacks revision %d after a barrier", o.confirmedNumber))
		default:
			attempt.uploader = &catalog.Uploader{Upload: newUpload(r.getRevisionView())}
		}
	})
}

// continueUpload ends the attempt with its result. published is nil for the twin's own revision.
func (r *replicaProcess) continueUpload(attempt *uploadAttempt, published *revision.Revision) (isDone bool, err error) {
	if attempt.uploader == nil || !r.isScheduled() {
		return false, nil
	}
	if published != nil {
		err = r.getRevisionView().CheckOrder(published)
	}
	var command []byte
	if err == nil {
		command, isDone, err = attempt.uploader.Poll(r.getNow(), r.getCatalogState())
	}
	if command != nil {
		r.driver.Propose(r.getNow(), topology.CatalogName, command)
	} else if isDone || err != nil {
		*attempt = uploadAttempt{}
	}
	return isDone, err
}

// loadRevision returns the topology with which the twin starts.
func (r *replicaProcess) loadRevision() config.Topology {
	v := &r.revisions
	if v.twinProcessState, v.inUse = (twinProcessState{}), v.cached; v.installed.GetNumber() > v.cached.GetNumber() {
		v.inUse = v.installed
	}
	if r.operator.twin == r {
		r.operator.attempt = uploadAttempt{}
	}
	return r.applyRevision().Topology
}

func (r *replicaProcess) applyRevision() *config.Twin {
	v := &r.revisions
	v.cached, v.generation = v.inUse, max(v.inUse.GetNumber(), 1)
	settings := r.newTwinSettings(r.topology, v.generation)
	var err, siteErr error
	if v.planned, err = shore.NewPlannedConfig(settings, siteName); v.inUse != nil {
		v.site, siteErr = v.inUse.GetSite(siteName, digestSigner{})
	}
	r.require(errors.Join(err, siteErr))
	if v.settings == nil || r.FormerRetention == 0 {
		v.settings = settings
	} else {
		v.nextSettings, v.reloadTime = settings, r.now+formerRetentionDelay
	}
	return settings
}

// setRetention gives machine the retention of the revision that the twin runs.
func (r *replicaProcess) setRetention(machine *shore.Machine) *shore.Machine {
	if settings := r.revisions.settings; r.UsesCatalog {
		machine.Twin.SetRetention(settings.Retention, r.RollupRetention, 0,
			shore.NewRetentionSource(settings, siteName))
	}
	return machine
}

// deliverRevision stands in for config.Follower, which reads and writes files.
func (r *replicaProcess) deliverRevision(data []byte) {
	offered, err := revision.Parse(data, digestSigner{})
	if r.require(err); err != nil || offered.Number <= r.revisions.inUse.GetNumber() {
		return
	}
	isOffered := func(own *revision.Revision) bool { return bytes.Equal(own.Encode(), data) }
	if !slices.ContainsFunc(r.operator.own, isOffered) {
		r.require(fmt.Errorf("got revision %d, which was never confirmed or installed", offered.Number))
	}
	r.revisions.inUse = offered
	r.require(r.driver.SetTopology(r.applyRevision().Topology))
}

// getServedSite returns the site's part of the revision that the twin runs, or nil.
func (r *replicaProcess) getServedSite() *revision.Revision {
	if r.UsesCatalog {
		return r.revisions.site
	}
	return r.rollout.site
}

func (r *replicaProcess) getConfigStatus(machine *shore.Machine) shore.ConfigStatus {
	return shore.NewConfigStatus(machine.Twin, r.revisions.planned, r.driver.GetNewestGeneration())
}

func (r *replicaProcess) awaitsConfig(machine *shore.Machine) bool {
	return r.UsesCatalog && r.getConfigStatus(machine).BlocksLinkData()
}

// stepRevisions does what a shore node's goroutines do.
func (r *replicaProcess) stepRevisions(machine *shore.Machine) {
	v := &r.revisions
	if !r.UsesCatalog || !v.ticker.isDue(r.now, twinPollInterval) {
		return
	}
	r.fetchRevision()
	if v.nextSettings != nil && r.now >= v.reloadTime {
		v.settings, v.nextSettings = v.nextSettings, nil
	}
	r.setRetention(machine)
	if r.now < v.ownUpload.deadline {
		_, _ = r.continueUpload(&v.ownUpload, nil) // It is repeated.
	} else if r.getRevisionView().IsAheadOfCatalog() && r.driver.GetStatus(r.getNow(), topology.CatalogName).IsLeader {
		r.startUpload(&v.ownUpload, catalog.TwinView.NewOwnUpload)
	}
	if r.getStatus().Ready {
		if command := v.proposer.TakeCommand(r.getNow(), r.getConfigStatus(machine)); command != nil {
			r.driver.Propose(r.getNow(), siteName, command)
		}
	}
	r.checkJournal()
}

func (r *replicaProcess) fetchRevision() {
	v := &r.revisions
	if v.copyDeadline != 0 && r.now < v.copyDeadline {
		return
	} else if v.copyDeadline != 0 {
		v.copyDeadline = 0
		v.fetcher.EndAttempt(r.getNow())
	}
	switch view := r.getRevisionView(); v.fetcher.ChooseSource(r.getNow(), view) {
	case catalog.SourceCatalog:
		r.deliverRevision(view.Catalog.Revision)
		v.fetcher.EndAttempt(r.getNow())
	case catalog.SourcePeers:
		v.copyDeadline = r.now + twinRequestTimeout
		for _, peer := range r.replicas {
			r.askPeer(peer, view.InUse.GetNumber())
		}
	}
}

func (r *replicaProcess) askPeer(peer *replicaProcess, afterNumber uint64) {
	r.sendPeer(peer, func() {
		if answer := peer.revisions.inUse; answer.GetNumber() > afterNumber {
			peer.sendPeer(r, func() {
				r.rollout.result.PeerCopyCount++
				r.deliverRevision(answer.Encode())
				r.revisions.copyDeadline = min(r.revisions.copyDeadline, r.now)
			})
		}
	})
}

// checkJournal requires ascending revisions, of which none has overwritten another.
func (r *replicaProcess) checkJournal() {
	var previous uint64
	for _, entry := range r.getCatalogState().Journal {
		if entry.Number <= previous || entry.OverwrittenNumber != 0 {
			r.require(fmt.Errorf("its journal has %+v after revision %d", entry, previous))
		}
		previous = entry.Number
	}
}

// isCatalogReady is true without a catalog.
func (r *replicaProcess) isCatalogReady() bool {
	return !r.UsesCatalog || r.driver.GetStatus(r.getNow(), topology.CatalogName).Ready
}

// areTwinsCurrent reports whether the operator is done, and every serving twin has the newest revision: in use, in its
// catalog and in the site's log.
func (s *simulation) areTwinsCurrent() bool {
	o := &s.operator
	if len(o.own) == 0 {
		return true
	}
	number := o.own[len(o.own)-1].Number
	return o.confirmedNumber == number && (o.rival == nil || s.hasRollback()) &&
		!slices.ContainsFunc(s.replicas, func(r *replicaProcess) bool {
			return r.isServing() && (r.revisions.inUse.GetNumber() != number ||
				r.getCatalogState().GetHead().Number != number || r.getMachine().Twin.GetConfig().Revision != number)
		})
}
