package worker

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
)

// BaseURL starts the URL of every request between a worker and its parent. It is never resolved.
const BaseURL = "http://" + hostName

const hostName = "worker.invalid:80"

// newSocketPair returns the parent's and the worker's end of a connection.
func newSocketPair() (net.Conn, *os.File, error) {
	// No other child process may inherit an end.
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	connection, err := openConnection(descriptors[0])
	return connection, os.NewFile(uintptr(descriptors[1]), "socket"), err
}

// openConnection takes ownership of a socket's descriptor.
func openConnection(descriptor int) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	connection, err := net.FileConn(file)
	return connection, errors.Join(err, file.Close())
}

// getProtocols selects HTTP/2, which carries concurrent requests on one connection.
func getProtocols() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

func newClient(connection net.Conn) (*http.ClientConn, error) {
	transport := &http.Transport{
		Protocols: getProtocols(), DisableCompression: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
	}
	return transport.NewClientConn(context.Background(), "http", hostName)
}

// serveConnection serves handler in the background until the peer closes connection, and then calls onClose.
func serveConnection(connection net.Conn, handler http.Handler, onClose func()) {
	server := &http.Server{
		Handler: handler, Protocols: getProtocols(),
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				onClose()
			}
		},
	}
	_ = server.Serve(&singleListener{connection: connection}) // It returns the error of the second Accept.
}

// singleListener is a net.Listener that accepts one connection.
type singleListener struct {
	connection net.Conn
	isAccepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

func (*singleListener) Close() error { return nil }

func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }
