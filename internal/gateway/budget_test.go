package gateway

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBudgetHoldsWhileNoGatewayHearsShore(t *testing.T) {
	t.Parallel()
	const budget, outage = 200_000, 20 * time.Minute
	s := newSiteWithBackup(t, satellite, 0, budget)
	s.setPrimaryDown(true)
	dead := satellite
	dead.DownlinkDown = true
	s.shore.Backup.SetConditions(s.now, dead)
	s.run(outage)
	var spentBytes int64
	for _, core := range s.cores {
		spentBytes += int64(core.sender.TakeLinkStatuses(s.now + time.Minute)[1].Usage.DayBytes)
	}
	if spentBytes > budget {
		t.Errorf("the gateways have counted %d bytes, expected at most %d", spentBytes, budget)
	}
	// The simulated link has no handshakes, so a restart stands for the one that the gateway permits.
	s.shore.Backup.SetConditions(s.now, satellite)
	core := s.cores[0]
	elapsed := s.runUntil(outage, func() bool { return core.TakeDialPermit(s.now, linksim.ReplicaCount) })
	s.shore.Restart(0)
	if elapsed += s.runUntil(outage, func() bool { return core.isLinkUp }); elapsed > outage {
		t.Error("the gateway has not noticed the link's return")
	}
}

// The ration can be overdrawn by the handshakes themselves, so the total must follow them without one.
func TestRationedLinkIsUpSoonAfterItsHandshakes(t *testing.T) {
	t.Parallel()
	s := newSiteWithBackup(t, satellite, 0, 400_000)
	s.setPrimaryDown(true)
	dead := satellite
	dead.UplinkDown = true
	s.shore.Backup.SetConditions(s.now, dead)
	s.run(time.Minute)
	core := s.cores[0]
	core.sender.ChargeBudget("backup", 150_000)
	s.run(time.Second)
	expect.Equal(t, "permit", core.TakeDialPermit(s.now, linksim.ReplicaCount), false)
	s.shore.Backup.SetConditions(s.now, satellite)
	s.shore.Restart(0)
	if elapsed := s.runUntil(15*time.Second, func() bool { return core.isLinkUp }); elapsed > 15*time.Second {
		t.Error("the link is still down after a handshake")
	}
}

func TestNewGatewayDialsALinkWithABudgetOnlyAfterTheWaitForATotal(t *testing.T) {
	sender := send.NewSender(send.SenderOptions{RateKbps: 1000, LagLimits: schema.DefaultLagLimits()})
	sender.SetLinks([]send.LinkOptions{
		{Name: "lte", RateKbps: 1000, DailyBudget: 300_000}, {Name: protocol.DefaultLinkName, RateKbps: 256},
	})
	sender.AssignPath(0, "lte", "twin-1")
	expect.Equal(t, "permit at the start", sender.TakeDialPermit(time.Second, 0), false)
	expect.Equal(t, "permit without a total after a minute", sender.TakeDialPermit(time.Minute, 0), true)
}

// Twins that start wait only 10 s for a gateway that has kept cluster time.
func TestHandshakesOfALongOutageLeaveNoPauseThatMissesAStart(t *testing.T) {
	sender := send.NewSender(send.SenderOptions{RateKbps: 1000, LagLimits: schema.DefaultLagLimits()})
	sender.SetLinks([]send.LinkOptions{{Name: "lte", RateKbps: 1000, MonthlyBudget: ampleBudget}})
	sender.AssignPath(0, "lte", "twin-1")
	var dialEnd time.Duration
	for now := time.Second; now < time.Hour; now += redialCheckInterval {
		if now >= dialEnd && sender.TakeDialPermit(now, 0) {
			dialEnd = now + dialTimeout
		} else if now-dialEnd > 3*time.Second {
			t.Fatalf("no handshake has run for %v at %v", now-dialEnd, now)
		}
	}
}

func TestNewGatewayKeepsTheBudgetWithoutATotal(t *testing.T) {
	t.Parallel()
	const budget = 1_000_000
	for _, usedBytes := range []uint64{0, 900_000, budget} {
		dead := satellite
		dead.DownlinkDown = true
		s := newEmptyTestSite(t, dead, 1)
		s.links = []send.LinkOptions{{Name: "satellite", RateKbps: 64, DailyBudget: budget}}
		s.addGateway(schema.DefaultLagLimits(), 1)
		sender := s.cores[0].sender
		sender.AssumeUsage("satellite", protocol.LinkUsage{DayBytes: usedBytes})
		s.run(time.Hour)
		// A new connection is probed for 3 s without a ration.
		maxBytes := max((budget-usedBytes)/2, 15_000)
		if spentBytes := sender.GetUsage("satellite").DayBytes - usedBytes; spentBytes > maxBytes {
			t.Errorf("%d bytes follow %d, expected at most %d", spentBytes, usedBytes, maxBytes)
		}
		sender.AssumeUsage("satellite", protocol.LinkUsage{DayBytes: usedBytes}.MoveTo(24*time.Hour.Milliseconds()))
		s.run(TickInterval)
		expect.Equal(t, "bytes of the next day are few", sender.GetUsage("satellite").DayBytes < 1000, true)
		expect.Equal(t, "permit on the next day", sender.TakeDialPermit(s.now, 1), true)
	}
}

// newMeteredOptions returns those of a gateway that reaches no shore, and whose link "lte" has a budget.
func newMeteredOptions(t *testing.T) Options {
	return Options{
		Config: config.Gateway{
			Credential: filepath.Join(t.TempDir(), "credential.pem"), Listen: "127.0.0.1:0",
			Links: []config.Link{{Name: "lte", RateKbps: 64, MonthlyBudgetMB: 1}},
		},
		Credential: pkitest.NewIssuer(t).Issue(pki.RoleGateway, "fenmark", "gateway-1"),
		Logger:     slog.New(slog.DiscardHandler),
	}
}

// The stored day is right, and the wall clock is in another month.
func TestStartWithAWrongWallClockKeepsTheStoredUsage(t *testing.T) {
	t.Parallel()
	for _, monthCount := range []int{-12, 12} {
		options, rightMs := newMeteredOptions(t), time.Now().AddDate(0, monthCount, 0).UnixMilli()
		stored := protocol.LinkUsage{}.MoveTo(rightMs).Add(900_000)
		text := expect.Must(json.Marshal(linkUsages{"lte": {Confirmed: stored}}))
		expect.NoError(t, os.WriteFile(options.Config.Credential+usageExtension, text, 0o600))
		for range 2 {
			gateway := expect.Must(Start(options))
			expect.NoError(t, gateway.Close())
			if monthCount > 0 {
				expect.Equal(t, "the usage by a slow clock", gateway.core.sender.GetUsage("lte"), stored)
			}
		}
		var file usageFile
		expect.NoError(t, file.load(options.Config.Credential))
		expect.Equal(t, "the usage by a corrected clock", file.usages["lte"].getUsage(rightMs), stored)
	}
}

func TestRestartedGatewayKnowsItsUsage(t *testing.T) {
	t.Parallel()
	options, month := newMeteredOptions(t), time.Now().UTC().Month()
	for _, expectedBytes := range []uint64{0, 5000, 10_000} {
		gateway := expect.Must(Start(options))
		gateway.mutex.Lock()
		usage := gateway.core.sender.GetUsage("lte")
		gateway.core.sender.ChargeBudget("lte", 5000)
		gateway.mutex.Unlock()
		expect.NoError(t, gateway.Close())
		if time.Now().UTC().Month() == month {
			expect.Equal(t, "bytes of the month", usage.MonthBytes, expectedBytes)
		}
	}
}

// The wall clock can be in an earlier day than cluster time, which only a handshake brings.
func TestGatewayWithAnExhaustedStoredTotalStillDials(t *testing.T) {
	sender := send.NewSender(send.SenderOptions{RateKbps: 1000, LagLimits: schema.DefaultLagLimits()})
	sender.SetLinks([]send.LinkOptions{{Name: "lte", RateKbps: 1000, DailyBudget: 300_000}})
	sender.AssignPath(0, "lte", "twin-1")
	sender.AssumeUsage("lte", protocol.LinkUsage{DayBytes: 300_000})
	var dialTimes []time.Duration
	for now := time.Second; now < 2*time.Hour; now += time.Second {
		if sender.Poll(now, func(int, []byte) {}); now > 2*time.Second && sender.TakeDialPermit(now, 0) {
			dialTimes = append(dialTimes, now)
		}
	}
	expect.Equal(t, "handshakes", dialTimes, []time.Duration{3 * time.Second, time.Hour + 3*time.Second})
}
