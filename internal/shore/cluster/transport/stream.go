package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
)

// streamIdleTimeout exceeds the time after which a node with a hung disk stops.
const streamIdleTimeout = 2 * time.Minute

// OpenNamedStream returns a connection that carries what Options.ServeNamedStream writes for streamName on the node
// called name.
func OpenNamedStream(
	ctx context.Context, credential *pki.Credential, name, address, streamName string,
) (net.Conn, error) {
	connection, err := dial(ctx, credential, name, address, purposeNamedStream)
	if err != nil {
		return nil, err
	}
	if err := WriteFrame(connection, []byte(streamName)); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return streamReader{connection, streamIdleTimeout}, nil
}

// streamWriter fails once the credential of the stream's reader is revoked.
type streamWriter struct {
	connection net.Conn
	credential *pki.Credential
	remote     pki.Peer
}

func (w streamWriter) Write(data []byte) (int, error) {
	if w.credential.IsRevoked(w.remote) {
		return 0, fmt.Errorf("credential %s is revoked", w.remote.Serial)
	}
	return w.connection.Write(data)
}

// streamReader fails a read that gets no data for timeout.
type streamReader struct {
	net.Conn
	timeout time.Duration
}

func (r streamReader) Read(buffer []byte) (int, error) {
	if err := r.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	return r.Conn.Read(buffer)
}
