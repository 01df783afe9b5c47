package sparkplug

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"

	"github.com/eclipse/paho.golang/packets"
)

func TestBlockedWriteClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, broker := net.Pipe()
		var cause error
		c := connection{socket: packets.NewThreadSafeConn(socket), fail: func(err error) { cause = err }}
		c.publish("topic", make([]byte, batchSize))
		if _, err := broker.Read(make([]byte, 1)); !errors.Is(cause, os.ErrDeadlineExceeded) || !errors.Is(err, io.EOF) {
			t.Errorf("the session ended with %v and the broker read %v, expected a timeout and EOF", cause, err)
		}
	})
}
