package source

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// serveRegisters answers a read of one register with its address, but sends only half a response for address 0.
// It closes the connection on any other request, and for address 9.
func serveRegisters(connection net.Conn) {
	defer func() { _ = connection.Close() }()
	for request := make([]byte, 12); ; {
		if _, err := io.ReadFull(connection, request); err != nil || request[11] != 1 || request[9] == 9 {
			return
		}
		response := []byte{request[0], request[1], 0, 0, 0, 5, request[6], request[7], 2, request[8], request[9]}
		if request[9] == 0 {
			response = response[:8]
		}
		_, _ = connection.Write(response) // A failure ends the next read too.
	}
}

func startRegisterServer(t *testing.T) (address string) {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go serveRegisters(connection)
		}
	}()
	return listener.Addr().String()
}

func TestAddressThatClosesTheConnectionSparesItsNeighbours(t *testing.T) {
	r, _ := startSource(t, Options{Settings: config.Source{URL: "modbus://" + startRegisterServer(t)}},
		",address,data_type\na,0,0,low,holding:8,int16\nb,0,0,low,holding:9,int16\nc,0,0,low,holding:10,int16")
	r.waitForValue(t, "a", "8")
	r.waitForValue(t, "c", "10")
	r.checkSamples(t, "b")
}

func TestModbusConnectionContinuesAfterATimeoutWithinAResponse(t *testing.T) {
	connection := &modbusConnection{
		adapter: &modbusAdapter{address: startRegisterServer(t)}, logger: slog.New(slog.DiscardHandler),
	}
	defer connection.close()
	for address := 1; address <= 2; address++ {
		_, err := connection.read(&modbusRequest{table: holdingRegisters, end: 1}, 10*time.Millisecond)
		expect.Equal(t, "whether the dead address timed out", errors.Is(err, modbus.ErrRequestTimedOut), true)
		registers, err := connection.read(
			&modbusRequest{table: holdingRegisters, start: address, end: address + 1}, expect.Timeout)
		expect.NoError(t, err)
		expect.Equal(t, "registers", registers, []uint16{uint16(address)})
	}
}

func TestLateResponseOnANewConnectionAnswersNoOtherRequest(t *testing.T) {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	go func() {
		// The relay answers the request of its first connection, which it closes, on the second.
		var responses []byte
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			request := make([]byte, 12)
			_, _ = io.ReadFull(connection, request) // A failure shows in the response.
			isFirst := responses == nil
			responses = append(responses, request[0], request[1], 0, 0, 0, 5, request[6], request[7], 2, 0, request[9])
			if !isFirst {
				_, _ = connection.Write(responses)
			}
			_ = connection.Close()
		}
	}()
	connection := &modbusConnection{
		adapter: &modbusAdapter{address: listener.Addr().String()}, logger: slog.New(slog.DiscardHandler),
	}
	defer connection.close()
	_, err := connection.read(&modbusRequest{table: holdingRegisters, start: 1, end: 2}, expect.Timeout)
	expect.Equal(t, "whether the first request failed", errors.Is(err, errNoValidResponse), true)
	registers, err := connection.read(&modbusRequest{table: holdingRegisters, start: 2, end: 3}, expect.Timeout)
	expect.NoError(t, err)
	expect.Equal(t, "registers", registers, []uint16{2})
}

// The server refuses its second connection, like one that has not yet released the first.
func TestServerWithOneConnectionFailsNoHealthyRequest(t *testing.T) {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	var connectionCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if connectionCount.Add(1) == 2 {
				_ = connection.Close()
			}
			go serveRegisters(connection)
		}
	}()
	connection := &modbusConnection{
		adapter: &modbusAdapter{address: listener.Addr().String()}, logger: slog.New(slog.DiscardHandler),
	}
	defer connection.close()
	request := &modbusRequest{table: holdingRegisters, start: 1, end: 2}
	expect.Must(connection.read(request, expect.Timeout))
	expect.Must(connection.read(request, 2*expect.Timeout))
	expect.Equal(t, "the number of connections for two timeouts", connectionCount.Load(), 1)
	connection.close()
	expect.Equal(t, "registers", expect.Must(connection.read(request, expect.Timeout)), []uint16{1})
}

func TestServerThatClosesAfterEachResponseDelaysNoRequest(t *testing.T) {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			request := make([]byte, 12)
			_, _ = io.ReadFull(connection, request) // A failure shows in the response.
			_, _ = connection.Write([]byte{request[0], request[1], 0, 0, 0, 5, request[6], request[7], 2, 0, 1})
			_ = connection.Close()
		}
	}()
	connection := &modbusConnection{
		adapter: &modbusAdapter{address: listener.Addr().String()}, logger: slog.New(slog.DiscardHandler),
	}
	defer connection.close()
	request := &modbusRequest{table: holdingRegisters, end: 1}
	expect.Must(connection.read(request, expect.Timeout))
	expect.WaitUntil(t, func() bool {
		start := time.Now()
		expect.Must(connection.read(request, expect.Timeout))
		return time.Since(start) < releaseDelay
	}, func() string { return "each request has taken releaseDelay" })
}
