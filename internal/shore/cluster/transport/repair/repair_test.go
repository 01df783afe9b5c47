package repair

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// testPath has a round trip of one tick.
type testPath struct {
	test     *testing.T
	random   *rand.Rand
	now      time.Duration
	sender   *Sender
	receiver Receiver
	// streamLoss and datagramLoss are probabilities.
	streamLoss, datagramLoss float64
	sent, received           [][]byte
	segmentCount             int
}

func newTestPath(test *testing.T, streamLoss, datagramLoss float64) *testPath {
	return &testPath{
		test: test, random: rand.New(rand.NewPCG(1, 2)), sender: NewSender(1),
		receiver: Receiver{MaxMessageBytes: 1 << 20}, streamLoss: streamLoss, datagramLoss: datagramLoss,
	}
}

func (p *testPath) deliver(packet []byte, loss float64) {
	if packet == nil {
		return
	}
	if packet[0] == kindSegment || packet[0] == kindLastSegment {
		p.segmentCount++
	}
	if p.random.Float64() < loss {
		return
	}
	messages, answer, err := p.receiver.HandlePacket(packet)
	expect.NoError(p.test, err)
	p.received = append(p.received, messages...)
	if answer != nil && p.random.Float64() >= loss {
		for _, datagram := range expect.Must(p.sender.HandleStatus(p.now, answer)) {
			p.deliver(datagram, loss)
		}
	}
}

// run sends a message of up to maxBytes per tick, unless maxBytes is 0.
func (p *testPath) run(duration time.Duration, maxBytes int) {
	for end := p.now + duration; p.now < end; p.now += TickInterval {
		p.deliver(p.sender.Tick(p.now), p.datagramLoss)
		if maxBytes == 0 {
			continue
		}
		message := bytes.Repeat([]byte{byte(len(p.sent))}, 1+p.random.IntN(maxBytes))
		frame, datagrams, _ := p.sender.Send(p.now, message)
		p.sent = append(p.sent, message)
		p.deliver(slices.Concat(frame.Header, frame.Message), p.streamLoss)
		for _, datagram := range datagrams {
			p.deliver(datagram, p.datagramLoss)
		}
	}
}

func TestEveryMessageArrivesOnceAndInOrder(t *testing.T) {
	for name, testCase := range map[string]struct {
		streamLoss, datagramLoss float64
		// maxOverhead is the number of datagrams per segment.
		maxOverhead float64
	}{
		"no loss": {0, 0, 0}, "blocked datagrams": {0, 1, 0}, "stalled stream": {1, 0, 1},
		"loss on both": {0.5, 0.2, 1.6},
	} {
		p := newTestPath(t, testCase.streamLoss, testCase.datagramLoss)
		p.run(10*time.Second, 10*segmentBytes)
		p.run(2*time.Second, 0)
		if !slices.EqualFunc(p.sent, p.received, bytes.Equal) || len(p.sender.segments) > 0 {
			t.Errorf("%s: sent %d messages, received %d, and retained %d segments", name, len(p.sent), len(p.received),
				len(p.sender.segments))
		}
		if overhead := float64(p.segmentCount) / float64(p.sender.first); overhead > testCase.maxOverhead {
			t.Errorf("%s: %.2f datagrams per segment, expected at most %v", name, overhead, testCase.maxOverhead)
		}
	}
}

func TestMessagesContinueAfterAnOutageOrARestart(t *testing.T) {
	for name, interrupt := range map[string]func(*testPath){
		"outage": func(p *testPath) {
			p.streamLoss, p.datagramLoss = 1, 1
			p.run(5*time.Second, 3*segmentBytes)
			p.streamLoss = 0
		},
		"receiver restarts": func(p *testPath) { p.receiver = Receiver{MaxMessageBytes: 1 << 20} },
		"sender restarts":   func(p *testPath) { p.sender = NewSender(2) },
	} {
		p := newTestPath(t, 0.5, 0.2)
		p.run(time.Second, 3*segmentBytes)
		interrupt(p)
		p.run(2*time.Second, 3*segmentBytes)
		p.run(time.Second, 0)
		if !slices.EqualFunc(p.sent[len(p.sent)-150:], p.received[len(p.received)-150:], bytes.Equal) {
			t.Errorf("%s: the last messages have not arrived", name)
		}
	}
}

func FuzzPackets(f *testing.F) {
	f.Add(header{kindLastSegment, 1, 0, 0}.appendTo(nil), status{senderID: 1, probeTime: 1 << 40}.appendTo(nil))
	f.Fuzz(func(t *testing.T, packet, answer []byte) {
		receiver, sender := Receiver{MaxMessageBytes: 10}, NewSender(1)
		messages, _, _ := receiver.HandlePacket(packet)
		sender.Send(0, make([]byte, 3*segmentBytes))
		datagrams, _ := sender.HandleStatus(0, answer)
		if len(messages) > 1 || len(messages) == 1 && len(messages[0]) > 10 || len(datagrams) > 3 {
			t.Errorf("one packet gave the messages %x, and one status %d datagrams", messages, len(datagrams))
		}
	})
}
