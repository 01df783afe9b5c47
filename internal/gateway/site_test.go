package gateway

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	backfillSegment   = 100
	backfillFrameSize = 3000
)

// testSite runs Cores between model devices and a simulated link and shore, in virtual time.
type testSite struct {
	t          testing.TB
	now        time.Duration
	shore      *linksim.Shore
	conditions linkemu.Conditions
	cores      []*Core
	devices    []*testDevice
	byName     map[string]*testDevice
	// links, unless it is nil, is the gateways' list. gatewayCount includes those that were killed.
	links        []send.LinkOptions
	gatewayCount int
	// tickInterval, unless it is 0, models a gateway that is short of CPU.
	tickInterval time.Duration
	// dropsPacket, unless it is nil, selects packets of the gateways that are lost.
	dropsPacket func(pathIndex int, packet []byte) bool
	// sampleBits is the cost of a sample at nominal bounds.
	sampleBits float64
	// backfillRowCount is the rows in each backfill frame, which holds the high lane.
	backfillRowCount uint32
	backfillBytes    int
	schemaCount      int
	// lags holds each lane's lag every testRowPeriod; changeCount counts changes of allocations.
	lags        [schema.PriorityCount][]time.Duration
	changeCount int
	// onDelivery, unless it is nil, takes each message that shore delivers.
	onDelivery func(protocol.Message)
}

type testOutput struct {
	site  *testSite
	index int
}

func (o testOutput) SendReplica(index int, packet []byte) {
	if o.site.dropsPacket == nil || !o.site.dropsPacket(index, packet) {
		o.site.shore.Send(o.site.now, o.index, index, packet)
	}
}

func parsePacket(packet []byte) link.Body {
	reader := wire.NewReader(packet)
	link.ReadPacketHeader(reader)
	return expect.Must(link.ParseBody(reader.ReadRest()))
}

func (o testOutput) CloseDevice(ConnectionID) {}

func (o testOutput) SendDevice(id ConnectionID, data []byte) {
	message, _, err := new(lan.Decoder).Decode(data)
	if err != nil {
		o.site.t.Fatal(err)
	}
	switch d := o.site.devices[id]; message := message.(type) {
	case *lan.Heartbeat:
		for priority, allocation := range message.Allocations {
			if d.heartbeat.Allocations[priority].Step != allocation.Step {
				o.site.changeCount++
			}
		}
		d.handleHeartbeat(message)
	case *lan.Refuse:
		d.refusal = message.Reason
	}
}

// newTestSite starts one gateway per element of deviceCounts, and lets it settle.
func newTestSite(t testing.TB, conditions linkemu.Conditions, seed uint64, deviceCounts ...int) *testSite {
	return newTestSiteWithLimits(t, conditions, schema.DefaultLagLimits(), seed, deviceCounts...)
}

func newTestSiteWithLimits(
	t testing.TB, conditions linkemu.Conditions, limits schema.LagLimits, seed uint64, deviceCounts ...int,
) *testSite {
	s := newEmptyTestSite(t, conditions, seed)
	for _, count := range deviceCounts {
		s.addGateway(limits, count)
	}
	s.run(15 * time.Second)
	s.resetMeasurements()
	return s
}

func newEmptyTestSite(t testing.TB, conditions linkemu.Conditions, seed uint64) *testSite {
	s := &testSite{t: t, conditions: conditions, sampleBits: 1, byName: map[string]*testDevice{}}
	s.shore = linksim.NewShore(conditions, seed, s.deliver)
	s.shore.VerifyFrames = s.completeFrames
	return s
}

func (s *testSite) addGateway(limits schema.LagLimits, deviceCount int) {
	index := s.gatewayCount
	s.gatewayCount++
	options := send.SenderOptions{RateKbps: int(s.conditions.RateKbps), LagLimits: limits, Seed: [32]byte{byte(index)}}
	core := NewCore(CoreOptions{
		Name: fmt.Sprint("gateway", index), SenderOptions: options, Logger: slog.New(slog.DiscardHandler),
	}, testOutput{s, index})
	if s.links != nil {
		core.SetLinks(s.links)
	}
	for path := range len(s.links) * linksim.ReplicaCount {
		core.AssignPath(path, s.links[path/linksim.ReplicaCount].Name, fmt.Sprint(path%linksim.ReplicaCount))
	}
	s.cores = append(s.cores, core)
	s.shore.AddGateway(core)
	for range deviceCount {
		s.addDevice(core, fmt.Sprint("wtg", len(s.devices)), 1)
	}
}

func (s *testSite) addDevice(core *Core, name string, incarnation uint64) *testDevice {
	d := &testDevice{
		core: core, id: ConnectionID(len(s.devices)), name: name, gain: 0.5 + float64(len(s.devices)%11)/10,
	}
	for priority := range d.lanes {
		d.lanes[priority].segment = uint32(priority + 1)
	}
	s.devices, s.byName[name] = append(s.devices, d), d
	hello := testHello
	hello.Incarnation = incarnation
	core.Connect(d.id, name)
	core.HandleMessage(s.now, d.id, &hello)
	core.HandleMessage(s.now, d.id, &lan.Frame{Class: lan.ClassControl, Payload: []byte{1}})
	return d
}

// killFirstGateway moves its devices to the next one. They resend their unsaved frames and register again.
func (s *testSite) killFirstGateway() {
	killed := s.cores[0]
	s.cores = s.cores[1:]
	for _, d := range s.devices {
		if d.core != killed {
			continue
		}
		killed.Disconnect(d.id)
		d.core = s.cores[0]
		d.core.Connect(d.id, d.name)
		hello := testHello
		hello.Incarnation = 1
		for priority, allocation := range d.heartbeat.Allocations {
			hello.Steps[priority] = allocation.Step
		}
		d.core.HandleMessage(s.now, d.id, &hello)
		for _, item := range d.lanes {
			for _, frame := range item.unsaved {
				d.core.HandleMessage(s.now, d.id, &frame)
			}
		}
		d.core.HandleMessage(s.now, d.id,
			&lan.Frame{Class: lan.ClassControl, Sequence: 1, Payload: new(protocol.Register).Append(nil)})
	}
}

func (s *testSite) deliver(message protocol.Message) {
	if s.onDelivery != nil {
		s.onDelivery(message)
	}
	switch number := message.Segment.Number; {
	case number == backfillSegment:
		s.backfillBytes += len(message.Payload)
	case number == protocol.ControlSegment && protocol.IsSchemaUpload(message.Payload):
		s.schemaCount++
	case number != protocol.ControlSegment:
		item := &s.byName[message.Segment.Device].lanes[(number-1)%schema.PriorityCount]
		tickCount := binary.LittleEndian.Uint32(message.Payload[len(message.Payload)-codec.ChecksumSize:])
		item.shoreTime = max(item.shoreTime, time.Duration(tickCount)*TickInterval)
	}
}

// completeFrames is the protocol.FrameVerifier of a twin that takes each frame from its device.
func (s *testSite) completeFrames(_, frames []protocol.Message, _ []byte, _ uint32, _ bool) bool {
	for index, frame := range frames {
		unsaved := s.byName[frame.Segment.Device].lanes[(frame.Segment.Number-1)%schema.PriorityCount].unsaved
		position := slices.IndexFunc(unsaved, func(sent lan.Frame) bool {
			return sent.Segment == frame.Segment.Number && sent.Sequence == frame.Sequence
		})
		if position < 0 {
			return false
		}
		frames[index].Payload = unsaved[position].Payload
	}
	return true
}

func (s *testSite) setLink(change func(*linkemu.Conditions)) {
	change(&s.conditions)
	s.shore.SetConditions(s.now, s.conditions)
}

func (s *testSite) startBackfill() {
	for _, d := range s.devices {
		d.hasPending = true
		d.core.HandleMessage(s.now, d.id, &lan.Status{BackfillPending: 1, PendingSampleCount: 1 << 30})
	}
	s.resetMeasurements()
}

func (s *testSite) resetMeasurements() { s.lags, s.changeCount = [3][]time.Duration{}, 0 }

func (s *testSite) run(duration time.Duration) {
	const phaseCount = int(testRowPeriod / TickInterval)
	for end := s.now + duration; s.now < end; s.now += TickInterval {
		if err := s.shore.Step(s.now); err != nil {
			s.t.Fatal(err)
		}
		for index, d := range s.devices {
			isRowDue := !d.isIdle && (index+d.phaseOffset)%phaseCount == int(s.now/TickInterval)%phaseCount
			if isRowDue {
				s.sampleDevice(d)
			}
			if d.sendFrames(s.now) || isRowDue {
				d.sendReport(s.now)
			}
		}
		for _, core := range s.cores {
			if s.now%max(s.tickInterval, TickInterval) == 0 {
				core.Tick(s.now)
			}
		}
	}
}

func (s *testSite) sampleDevice(d *testDevice) {
	for priority := range d.lanes {
		if !d.heartbeat.Allocations[priority].Shed {
			s.lags[priority] = append(s.lags[priority], s.now-d.lanes[priority].shoreTime)
		}
	}
	d.writeRow(s.now, s.sampleBits)
	for d.hasPending && d.backfillSent < d.heartbeat.BackfillCredit {
		frame := lan.Frame{
			Class: lan.ClassBackfill, Segment: backfillSegment, Sequence: d.backfillSequence,
			RowCount: s.backfillRowCount, Payload: make([]byte, backfillFrameSize),
		}
		d.core.HandleMessage(s.now, d.id, &frame)
		d.backfillSent, d.backfillSequence = d.backfillSent+uint64(len(frame.Payload)), d.backfillSequence+1
	}
}

// getLag returns a quantile of the lag of the lanes that were not shed.
func (s *testSite) getLag(priority schema.Priority, quantile float64) time.Duration {
	lags := s.lags[priority]
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[int(quantile*float64(len(lags)-1))]
}

func (s *testSite) expectLag(priority schema.Priority, quantile float64, limit time.Duration) {
	s.t.Helper()
	if lag := s.getLag(priority, quantile); lag > limit {
		s.t.Errorf("at %v: quantile %v of the %v lag is %v, expected at most %v", s.now, quantile, priority, lag, limit)
	}
}

// countDegraded returns the number of widened and of shed lanes of each priority.
func (s *testSite) countDegraded() (widened, shed [schema.PriorityCount]int) {
	for _, d := range s.devices {
		for priority, allocation := range d.heartbeat.Allocations {
			if allocation.Level > testTopLevels[priority] {
				s.t.Fatalf("level %d exceeds the lane's top level", allocation.Level)
			}
			widened[priority] += min(int(allocation.Level), 1)
			if allocation.Shed {
				shed[priority]++
			}
		}
	}
	return widened, shed
}

// runUntil runs in steps of testRowPeriod until isDone, and returns how long that took.
func (s *testSite) runUntil(timeout time.Duration, isDone func() bool) time.Duration {
	start := s.now
	for !isDone() && s.now-start <= timeout {
		s.run(testRowPeriod)
	}
	return s.now - start
}

func (s *testSite) isDegraded() bool {
	widened, shed := s.countDegraded()
	return widened != [3]int{} || shed != [3]int{}
}

func (s *testSite) expectNominal() {
	s.t.Helper()
	if widened, shed := s.countDegraded(); widened != [3]int{} || shed != [3]int{} {
		s.t.Errorf("at %v: %v lanes are widened and %v shed, expected none", s.now, widened, shed)
	}
}
