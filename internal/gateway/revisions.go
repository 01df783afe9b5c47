package gateway

import (
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// offerRetryInterval is the time until a node that has refused a revision gets it again. The cause can have ended.
	offerRetryInterval = 10 * time.Second
	// announcementTimeout ends the wait for a revision that a restore has lost. It spans several placements.
	announcementTimeout = 20 * time.Second
	// revisionFetchTimeout without a part of any object moves a download to the end of the queue, in case that its
	// replica lacks the object.
	revisionFetchTimeout = time.Minute
	// Another device uploads a channel list if one has not applied it within listUploadTimeout. After
	// maxListUploadCount devices, shore has to ask for it.
	listUploadTimeout  = 3 * time.Second
	maxListUploadCount = 3
	// revokedCopyTimeout spans many of a refused device's attempts to connect.
	revokedCopyTimeout = time.Minute
	// The reports of one status take minReportBytes, which is 70 devices that agree. While no lane is degraded
	// they take up to reportCapacityShare of a second, since a request for a certificate has 170 bytes.
	minReportBytes      = 200
	reportCapacityShare = 0.06
)

// RevisionOptions make a Core follow the revisions that shore announces.
type RevisionOptions struct {
	// Verifier is nil if it does not.
	Verifier revision.Verifier
	// Deliver receives the gateway's own part, encoded. It must not block or call the Core.
	Deliver func(data []byte)
}

// revisionHolder is what a distributor knows of the gateway or of a device's connection.
type revisionHolder struct {
	status lan.RevisionStatus
	// hasStatus is false until the node has sent one. isReported means that shore has been told the present one.
	hasStatus, isReported bool
	// offeredNumber is the last revision that the node was offered, and retryTime when it may get that again.
	offeredNumber uint64
	retryTime     time.Duration
	// Until pauseEndTime its last channel list can await shore's acceptance, and another would interrupt its lanes.
	pauseEndTime time.Duration
	// revokedCopyDeadline ends status.State.HasRevokedCopy.
	revokedCopyDeadline time.Duration
}

func (h *revisionHolder) setStatus(status lan.RevisionStatus) {
	status.State.HasRevokedCopy = h.status.State.HasRevokedCopy
	h.isReported = h.isReported && status.State == h.status.State
	h.status, h.hasStatus = status, true
}

func (h *revisionHolder) needsOffer(now time.Duration, number uint64) bool {
	return h.hasStatus && h.status.State.Number < number && now >= h.pauseEndTime &&
		(h.offeredNumber != number || now >= h.retryTime)
}

// revisionFetch is a download of a manifest or an object.
type revisionFetch struct {
	name string
	// cancel has no effect once the download has ended. A damaged one is repeated at its deadline too.
	cancel    func()
	deadline  time.Duration
	isExpired bool
}

// distributor fetches the newest revision of the site, each object at most once and only if a node lacks it, and
// offers the gateway and its devices their parts.
type distributor struct {
	// announcedNumber is the highest that a replica has served lately, and announcedTime when one last said so.
	announcedNumber uint64
	announcedTime   time.Duration
	// site is the manifest of announcedNumber, or nil until it has arrived. parts holds its devices' objects.
	site  *revision.Revision
	parts map[string]revision.DevicePart
	// objects can also hold those of the previous manifest.
	objects revision.Objects
	// certificates is nil until a node has needed site.Certificates, and that has arrived.
	certificates map[string][]byte
	fetches      []revisionFetch
	uploads      map[revision.Hash]*listUpload
	own          revisionHolder
	// ownRevision is the one that the gateway runs, or nil.
	ownRevision *revision.Revision
	// offerTime is the earliest next offer to a device.
	offerTime time.Duration
	// Until registrationEndTime the lanes of a device can wait for its registration of an offered channel list.
	registrationEndTime time.Duration
}

// AnnounceRevision reports that a replica serves the revision with number.
func (c *Core) AnnounceRevision(now time.Duration, number uint64) {
	r := &c.revisions
	if number < r.announcedNumber && now-r.announcedTime < announcementTimeout || c.options.Revisions.Verifier == nil {
		return
	}
	if r.announcedTime = now; number == r.announcedNumber {
		return
	}
	for _, fetch := range r.fetches {
		fetch.cancel()
	}
	r.announcedNumber, r.site, r.fetches = number, nil, nil
}

// SetOwnRevision reports the gateway's state, and the revision that it runs or nil.
func (c *Core) SetOwnRevision(state protocol.RevisionState, inUse *revision.Revision) {
	c.revisions.own.setStatus(lan.RevisionStatus{State: state, HeldObjects: inUse.ListObjects()})
	c.revisions.ownRevision = inUse
}

// NoteRevokedCredential reports that a machine has presented a revoked credential of the device called name. If that
// device is connected, the two are different machines, and a rotation can have given the certificate to the wrong one.
func (c *Core) NoteRevokedCredential(now time.Duration, name string) {
	if d := c.deviceByName[name]; d != nil {
		d.revision.revokedCopyDeadline = now + revokedCopyTimeout
	}
}

// distributeRevision makes the offers that are due.
func (c *Core) distributeRevision(now time.Duration) {
	r := &c.revisions
	c.expireRevisionFetches(now)
	if r.announcedNumber == 0 || r.site == nil && !c.findManifest(now) {
		return
	}
	if r.own.needsOffer(now, r.site.Number) {
		if data := c.prepareOffer(now, c.options.Name, &r.own, []revision.Hash{r.site.Settings}); data != nil {
			c.options.Revisions.Deliver(data)
		}
	}
	for _, d := range c.devices {
		if now <= r.offerTime || !d.revision.needsOffer(now, r.site.Number) {
			continue
		}
		// A device that has left the plan gets the manifest alone, and says so.
		var hashes []revision.Hash
		var upload *listUpload
		hasNewList := false
		if part, found := r.parts[d.name]; found {
			hashes = part.ListHashes()
			if hasNewList = !slices.Contains(d.revision.status.HeldObjects, string(part.Channels)); hasNewList {
				upload = r.findUnfinishedUpload(part.Channels)
			}
		}
		if upload != nil && upload.isInProgress(now, r.site.Number) {
			continue
		}
		if data := c.prepareOffer(now, d.name, &d.revision, hashes); data != nil {
			if upload != nil {
				*upload = listUpload{&d.revision, now + listUploadTimeout, upload.attemptCount + 1}
			}
			if hasNewList {
				r.registrationEndTime, d.revision.pauseEndTime = now+listUploadTimeout, now+listUploadTimeout
			}
			d.send(&lan.Revision{AssignsUpload: upload != nil, Data: data})
			r.offerTime = max(r.offerTime, now-TickInterval) + getOfferInterval(len(data), hasNewList)
		}
	}
}

// getOfferInterval spreads the keyframes that follow a new list, the handshakes that can follow any other offer, and
// the bytes on the LAN.
func getOfferInterval(size int, hasNewList bool) time.Duration {
	interval := TickInterval / 4
	if hasNewList {
		interval = TickInterval
	}
	return max(interval, time.Duration(size)*TickInterval/modelPartSize)
}

// listUpload is the upload of a new channel list to shore by the first device that gets it. The others follow it, so
// that shore accepts each of them at once.
type listUpload struct {
	uploader     *revisionHolder
	deadline     time.Duration
	attemptCount int
}

func (u *listUpload) isInProgress(now time.Duration, number uint64) bool {
	return now < u.deadline && !u.uploader.status.State.NeedsAction(number)
}

// findUnfinishedUpload returns nil if no further device is to upload the list with hash.
func (r *distributor) findUnfinishedUpload(hash revision.Hash) *listUpload {
	if r.uploads[hash] == nil {
		r.uploads[hash] = &listUpload{}
	}
	upload := r.uploads[hash]
	if upload.attemptCount >= maxListUploadCount ||
		upload.uploader != nil && upload.uploader.status.State.DescribeDifference(r.site.Number) == "" {
		return nil
	}
	return upload
}

// findManifest reports whether it has set the distributor's site.
func (c *Core) findManifest(now time.Duration) bool {
	r := &c.revisions
	if r.ownRevision.GetNumber() == r.announcedNumber {
		r.setSite(r.ownRevision)
		return true
	}
	c.fetchRevisionObject(now, revision.GetManifestName(r.announcedNumber), func(data []byte) {
		site, err := revision.ParseManifest(data, c.options.Revisions.Verifier)
		if err != nil {
			c.options.Logger.Error("ignoring a downloaded revision", "error", err)
		} else if site.Number == r.announcedNumber {
			r.setSite(site)
		}
	})
	return false
}

func (r *distributor) setSite(site *revision.Revision) {
	r.uploads, r.certificates = map[revision.Hash]*listUpload{}, nil
	r.site, r.parts, r.objects = site, site.ListDevices(), site.Select(site.ListHashes(), r.objects).Objects
}

// prepareOffer returns the manifest with those of hashes that the node called name lacks, and its certificate. It
// returns nil while it downloads one of them.
func (c *Core) prepareOffer(now time.Duration, name string, holder *revisionHolder, hashes []revision.Hash) []byte {
	r, isComplete := &c.revisions, true
	hashes = slices.DeleteFunc(hashes, func(hash revision.Hash) bool {
		return slices.Contains(holder.status.HeldObjects, string(hash))
	})
	needed, needsCertificate := hashes, r.site.Certificates != "" && holder.status.State.NextKey != ""
	if needsCertificate {
		needed = append(slices.Clip(hashes), r.site.Certificates)
	}
	for _, hash := range needed {
		if r.objects[hash] == nil {
			isComplete = false
			c.fetchRevisionObject(now, string(hash), func(data []byte) {
				r.objects[revision.HashObject(data)] = slices.Clone(data)
			})
		}
	}
	if !isComplete {
		return nil
	}
	holder.offeredNumber, holder.retryTime = r.site.Number, now+offerRetryInterval
	if needsCertificate && r.certificates == nil {
		r.certificates = r.site.Select(needed, r.objects).ReadCertificates()
	}
	offer := r.site.Select(hashes, r.objects)
	offer.OwnCertificate = r.certificates[name]
	return offer.Encode()
}

// expireRevisionFetches cancels the downloads that have had no part within revisionFetchTimeout. One that no node needs
// any more would otherwise precede models for good.
func (c *Core) expireRevisionFetches(now time.Duration) {
	for index := range c.revisions.fetches {
		fetch := &c.revisions.fetches[index]
		if !fetch.isExpired && now >= max(fetch.deadline, c.sender.GetObjectPartTime()+revisionFetchTimeout) {
			fetch.cancel()
			fetch.isExpired = true
		}
	}
}

// fetchRevisionObject starts the download of name, unless it has one that has not expired.
func (c *Core) fetchRevisionObject(now time.Duration, name string, handle func(data []byte)) {
	r := &c.revisions
	index := slices.IndexFunc(r.fetches, func(fetch revisionFetch) bool { return fetch.name == name })
	fetch := c.sender.FetchObject
	switch {
	case index < 0:
		// A revision can revoke a credential, so its first attempt precedes models.
		index, r.fetches = len(r.fetches), append(r.fetches, revisionFetch{name: name})
		fetch = c.sender.FetchUrgentObject
	case !r.fetches[index].isExpired:
		return
	}
	// It fails only for a longer name.
	r.fetches[index].cancel, _ = fetch(name, func(data []byte) {
		c.options.Logger.Info("downloaded a part of a revision", "object", name, "bytes", len(data))
		handle(data)
	})
	r.fetches[index].deadline, r.fetches[index].isExpired = now+revisionFetchTimeout, false
}

// takeRevisionReports returns the states that shore has not been told, as far as they fit one status.
func (c *Core) takeRevisionReports(now time.Duration) (reports []protocol.RevisionReport) {
	if c.revisions.announcedNumber == 0 || !c.isLinkUp {
		return nil
	}
	due := map[string]*revisionHolder{}
	addIfDue := func(name string, holder *revisionHolder) {
		if hasCopy := now < holder.revokedCopyDeadline; hasCopy != holder.status.State.HasRevokedCopy {
			holder.status.State.HasRevokedCopy, holder.isReported = hasCopy, false
		}
		if holder.hasStatus && !holder.isReported {
			due[name] = holder
		}
	}
	addIfDue(c.options.Name, &c.revisions.own)
	for _, d := range c.devices {
		if !d.isSilent(now) {
			addIfDue(d.name, &d.revision)
		}
	}
	budget := minReportBytes
	if !c.allocation.IsDegraded {
		budget = max(budget, int(reportCapacityShare*c.sender.GetCapacity()))
	}
	for _, name := range slices.Sorted(maps.Keys(due)) {
		state := due[name].status.State
		index := slices.IndexFunc(reports, func(report protocol.RevisionReport) bool { return report.State == state })
		if index < 0 {
			index, reports = len(reports), append(reports, protocol.RevisionReport{State: state})
		} else {
			budget += len(reports[index].Append(nil))
		}
		reports[index].Names, due[name].isReported = append(reports[index].Names, name), true
		if budget -= len(reports[index].Append(nil)); budget <= 0 {
			break
		}
	}
	return reports
}
