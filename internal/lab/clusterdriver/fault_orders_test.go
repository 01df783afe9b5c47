package clusterdriver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// faultOrder is a site that has lost absent. second fails next, and survivor keeps running.
type faultOrder struct {
	*simulation
	absent, second, survivor *host
	// oldDisk is that of second from before both faults.
	oldDisk *vfs.MemFS
}

func (o faultOrder) bringBackAbsent() {
	o.setIsolated(o.absent, false)
	o.start(o.absent)
}

var firstFaults = []struct {
	name   string
	inject func(faultOrder)
}{
	{"clean stop", func(o faultOrder) { o.shutDown(o.absent) }},
	{"kill", func(o faultOrder) { o.kill(o.absent) }},
	{"partition", func(o faultOrder) { o.setIsolated(o.absent, true) }},
	{"long partition", func(o faultOrder) {
		o.setIsolated(o.absent, true)
		o.run(time.Minute)
	}},
}

var secondFaults = []struct {
	name   string
	inject func(faultOrder)
	// expectedCounts holds, for each of firstFaults, in how many of the two choices of second the site serves.
	expectedCounts []int
}{
	{"crash and restart", func(o faultOrder) {
		o.kill(o.second)
		o.start(o.second)
	}, []int{2, 2, 0, 2}},
	{"rollback and restart", func(o faultOrder) {
		o.kill(o.second)
		o.second.fs = o.oldDisk
		o.start(o.second)
	}, []int{2, 2, 0, 2}},
	{"crashes of both in turn", func(o faultOrder) {
		for _, h := range []*host{o.second, o.survivor} {
			o.run(3 * time.Second)
			o.kill(h)
			o.start(h)
		}
	}, []int{2, 2, 0, 2}},
	{"crashes of both at once", func(o faultOrder) {
		o.crash(o.second, o.survivor)
		o.start(o.second, o.survivor)
	}, []int{0, 0, 0, 0}},
	{"clean restart", func(o faultOrder) {
		o.shutDown(o.second)
		o.start(o.second)
	}, []int{2, 2, 2, 2}},
	{"death, and the first returns", func(o faultOrder) {
		o.kill(o.second)
		o.bringBackAbsent()
	}, []int{0, 0, 2, 0}},
	{"clean stop, and the first returns", func(o faultOrder) {
		o.shutDown(o.second)
		o.bringBackAbsent()
	}, []int{1, 0, 2, 2}},
	{"lost disk, and both return", func(o faultOrder) {
		o.kill(o.second)
		o.second.fs = vfs.NewCrashableMem()
		o.start(o.second)
		o.bringBackAbsent()
	}, []int{2, 2, 2, 2}},
}

// shutDown stops h as a signal does.
func (s *simulation) shutDown(h *host) {
	if h.driver == nil {
		return
	}
	h.driver.BeginShutdown()
	for deadline := s.now + 2*time.Second; s.now < deadline && !h.driver.IsDrained(); {
		s.step()
	}
	s.stopCleanly(h)
}

// servesWithin reports whether a read on h passes its barrier before timeout.
func (s *simulation) servesWithin(h *host, timeout time.Duration) (hasServed bool) {
	for deadline := s.now + timeout; s.now < deadline && !hasServed; s.run(50 * time.Millisecond) {
		s.checker.read(h, site, func(err error) { hasServed = hasServed || err == nil })
	}
	return hasServed
}

func TestAvailabilityInEachOrderOfFaults(t *testing.T) {
	for _, secondFault := range secondFaults {
		for firstIndex, firstFault := range firstFaults {
			t.Run(firstFault.name+"/"+secondFault.name, func(t *testing.T) {
				t.Parallel()
				servingCount := 0
				for secondIndex := range 2 {
					s, _, _, _ := startSite(t, 1)
					o := faultOrder{s, s.hosts[2], s.hosts[secondIndex], s.hosts[1-secondIndex], nil}
					o.oldDisk = o.second.driver.CopyDisk()
					firstFault.inject(o)
					s.run(2 * time.Second)
					s.commit(o.survivor)
					secondFault.inject(o)
					if s.servesWithin(o.survivor, 3*time.Second) {
						servingCount++
					}
					o.bringBackAbsent()
					s.start(s.hosts...)
					s.checker.checkConvergence()
				}
				expect.Equal(t, "count of choices in which the site serves", servingCount,
					secondFault.expectedCounts[firstIndex])
			})
		}
	}
}
