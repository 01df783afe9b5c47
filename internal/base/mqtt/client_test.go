package mqtt

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// startPipeClient returns a client, and the broker's end of its connection after the SUBACK.
func startPipeClient(t *testing.T) (*Client, net.Conn) {
	return startDelayedClient(t, 0, time.Time{})
}

// startDelayedClient is startPipeClient with a delay of each response in the handshake.
func startDelayedClient(t *testing.T, delay time.Duration, stalledAt time.Time) (*Client, net.Conn) {
	socket, broker := net.Pipe()
	go func() {
		for _, response := range []io.WriterTo{
			&packets.Connack{Properties: &packets.Properties{MaximumPacketSize: new(uint32(500))}},
			&packets.Suback{PacketID: subscribePacketID, Reasons: []byte{0}, Properties: &packets.Properties{}},
		} {
			expect.Must(packets.ReadPacket(broker))
			time.Sleep(delay)
			expect.Must(response.WriteTo(broker))
		}
	}()
	c, err := startClient(t.Context(), socket, version5{}, &Broker{}, Options{
		KeepAlive: 5 * time.Second, PingInterval: time.Second, Timeout: time.Minute, Filters: []string{"#"},
		MaxMessageSize: 99, StallThreshold: 2 * time.Second, StalledAt: stalledAt,
	})
	expect.NoError(t, err)
	t.Cleanup(c.Close)
	return c, broker
}

func TestBlockedWriteClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, broker := startPipeClient(t)
		expect.Equal(t, "the payload limit", c.GetMaxPayloadSize("topic"), 487)
		c.Publish("topic", make([]byte, batchSize))
		_, err := broker.Read(make([]byte, 1))
		if cause := context.Cause(c.Context); !errors.Is(cause, os.ErrDeadlineExceeded) || !errors.Is(err, io.EOF) {
			t.Errorf("the session ended with %v and the broker read %v, expected a timeout and EOF", cause, err)
		}
	})
}

func TestDelayCountsFromTheLastAnsweredPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, broker := startPipeClient(t)
		message := &packets.Publish{Topic: "topic", Properties: &packets.Properties{}}
		expect.Must(packets.ReadPacket(broker))
		expect.Must(packets.NewControlPacket(packets.PINGRESP).WriteTo(broker))
		expect.Must(message.WriteTo(broker))
		expect.Equal(t, "the delay after a response", (<-c.Messages).Delay, 0)

		expect.Must(packets.ReadPacket(broker))
		go func() { _, _ = io.Copy(io.Discard, broker) }()
		time.Sleep(2 * time.Second)
		expect.Must(message.WriteTo(broker))
		expect.Equal(t, "the delay without a response", (<-c.Messages).Delay, 3*time.Second)
		<-c.Context.Done()
		if cause := context.Cause(c.Context); !strings.Contains(cause.Error(), "not answered a ping") {
			t.Errorf("the session ended with %v, expected a ping timeout", cause)
		}
	})
}

func measureDelay(c *Client, broker net.Conn) time.Duration {
	expect.Must((&packets.Publish{Topic: "topic", Properties: &packets.Properties{}}).WriteTo(broker))
	return (<-c.Messages).Delay
}

func TestDelayIncludesCongestionThatPrecedesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 900 * time.Millisecond
		c, broker := startDelayedClient(t, delay, time.Time{})
		expect.Equal(t, "the delay", measureDelay(c, broker), delay)
	})
}

func TestDelayIncludesTheBacklogOfAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, broker := startDelayedClient(t, 0, time.Now().Add(-8*time.Second))
		var delaysInSeconds []float64
		for range 3 {
			expect.Must(packets.ReadPacket(broker))
			expect.Must(packets.NewControlPacket(packets.PINGRESP).WriteTo(broker))
			delaysInSeconds = append(delaysInSeconds, measureDelay(c, broker).Seconds())
		}
		expect.Equal(t, "the delays", delaysInSeconds, []float64{9, 10, 0})
	})
}

func TestBacklogOfTheCallerIsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, broker := startPipeClient(t)
		go func() { _, _ = io.Copy(io.Discard, broker) }()
		go func() {
			for range 2 * queueLength {
				expect.Must((&packets.Publish{Topic: "topic", Properties: &packets.Properties{}}).WriteTo(broker))
			}
		}()
		time.Sleep(time.Minute)
		for range 2 * queueLength {
			expect.NoError(t, context.Cause(c.Context))
			<-c.Messages
		}
		synctest.Wait() // A net.Pipe also blocks the write of the last message's empty payload, which follows it.
	})
}

func TestMatchesFilter(t *testing.T) {
	for filter, expected := range map[string]bool{
		"a/b": true, "a/+": true, "#": true, "a/b/#": true, "$share/group/a/b": true,
		"a": false, "a/b/+": false, "+/c": false,
	} {
		expect.Equal(t, "whether a/b matches "+filter, MatchesFilter(filter, "a/b"), expected)
	}
}

func TestTimeoutSelectsNoOlderVersion(t *testing.T) {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0")) // The kernel accepts, and nothing responds.
	t.Cleanup(func() { _ = listener.Close() })
	_, err := (&Broker{Address: listener.Addr().String()}).Connect(t.Context(),
		Options{KeepAlive: time.Minute, PingInterval: time.Second, Timeout: 100 * time.Millisecond})
	if !IsTimeout(err) || strings.Contains(err.Error(), "3.1.1") {
		t.Errorf("Connect = %v, expected a timeout without an attempt with MQTT 3.1.1", err)
	}
}

func TestOnlyABrokerThatClosesEachConnectionOfVersion5SelectsTheOlderVersion(t *testing.T) {
	for closedCount, expected := range map[int]string{1: "5", 2: "3.1.1"} {
		listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				const versionOffset = 8
				connect := make([]byte, versionOffset+1)
				if _, _ = io.ReadFull(socket, connect); connect[versionOffset] != 5 {
					_, _ = socket.Write([]byte{0x20, 2, 0, 0})
					_, _ = io.Copy(io.Discard, socket)
				} else if closedCount--; closedCount < 0 {
					_, _ = socket.Write([]byte{0x20, 3, 0, 0, 0})
					_, _ = io.Copy(io.Discard, socket)
				}
				_ = socket.Close()
			}
		}()
		c := expect.Must((&Broker{Address: listener.Addr().String()}).Connect(t.Context(),
			Options{KeepAlive: time.Minute, PingInterval: time.Second, Timeout: time.Minute, MaxMessageSize: 99}))
		c.Close()
		expect.Equal(t, "the version", c.Version, expected)
	}
}

func TestBacklogBeforeTheSubackIsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount, payloadSize = 3, 8 * progressSize
		socket, broker := net.Pipe()
		go func() {
			expect.Must(packets.ReadPacket(broker))
			expect.Must((&packets.Connack{Properties: &packets.Properties{}}).WriteTo(broker))
			go func() { _, _ = io.Copy(io.Discard, broker) }()
			var backlog bytes.Buffer
			for range messageCount {
				expect.Must((&packets.Publish{Payload: make([]byte, payloadSize), Properties: &packets.Properties{}}).
					WriteTo(&backlog))
			}
			for ; backlog.Len() > 0; time.Sleep(time.Second) { // Each message takes longer than both timeouts.
				_, _ = broker.Write(backlog.Next(progressSize))
			}
		}()
		c, err := startClient(t.Context(), socket, version5{}, &Broker{}, Options{
			KeepAlive: 5 * time.Second, PingInterval: time.Second, Timeout: 5 * time.Second, Filters: []string{"#"},
			MaxMessageSize: 2 * payloadSize,
		})
		expect.NoError(t, err)
		defer c.Close()
		time.Sleep(messageCount*8*time.Second + 2*time.Second)
		expect.NoError(t, context.Cause(c.Context))
		expect.Equal(t, "the number of messages", len(c.Messages), messageCount)
	})
}

func TestQueueIsLimitedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payloadSize = 1 << 20
		c, broker := startPipeClient(t)
		synctest.Wait()
		c.options.MaxMessageSize = 2 * payloadSize
		go func() { _, _ = io.Copy(io.Discard, broker) }()
		go func() {
			for err := error(nil); err == nil; {
				_, err = (&packets.Publish{Payload: make([]byte, payloadSize), Properties: &packets.Properties{}}).
					WriteTo(broker)
			}
		}()
		for range 2 {
			time.Sleep(time.Second)
			expect.Equal(t, "the number of messages", len(c.Messages), maxQueuedSize/payloadSize)
			<-c.Messages
		}
	})
}
