package session

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/session/sessiontest"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// epochMs is the true time, which is also cluster time, at monotonic time 0.
	epochMs      = 1_800_000_000_000
	stepDuration = 10 * time.Millisecond
	oneWayDelay  = 300 * time.Millisecond
	tenYearsMs   = 10 * 365 * 24 * 3600 * 1000
)

// testChannels has a channel with a 5 s interval in the low lane.
var testChannels = []schema.Channel{
	{Name: "speed", Bound: 0.02, MaxBound: 0.08},
	{Name: "power", Bound: 1, MaxBound: 16, Priority: schema.Normal},
	{Name: "alarm", Kind: schema.Int, Priority: schema.Normal},
	{Name: "oil", Bound: 0.1, MaxBound: 1.6, Priority: schema.Low, Interval: 5 * time.Second},
}

type reading struct {
	channel schema.Channel
	timeMs  int64
	value   schema.Value
}

type delayed struct {
	at   time.Duration
	data []byte
}

// harness runs a Sender against a sessiontest.Shore in virtual time. The whole round trip lies on
// the way up, so messages to the device arrive at once.
type harness struct {
	t       testing.TB
	random  *rand.Rand
	now     time.Duration
	fs      *vfs.MemFS
	options spool.Options
	sender  *Sender
	shore   *sessiontest.Shore
	// connection is nil while no gateway is connected.
	connection *sessiontest.Connection
	uplink     []delayed
	// heartbeat is the template of the next heartbeat.
	heartbeat  lan.Heartbeat
	hasCredit  bool
	wallLeadMs int64
	// clusterLagMs is how far cluster time is behind true time.
	clusterLagMs int64
	// gatewaySharesWallClock makes heartbeats state the wall clock of the device.
	gatewaySharesWallClock bool
	// write takes each row of the generated signal. It is nil to pause the signal.
	write    func(qualities []schema.Quality, values []schema.Value) (int64, error)
	readings []reading
	// sentFrames holds the live frames' classes and times of sending.
	sentFrames []sentFrame
}

type sentFrame struct {
	lan.Frame
	at time.Duration
}

func newHarness(t testing.TB, seed uint64) *harness {
	h := &harness{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), fs: vfs.NewMem(), shore: sessiontest.NewShore("wtg0001"),
		heartbeat: lan.Heartbeat{LinkUp: true, UncertaintyMs: 600}, hasCredit: true,
	}
	h.write = h.writeAtTrueTime
	h.start(testChannels)
	return h
}

// newLiveHarness returns a harness whose lanes are live and have nothing to backfill.
func newLiveHarness(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.connect()
	h.run(6 * time.Second)
	return h
}

func (h *harness) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatalf("at %v: %v", h.now, err)
	}
}

func (h *harness) getTrueMs() int64 { return epochMs + h.now.Milliseconds() }
func (h *harness) getWallMs() int64 { return h.getTrueMs() + h.wallLeadMs }

// start replaces the device without closing its spool, as a kill does.
func (h *harness) start(channels []schema.Channel) {
	current, err := schema.New(channels)
	h.check(err)
	opened, err := spool.Open(spooltest.NewDirectory(h.fs, ""), current, h.options, h.now)
	h.check(err)
	h.sender = New(Options{Name: h.shore.Name, Incarnation: h.random.Uint64(), Spool: opened}, h.now, h.getWallMs())
	h.connection = nil
	h.uplink = nil
}

// connect starts a new connection. What the last one had not delivered is lost.
func (h *harness) connect() {
	h.connection = h.shore.Accept()
	h.uplink = nil
	h.heartbeat.BackfillCredit = 0
	h.sender.Connect(h.now)
	h.collectOutput()
}

func (h *harness) writeAtTrueTime(qualities []schema.Quality, values []schema.Value) (int64, error) {
	return h.getTrueMs(), h.sender.WriteAt(h.now, h.getWallMs(), h.getTrueMs(), qualities, values)
}

func (h *harness) writeOnTimeline(qualities []schema.Quality, values []schema.Value) (int64, error) {
	return h.sender.Write(h.now, qualities, values)
}

func (h *harness) writeSignal() {
	channels := h.sender.spool.Schema().Channels
	qualities, values := make([]schema.Quality, len(channels)), make([]schema.Value, len(channels))
	for index, channel := range channels {
		if channel.Interval == 0 || h.now%channel.Interval == 0 {
			qualities[index] = schema.Good
			values[index] = schema.FloatValue(channel.Bound * (40*math.Sin(h.now.Seconds()) + h.random.NormFloat64()))
			if channel.Kind == schema.Int {
				values[index] = schema.Value(h.random.IntN(3))
			}
		}
	}
	timeMs, err := h.write(qualities, values)
	if !errors.Is(err, spool.ErrFull) {
		h.check(err)
	}
	for index, quality := range qualities {
		if quality == schema.Good {
			h.readings = append(h.readings, reading{channels[index], timeMs, values[index]})
		}
	}
	h.collectOutput()
}

func (h *harness) collectOutput() {
	for output := slices.Clone(h.sender.TakeOutput()); len(output) > 0; {
		message, rest, err := new(lan.Decoder).Decode(output)
		h.check(err)
		if frame, isFrame := message.(*lan.Frame); isFrame && frame.Class < lan.ClassBackfill {
			h.sentFrames = append(h.sentFrames, sentFrame{*frame, h.now})
		}
		h.uplink, output = append(h.uplink, delayed{h.now + 2*oneWayDelay, output[:len(output)-len(rest)]}), rest
	}
}

func (h *harness) deliver(message lan.Message) {
	h.check(h.sender.Handle(h.now, h.getWallMs(), message))
	h.collectOutput()
}

func (h *harness) runGateway() {
	for h.heartbeat.LinkUp && len(h.uplink) > 0 && h.uplink[0].at <= h.now {
		message, _, err := new(lan.Decoder).Decode(h.uplink[0].data)
		h.check(err)
		h.uplink = h.uplink[1:]
		reply, err := h.connection.Handle(message)
		h.check(err)
		if reply != nil {
			h.deliver(reply)
		}
	}
	if h.now%lan.HeartbeatInterval != 5*stepDuration {
		return
	}
	if h.hasCredit && h.connection.Status.BackfillPending > 0 {
		h.heartbeat.BackfillCredit = h.connection.BackfillBytes + 4000
	}
	heartbeat := h.heartbeat
	heartbeat.ClusterTimeLowerMs = h.getTrueMs() - h.clusterLagMs - oneWayDelay.Milliseconds() - h.random.Int64N(20)
	if h.gatewaySharesWallClock {
		heartbeat.WallMs = h.getWallMs()
	}
	heartbeat.DeviceTimeMs = h.now.Milliseconds()
	heartbeat.Saved = h.connection.TakeSaved()
	h.deliver(&heartbeat)
}

func (h *harness) run(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.now += stepDuration
		if h.write != nil && h.now%(100*time.Millisecond) == 0 {
			h.writeSignal()
		}
		if h.connection != nil {
			h.runGateway()
		}
		for h.sender.HasBackfill(h.now) {
			h.sender.Poll(h.now)
			h.sender.SendBackfill(h.now)
			h.collectOutput()
		}
		if h.now%time.Second == 0 {
			h.check(h.sender.spool.PrepareSync(h.now).Run())
		}
	}
}

func (h *harness) setAllocations(allocation lan.Allocation) {
	h.heartbeat.Allocations = [schema.PriorityCount]lan.Allocation{allocation, allocation, allocation}
}

// expectComplete stops the signal, lets backfill drain, and expects every reading in history at its
// nominal bound, unless shore was told that it is lost.
func (h *harness) expectComplete() {
	h.t.Helper()
	h.write = nil
	h.hasCredit = true
	h.heartbeat.LinkUp = true
	h.setAllocations(lan.Allocation{})
	h.run(30 * time.Second)
	if status := h.sender.GetStatus(h.now); status.RowsSaved != status.RowsWritten || status.BackfillPending != 0 {
		h.t.Fatalf("backfill has not drained: %+v", status)
	}
	for _, expected := range h.readings {
		actual, found := h.shore.History[expected.channel.Name][expected.timeMs]
		isRight := actual.Value == expected.value ||
			expected.channel.Kind == schema.Float &&
				math.Abs(actual.Value.Float()-expected.value.Float()) <= actual.Bound
		if (!found || !isRight || actual.Bound > expected.channel.Bound) && !h.isReportedLost(expected.timeMs) {
			h.t.Fatalf("history has %+v for %+v", actual, expected)
		}
	}
}

func (h *harness) isReportedLost(timeMs int64) bool {
	for _, lost := range h.shore.Lost {
		if lost.MinMs <= timeMs && timeMs <= lost.MaxMs {
			return true
		}
	}
	return false
}

func (h *harness) expectLagBelow(channel string, limit time.Duration) {
	h.t.Helper()
	if lag := time.Duration(h.getTrueMs()-h.shore.Live[channel].TimeMs) * time.Millisecond; lag >= limit || lag < 0 {
		h.t.Fatalf("at %v the lag of %s is %v, expected below %v", h.now, channel, lag, limit)
	}
}

func (h *harness) expectKeyframeCount(expected uint64) {
	h.t.Helper()
	if actual := h.sender.counters.KeyframeCount; actual != expected {
		h.t.Fatalf("%d keyframes, expected %d", actual, expected)
	}
}

// getLastFrame returns the lane's last live frame on shore.
func (h *harness) getLastFrame(priority schema.Priority) sessiontest.Frame {
	for _, frame := range slices.Backward(h.shore.Frames) {
		if frame.Priority == priority && !frame.Backfill {
			return frame
		}
	}
	h.t.Fatalf("shore has no live frame of lane %v", priority)
	return sessiontest.Frame{}
}

// countBackfillRows returns the backfilled rows among the frames from index first on.
func (h *harness) countBackfillRows(first int) (count int) {
	for _, frame := range h.shore.Frames[first:] {
		if frame.Backfill {
			count += len(frame.Times)
		}
	}
	return count
}
