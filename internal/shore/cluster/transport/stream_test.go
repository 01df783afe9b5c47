package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func openTestStream(t *testing.T, credential *pki.Credential, serve func(context.Context, io.Writer) error) net.Conn {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := New(Options{
		Credential: credential, Listener: listener, Logger: slog.New(slog.DiscardHandler), ServeStream: serve,
	})
	server.Serve()
	t.Cleanup(server.Close)
	stream := expect.Must(OpenStream(t.Context(), credential, credential.Node, listener.Addr().String()))
	t.Cleanup(func() { _ = stream.Close() })
	return stream
}

func TestRevocationEndsAnOpenStream(t *testing.T) {
	credential := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "a")
	stream := openTestStream(t, credential, func(_ context.Context, writer io.Writer) error {
		credential.SetRevoked([]string{credential.Serial})
		_, err := io.WriteString(writer, "secret")
		return err
	})
	data, _ := io.ReadAll(stream)
	expect.Equal(t, "data after the revocation", string(data), "")
}

func TestSilentStreamTimesOut(t *testing.T) {
	credential := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "a")
	stream := openTestStream(t, credential, func(ctx context.Context, _ io.Writer) error {
		<-ctx.Done()
		return nil
	}).(streamReader)
	stream.timeout = time.Millisecond
	_, err := io.ReadAll(stream)
	expect.Equal(t, "has timed out", errors.Is(err, os.ErrDeadlineExceeded), true)
}
