package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const ampleBudget = 1 << 40

var (
	satellite = linkemu.Conditions{RateKbps: 64, DelayMs: 600, LossPercent: 1}
	lte       = linkemu.Conditions{RateKbps: 128, DelayMs: 50, LossPercent: 1}
)

// newSiteWithBackup returns 20 devices at one of two gateways, with the default link and a backup.
func newSiteWithBackup(t *testing.T, backup linkemu.Conditions, primaryBudget, backupBudget uint64) *testSite {
	s := newEmptyTestSite(t, linkemu.DefaultConditions(), 1)
	s.shore.Backup = new(linksim.NewLink(backup, 2))
	s.links = []send.LinkOptions{
		{Name: "microwave", RateKbps: int(s.conditions.RateKbps), DailyBudget: primaryBudget},
		{Name: "backup", RateKbps: int(backup.RateKbps), DailyBudget: backupBudget},
	}
	s.addGateway(schema.DefaultLagLimits(), 20)
	s.addGateway(schema.DefaultLagLimits(), 0)
	s.run(15 * time.Second)
	s.resetMeasurements()
	return s
}

func (s *testSite) setPrimaryDown(isDown bool) {
	s.setLink(func(c *linkemu.Conditions) { c.UplinkDown, c.DownlinkDown = isDown, isDown })
}

// listStates returns the links' states at the gateway with the devices, as it last reported them.
func (s *testSite) listStates() (states []protocol.LinkState) {
	for _, status := range s.devices[0].core.linkLog.links {
		states = append(states, status.State)
	}
	return states
}

func (s *testSite) expectStates(expected ...protocol.LinkState) {
	s.t.Helper()
	expect.Equal(s.t, fmt.Sprint("states at ", s.now), s.listStates(), expected)
}

func (s *testSite) isOnPrimary() bool { return s.listStates()[0] == protocol.LinkActive }

// measureBackupBytes returns what the backup link carries while the site runs for duration.
func (s *testSite) measureBackupBytes(duration time.Duration) int64 {
	before := s.shore.Backup.CountBytes(s.now)
	s.run(duration)
	return s.shore.Backup.CountBytes(s.now) - before
}

func TestP2BackupTakesOverFromABrokenPrimaryUntilItRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*linkemu.Conditions)
		maxLag time.Duration
	}{
		"cut": {func(c *linkemu.Conditions) { c.UplinkDown, c.DownlinkDown = true, true },
			3 * time.Second},
		"uplink cut":        {func(c *linkemu.Conditions) { c.UplinkDown = true }, 3 * time.Second},
		"downlink cut":      {func(c *linkemu.Conditions) { c.DownlinkDown = true }, 3 * time.Second},
		"60% loss":          {func(c *linkemu.Conditions) { c.LossPercent = 60 }, 6 * time.Second},
		"4 s of delay":      {func(c *linkemu.Conditions) { c.DelayMs = 4000 }, 6 * time.Second},
		"only tiny packets": {func(c *linkemu.Conditions) { c.MTUBytes = 150 }, 6 * time.Second},
		"2 kbps":            {func(c *linkemu.Conditions) { c.RateKbps = 2 }, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiteWithBackup(t, satellite, 0, ampleBudget)
			s.expectStates(protocol.LinkActive, protocol.LinkStandby)
			s.setLink(test.change)
			s.run(15 * time.Second)
			s.expectLag(schema.High, 1, test.maxLag)
			s.resetMeasurements()
			expect.Equal(t, "returned to the broken link", s.runUntil(time.Minute, s.isOnPrimary) <= time.Minute, false)
			s.expectLag(schema.High, 0.99, 2*time.Second)
			s.setLink(func(c *linkemu.Conditions) { *c = linkemu.DefaultConditions() })
			if elapsed := s.runUntil(time.Minute, s.isOnPrimary); elapsed > 30*time.Second {
				t.Errorf("the return took %v, expected at most 30s", elapsed)
			}
			s.run(15 * time.Second)
			s.expectStates(protocol.LinkActive, protocol.LinkStandby)
			s.expectNominal()
		})
	}
}

// The frames that were encoded for the primary link cannot be replaced, and precede all newer ones.
func TestCutToASmallBackupKeepsNormalAndLowFresh(t *testing.T) {
	t.Parallel()
	measureLag := func(isAlreadyCut bool) time.Duration {
		s := newSiteWithBackup(t, satellite, 0, ampleBudget)
		for range 80 {
			s.addDevice(s.cores[0], fmt.Sprint("wtg", len(s.devices)), 1)
		}
		s.run(10 * time.Second)
		s.setPrimaryDown(isAlreadyCut)
		s.run(15 * time.Second)
		s.sampleBits = 8
		s.run(15 * time.Second)
		s.resetMeasurements()
		s.setPrimaryDown(true)
		s.run(40 * time.Second)
		lag := max(s.getLag(schema.Normal, 1), s.getLag(schema.Low, 1))
		s.resetMeasurements()
		s.run(10 * time.Second)
		s.expectLag(schema.Normal, 1, 10*time.Second)
		s.expectLag(schema.Low, 1, 10*time.Second)
		return lag
	}
	if lag := measureLag(true); lag > 10*time.Second {
		t.Fatalf("the lag of a site that stays on the backup is %v, expected at most 10s", lag)
	}
	lag := measureLag(false)
	expect.Failure(t, lag > 10*time.Second, "normal and low lag by up to %v after the cut, expected at most 10s", lag)
}

func TestShortOutageKeepsTheSiteOnTheBackupOnlyBriefly(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	s.sampleBits = 40
	s.run(5 * time.Second)
	s.setPrimaryDown(true)
	s.run(2 * time.Second)
	s.setPrimaryDown(false)
	// The link answers after a round trip, and is then tested for 2 s.
	s.run(3 * time.Second)
	expect.Equal(t, "is on the metered link", s.cores[0].sender.IsMetered(), false)
}

func TestDevicesSeeNoOutageWhenTheBackupTakesOver(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	s.shore.Kill(s.now, 1)
	s.run(5 * time.Second)
	s.setPrimaryDown(true)
	for range 1000 {
		if s.run(TickInterval); !s.cores[0].isLinkUp {
			t.Fatalf("the link is down at %v", s.now)
		}
	}
}

func TestGatewaysOfferNoBetterLinkInAFaultOfBoth(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	for _, isDown := range []bool{true, false} {
		s.setPrimaryDown(isDown)
		var activeRank, standbyRank uint8
		for range 400 {
			s.run(testRowPeriod)
			activeRank = s.devices[0].heartbeat.LinkRank
			if _, standbyRank = s.cores[1].sender.GetLinkRanks(s.now); standbyRank < activeRank {
				t.Fatalf("at %v the standby offers link %d in place of %d", s.now, standbyRank, activeRank)
			}
		}
		expect.Equal(t, "both are on the backup", []bool{activeRank == 1, standbyRank == 1}, []bool{isDown, isDown})
	}
}

func TestStandbyGatewayIsNoAlternativeJustAfterItsSwitchOfLinks(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	s.setPrimaryDown(true)
	s.runUntil(10*time.Second, s.cores[1].sender.IsMetered)
	expect.Equal(t, "is disturbed", s.cores[1].sender.IsDisturbed(s.now), true)
}

func TestSiteStaysOnTheBackupWhileThePrimaryFlaps(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	returnCount := 0
	for range 20 {
		s.setPrimaryDown(true)
		s.run(4 * time.Second)
		s.setPrimaryDown(false)
		if s.run(6 * time.Second); s.isOnPrimary() {
			returnCount++
		}
	}
	if returnCount > 1 {
		t.Errorf("the site returned to the primary link %d times, expected at most once", returnCount)
	}
}

func TestShoreFaultsDoNotMoveTheSiteToTheBackup(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, lte, 0, ampleBudget)
	for range 6 {
		leader := s.shore.GetLeader()
		victim := (leader + int(s.now/time.Second)%2) % linksim.ReplicaCount
		s.shore.Kill(s.now, victim)
		elapsed := s.runUntil(7*time.Second, func() bool { return !s.isOnPrimary() })
		expect.Equal(t, "left the primary link", elapsed <= 7*time.Second, false)
		s.shore.Restart(victim)
		s.run(4 * time.Second)
	}
}

func TestIdleStandbyTakesAtMost30MBAMonth(t *testing.T) {
	t.Parallel()
	const duration, month = 20 * time.Minute, 31 * 24 * time.Hour
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	monthlyBytes := s.measureBackupBytes(duration) * int64(month/duration)
	if t.Logf("%d bytes a month", monthlyBytes); monthlyBytes > 30e6 {
		t.Errorf("the standby link takes %d bytes a month, expected at most 30 MB", monthlyBytes)
	}
}

func TestDeadStandbyIsReportedUntilItAnswersAgain(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, ampleBudget)
	dead := satellite
	dead.UplinkDown = true
	s.shore.Backup.SetConditions(s.now, dead)
	s.run(40 * time.Second)
	s.expectStates(protocol.LinkActive, protocol.LinkDown)
	s.shore.Backup.SetConditions(s.now, satellite)
	s.run(20 * time.Second)
	s.expectStates(protocol.LinkActive, protocol.LinkStandby)
}

func TestBudgetHoldsAcrossGatewaysAndRestartsUntilTheNextDay(t *testing.T) {
	t.Parallel()
	const budget = 800_000
	s := newSiteWithBackup(t, satellite, 0, budget)
	s.setPrimaryDown(true)
	for range 8 {
		s.run(25 * time.Second)
		s.killFirstGateway()
		s.addGateway(schema.DefaultLagLimits(), 0)
	}
	s.run(10 * time.Second)
	s.expectStates(protocol.LinkDown, protocol.LinkExhausted)
	if size := s.shore.Backup.CountBytes(s.now); size > budget || size < budget*3/4 {
		t.Errorf("the backup link carried %d bytes, expected most of its budget of %d", size, budget)
	}
	expect.Equal(t, "bytes after the exhaustion", s.measureBackupBytes(time.Minute), 0)
	s.setPrimaryDown(false)
	s.shore.TimeOffset = 24 * time.Hour
	s.run(30 * time.Second)
	s.expectStates(protocol.LinkActive, protocol.LinkStandby)
}

func TestExhaustedPrimaryGivesWayToTheBackup(t *testing.T) {
	t.Parallel()
	const budget = 500_000
	s := newSiteWithBackup(t, lte, budget, 0)
	s.run(3 * time.Minute)
	s.expectStates(protocol.LinkExhausted, protocol.LinkActive)
	s.expectLag(schema.High, 0.999, 2*time.Second)
	if size := s.shore.CountBytes(s.now); size > budget {
		t.Errorf("the primary link carried %d bytes, expected at most %d", size, budget)
	}
}

func TestBackfillWaitsForALinkWithoutABudget(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, lte, 0, ampleBudget)
	s.setPrimaryDown(true)
	s.run(3 * time.Second)
	s.startBackfill()
	s.run(20 * time.Second)
	expect.Equal(t, "backfill bytes on the backup", s.backfillBytes, 0)
	s.setPrimaryDown(false)
	s.run(20 * time.Second)
	expect.Equal(t, "backfill has resumed", s.backfillBytes > 0, true)
}

func TestBackfillTakesALowerLinkWithoutABudget(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, lte, ampleBudget, 0)
	before := s.shore.CountBytes(s.now)
	s.run(20 * time.Second)
	liveBytes := s.shore.CountBytes(s.now) - before
	s.startBackfill()
	backupBytes := s.measureBackupBytes(20 * time.Second)
	primaryBytes := s.shore.CountBytes(s.now) - before - liveBytes
	if s.backfillBytes < 200_000 || backupBytes < int64(s.backfillBytes) || primaryBytes > liveBytes*5/4 {
		t.Errorf("%d bytes of backfill took %d of the backup, and raised the primary's from %d to %d", s.backfillBytes,
			backupBytes, liveBytes, primaryBytes)
	}
}

func TestSiteWithOnlyBudgetsBackfillsWhileItIsAheadOfThem(t *testing.T) {
	t.Parallel()
	// A third of the day has passed, so backfill may take the usage to 43% of the budget.
	const budget = 5_000_000
	s := newSiteWithBackup(t, lte, budget, ampleBudget)
	s.startBackfill()
	s.run(time.Minute)
	if s.backfillBytes < budget/4 || s.backfillBytes > budget/2 {
		t.Errorf("backfill took %d bytes, expected a quarter to a half of %d", s.backfillBytes, budget)
	}
}

func TestBackupCarriesWhatAFadedPrimaryCannot(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, lte, 0, ampleBudget)
	s.sampleBits = 12
	s.setLink(func(c *linkemu.Conditions) { c.RateKbps = 40 })
	s.run(30 * time.Second)
	s.resetMeasurements()
	s.run(30 * time.Second)
	s.expectStates(protocol.LinkActive, protocol.LinkAssisting)
	s.expectLag(schema.High, 0.999, 2*time.Second)
	s.expectLag(schema.Normal, 0.99, 10*time.Second)
	widened, shed := s.countDegraded()
	expect.Equal(t, "widened high lanes, and shed lanes", []any{widened[schema.High], shed}, []any{0, [3]int{}})
}

func TestLinksChangeWhileTheGatewayRuns(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, lte, 0, 0)
	slices.Reverse(s.links)
	s.cores[0].SetLinks(s.links)
	s.run(30 * time.Second)
	s.expectStates(protocol.LinkActive, protocol.LinkStandby)
	expect.Equal(t, "the new first link is used", s.measureBackupBytes(10*time.Second) > 10_000, true)
	s.shore.Backup.SetConditions(s.now, linkemu.Conditions{RateKbps: 1, UplinkDown: true, DownlinkDown: true})
	s.cores[0].SetLinks(s.links[1:])
	s.run(10 * time.Second)
	s.expectStates(protocol.LinkActive)
	s.expectLag(schema.High, 1, 2*time.Second)
}

func TestP1DeclaredDelayIsSubtractedOnlyWhileRoundTripsAllowIt(t *testing.T) {
	t.Parallel()
	s := newEmptyTestSite(t, satellite, 1)
	s.links = []send.LinkOptions{{Name: "satellite", RateKbps: 64, MinDelay: 590 * time.Millisecond}}
	s.addGateway(schema.DefaultLagLimits(), 1)
	getError := func() time.Duration {
		interval, _ := s.cores[0].sender.GetClusterTime(s.now)
		return time.Duration(s.shore.GetTimeMs(s.now))*time.Millisecond - interval.Lower
	}
	s.run(15 * time.Second)
	if lag := getError(); lag < 0 || lag > 50*time.Millisecond {
		t.Errorf("the lower bound of cluster time lags by %v, expected 0 to 50ms", lag)
	}
	// Acknowledgements now take another route.
	s.shore.Downlink.SetConditions(s.now, linkemu.Conditions{RateKbps: 4000, DelayMs: 50})
	for range 1500 {
		if s.run(TickInterval); getError() < 0 {
			t.Fatalf("the lower bound of cluster time is %v ahead at %v", -getError(), s.now)
		}
	}
	expect.Equal(t, "min_delay is refuted", s.cores[0].linkLog.links[0].IsMinDelayRefuted, true)
}
