package capacity_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	bytesPerKilobit = 125
	returnDelay     = 300 * time.Millisecond
)

type sentPacket struct {
	capacity.Sample
	isReceived bool
}

// acknowledgement reports the packets before end, and reaches the sender at arrivalTime.
type acknowledgement struct {
	end         int
	arrivalTime time.Duration
}

// scenario sends full packets over one path, at its load or the Estimator's pacing rate, whichever is less.
type scenario struct {
	now        time.Duration
	estimator  *capacity.Estimator
	uplink     *linkemu.Bottleneck
	conditions linkemu.Conditions
	load       float64
	pacer      link.Pacer

	packets []sentPacket
	// The packets before receivedEnd have arrived or are lost, and the Estimator knows those before ackedEnd.
	receivedEnd, ackedEnd int
	acknowledgements      []acknowledgement
}

func (s *scenario) step() {
	for packet, found := s.uplink.Receive(s.now); found; packet, found = s.uplink.Receive(s.now) {
		index := packet.Destination.(int)
		s.packets[index].isReceived, s.packets[index].ArrivalTime = true, s.now
		s.receivedEnd = index + 1
	}
	if s.now%link.AckInterval == 0 {
		s.acknowledgements = append(s.acknowledgements, acknowledgement{s.receivedEnd, s.now + returnDelay})
	}
	if s.acknowledgements[0].arrivalTime <= s.now {
		s.acknowledge(s.acknowledgements[0].end)
		s.acknowledgements = s.acknowledgements[1:]
	}
	if s.now%link.PollInterval == 0 {
		s.send()
	}
	s.now += time.Millisecond
}

func (s *scenario) acknowledge(end int) {
	if end == s.ackedEnd {
		return
	}
	for ; s.ackedEnd < end; s.ackedEnd++ {
		sent := s.packets[s.ackedEnd]
		packet := capacity.Packet{SendTime: sent.SendTime, Size: sent.Size, IsLost: !sent.isReceived, IsPrimary: true}
		if previous := s.packets[max(s.ackedEnd-1, 0)]; packet.IsLost && !previous.isReceived {
			packet.RunTime = max(sent.SendTime-previous.SendTime, time.Nanosecond)
		}
		s.estimator.AddPacket(packet)
	}
	s.estimator.AddSample(s.now, s.packets[end-1].Sample, int64(len(s.packets)*link.MaxMTU))
}

func (s *scenario) send() {
	s.estimator.Poll(s.now)
	rate := s.estimator.GetPacingRate(s.now)
	if !s.estimator.NeedsPadding(s.now) {
		rate = min(rate, s.load)
	}
	for s.pacer.Refill(s.now, rate); s.pacer.CanSend(); s.pacer.Charge(link.MaxMTU) {
		s.sendPacket()
	}
}

func (s *scenario) sendPacket() {
	s.uplink.Send(s.now, linkemu.Packet{
		Payload: make([]byte, link.MaxMTU-linkemu.HeaderSize), Destination: len(s.packets),
	})
	sample := capacity.Sample{SendTime: s.now, Size: link.MaxMTU, SentTotal: int64((len(s.packets) + 1) * link.MaxMTU)}
	s.packets = append(s.packets, sentPacket{Sample: sample})
}

// run describes the first hold, each entry into Verifying or Draining, each change of the capacity by 5%, and the end.
func (s *scenario) run(duration time.Duration) string {
	var output strings.Builder
	start, printedCapacity := s.now, s.estimator.GetCapacity()
	var holdTime time.Duration
	for s.now < start+duration {
		previous := s.estimator.GetState()
		s.step()
		if s.estimator.IsHolding(s.now) {
			if holdTime == 0 {
				fmt.Fprintf(&output, "%.1f s: holding\n", (s.now - start).Seconds())
			}
			holdTime += time.Millisecond
		}
		state, ratio := s.estimator.GetState(), s.estimator.GetCapacity()/printedCapacity
		if state != previous && (state == capacity.Verifying || state == capacity.Draining) || ratio < 0.95 ||
			ratio > 1.05 {
			printedCapacity = s.estimator.GetCapacity()
			fmt.Fprintf(&output, "%.1f s: %v at %.0f kbps\n", (s.now - start).Seconds(), state,
				printedCapacity/bytesPerKilobit)
		}
	}
	fmt.Fprintf(&output, "end: %.0f kbps, %.0f%% loss, held for %.1f s\n", s.estimator.GetCapacity()/bytesPerKilobit,
		100*s.estimator.GetLossRate(), holdTime.Seconds())
	return output.String()
}

// TestScenarios plays the files in testdata. "start rate=KBPS load=KBPS" begins on the default link at that
// configured rate. "run seconds=N" first applies the JSON object of link conditions below it, if any.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *scenario
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "start" {
				var rateKbps, loadKbps int
				data.ScanArgs(t, "rate", &rateKbps)
				data.ScanArgs(t, "load", &loadKbps)
				s = &scenario{conditions: linkemu.DefaultConditions(), load: float64(loadKbps * bytesPerKilobit)}
				s.conditions.RateKbps = float64(rateKbps)
				s.estimator = capacity.NewEstimator(0.99 * s.conditions.RateKbps * bytesPerKilobit)
				s.uplink = linkemu.NewBottleneck(linkemu.Uplink, s.conditions, 1)
				return s.run(10 * time.Second)
			}
			var seconds int
			data.ScanArgs(t, "seconds", &seconds)
			if data.Input != "" {
				s.conditions = expect.Must(s.conditions.Merge(json.RawMessage(data.Input)))
				s.uplink.SetConditions(s.now, s.conditions)
			}
			return s.run(time.Duration(seconds) * time.Second)
		})
	})
}
