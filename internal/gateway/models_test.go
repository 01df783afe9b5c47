package gateway

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// partRecorder is an Output that keeps the model bytes of each connection.
type partRecorder map[ConnectionID][]byte

func (r partRecorder) SendDevice(id ConnectionID, data []byte) {
	message, _, _ := new(lan.Decoder).Decode(data)
	if part, isPart := message.(*lan.ModelPart); isPart {
		r[id] = append(r[id], part.Data...)
	}
}

func (partRecorder) CloseDevice(ConnectionID) {}
func (partRecorder) SendReplica(int, []byte)  {}

// newModelCore returns a Core with the connections 1 and 2.
func newModelCore() (*Core, partRecorder) {
	received := partRecorder{}
	core := NewCore(CoreOptions{
		SenderOptions: send.SenderOptions{RateKbps: 100, LagLimits: schema.DefaultLagLimits()},
		Logger:        slog.New(slog.DiscardHandler),
	}, received)
	for index, name := range []string{"a", "b"} {
		core.Connect(ConnectionID(index+1), name)
		core.HandleMessage(0, ConnectionID(index+1), &lan.Hello{})
	}
	return core, received
}

func TestModelIsServedToOneDeviceAfterAnother(t *testing.T) {
	core, received := newModelCore()
	data := bytes.Repeat([]byte("model"), modelPartSize/2)
	hash := codec.HashModel(data)
	core.requestModel(0, hash).data = data
	for tick := range 6 {
		for id := ConnectionID(1); id <= 2; id++ {
			if offset := len(received[id]); offset < len(data) {
				core.HandleMessage(0, id, &lan.ModelRequest{Hash: uint64(hash), Offset: uint32(offset)})
			}
		}
		core.serveModels(0)
		if tick == 2 {
			expect.Equal(t, "sizes after 3 ticks", []int{len(received[1]), len(received[2])}, []int{len(data), 0})
		}
	}
	expect.Equal(t, "received", received, partRecorder{1: data, 2: data})
}

func TestDamagedOrAbandonedModelLeavesTheCache(t *testing.T) {
	core, _ := newModelCore()
	core.requestModel(0, 1).data = []byte("damaged")
	core.HandleMessage(0, 1, &lan.ModelRequest{Hash: 1})
	core.serveModels(0)
	expect.Equal(t, "model count after damage", len(core.models), 0)

	core.HandleMessage(0, 1, &lan.ModelRequest{Hash: 2})
	core.serveModels(time.Hour)
	expect.Equal(t, "model count while requested", len(core.models), 1)
	core.Disconnect(1)
	core.serveModels(time.Hour + modelIdleTimeout)
	expect.Equal(t, "model count when abandoned", len(core.models), 0)
}
