package failover

import (
	"sync"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
)

// Session holds the newest log position of each site that one client has seen. A replica that has reached it may answer
// without a barrier, and as-of times still never move backward. Each now is the client's monotonic time. The zero value
// is ready for concurrent use.
type Session struct {
	mutex sync.Mutex
	sites map[string]*sitePosition
	// sequence orders the starts of reads and the invalidations. invalidatedAt is the last of all sites.
	sequence, invalidatedAt uint64
}

// sitePosition may be presented only if the read of sequence readAt began after every invalidation.
type sitePosition struct {
	epoch                 string
	index                 uint64
	readAt, invalidatedAt uint64
	// clusterTimeUs is an upper bound of cluster time at the monotonic time sentAt.
	clusterTimeUs int64
	sentAt        time.Duration
	// allowsLocalRead is that of the last reply.
	allowsLocalRead bool
}

// Read is a read of values that has begun.
type Read struct {
	// Positions goes into the request.
	Positions []*apiv1.ReadPosition
	sequence  uint64
	sentAt    time.Duration
}

// BeginRead precedes a request for the given sites, or for any site if there are none.
func (s *Session) BeginRead(now time.Duration, sites ...string) Read {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence++
	read := Read{sequence: s.sequence, sentAt: now}
	addPosition := func(site string, p *sitePosition) {
		if !s.isValid(p) {
			return
		}
		elapsed := now - p.sentAt
		read.Positions = append(read.Positions, &apiv1.ReadPosition{
			Site: site, Epoch: p.epoch, Index: p.index,
			ClusterTimeUs: p.clusterTimeUs + (elapsed + clock.GetDriftMargin(elapsed)).Microseconds() + 1,
		})
	}
	for _, site := range sites {
		addPosition(site, s.sites[site])
	}
	if len(sites) == 0 {
		for site, p := range s.sites {
			addPosition(site, p)
		}
	}
	return read
}

// isValid reports whether p, which may be nil, may be presented.
func (s *Session) isValid(p *sitePosition) bool {
	return p != nil && p.readAt > max(p.invalidatedAt, s.invalidatedAt)
}

// ExpectsLocalRead reports whether a node will probably answer a read of site without a barrier.
func (s *Session) ExpectsLocalRead(site string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isValid(s.sites[site]) && s.sites[site].allowsLocalRead
}

// FinishRead takes the positions of read's reply, before its values are passed on.
func (s *Session) FinishRead(read Read, positions []*apiv1.ReadPosition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range positions {
		if p := s.advance(position.GetSite(), position.GetEpoch(), position.GetIndex()); read.sequence > p.readAt {
			p.readAt, p.clusterTimeUs, p.sentAt = read.sequence, position.GetClusterTimeUs(), read.sentAt
			p.allowsLocalRead = position.GetAllowsLocalRead()
		}
	}
}

// Observe takes the position of a stream's message, before that is passed on.
func (s *Session) Observe(progress *apiv1.Progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(progress.GetSite(), progress.GetEpoch(), progress.GetIndex())
}

func (s *Session) advance(site, epoch string, index uint64) *sitePosition {
	p := s.getPosition(site)
	if p.epoch != epoch && p.epoch != "" {
		// Epochs have no order, and a reply of the former one can arrive late. Only a barrier tells which is current.
		s.sequence++
		p.index, p.invalidatedAt = 0, s.sequence
	}
	p.epoch, p.index = epoch, max(p.index, index)
	return p
}

func (s *Session) getPosition(site string) *sitePosition {
	if s.sites == nil {
		s.sites = map[string]*sitePosition{}
	}
	if s.sites[site] == nil {
		s.sites[site] = new(sitePosition)
	}
	return s.sites[site]
}

// Invalidate makes the next read of the given sites, or of all if there are none, pass a barrier. It follows any reply
// that shows a site's state without its position.
func (s *Session) Invalidate(sites ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence++
	for _, site := range sites {
		s.getPosition(site).invalidatedAt = s.sequence
	}
	if len(sites) == 0 {
		s.invalidatedAt = s.sequence
	}
}
