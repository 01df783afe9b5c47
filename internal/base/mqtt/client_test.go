package mqtt

import (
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
	socket, broker := net.Pipe()
	go func() {
		for _, response := range []io.WriterTo{
			&packets.Connack{Properties: &packets.Properties{MaximumPacketSize: new(uint32(500))}},
			&packets.Suback{PacketID: subscribePacketID, Reasons: []byte{0}, Properties: &packets.Properties{}},
		} {
			expect.Must(packets.ReadPacket(broker))
			expect.Must(response.WriteTo(broker))
		}
	}()
	c, err := startClient(t.Context(), socket, version5{}, &Broker{}, Options{
		KeepAlive: 5 * time.Second, PingInterval: time.Second, Timeout: time.Second, Filters: []string{"#"},
		MaxMessageSize: 99,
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
		time.Sleep(2 * time.Second)
		expect.Must(message.WriteTo(broker))
		expect.Equal(t, "the delay without a response", (<-c.Messages).Delay, 3*time.Second)
		<-c.Context.Done()
		if cause := context.Cause(c.Context); !strings.Contains(cause.Error(), "not answered a ping") {
			t.Errorf("the session ended with %v, expected a ping timeout", cause)
		}
	})
}
