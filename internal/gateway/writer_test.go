package gateway

import (
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
)

func TestStalledWriteDelaysNeitherTheCoreNorOtherDevices(t *testing.T) {
	t.Parallel()
	f := newSocketFixture(t)
	stalledStream, stalledReader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg2"),
		lan.Append(nil, &testHello))
	readUntil[*lan.Heartbeat](f, stalledReader, nil)
	f.gateway.mutex.Lock()
	stalled := f.gateway.connections[f.gateway.lastID]
	f.gateway.mutex.Unlock()
	func() {
		// Holding flushMutex stands for a writer whose thread gets no CPU.
		stalled.flushMutex.Lock()
		defer stalled.flushMutex.Unlock()
		_, err := stalledStream.Write(lan.Append(lan.Append(nil, &lan.LinkQuery{}), &lan.Hello{Incarnation: 1}))
		f.check(err)
		stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
		f.expectSaved(stream, reader, 0)
	}()
	// The Hello of another incarnation ends the connection, after the messages that waited.
	readUntil[*lan.LinkAnswer](f, stalledReader, nil)
	readUntil[*lan.Refuse](f, stalledReader, nil)
	if message, err := stalledReader.Read(); err == nil {
		t.Errorf("%+v followed the Refuse, expected the end of the connection", message)
	}
}
