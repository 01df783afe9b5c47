package source

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// FuzzModbusResponse answers the first request of a connection with any bytes. A read must fail, or return as many
// values as it asked for, which the response contains.
func FuzzModbusResponse(f *testing.F) {
	f.Add(uint8(holdingRegisters), uint8(1), []byte{0, 1, 0, 0, 0, 7, 1, 3, 4, 0x41, 0x48, 0, 0})
	f.Add(uint8(inputRegisters), uint8(1), []byte{0, 1, 0, 0, 0, 5, 1, 4, 2, 0, 7})
	f.Add(uint8(discreteInputs), uint8(8), []byte{0, 1, 0, 0, 0, 5, 1, 2, 2, 0xFF, 1})
	f.Add(uint8(holdingRegisters), uint8(0), []byte{0, 1, 0, 0, 0, 3, 1, 0x83, 0x0B})
	f.Add(uint8(holdingRegisters), uint8(0), []byte{0, 1, 0, 0, 0, 2, 1, 3})
	f.Add(uint8(holdingRegisters), uint8(0), []byte{0, 9, 0, 0, 0, 5, 1, 3, 2, 0, 7})
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	f.Cleanup(func() { _ = listener.Close() })
	f.Fuzz(func(t *testing.T, table, count uint8, response []byte) {
		connection := &modbusConnection{
			adapter: &modbusAdapter{address: listener.Addr().String()}, logger: slog.New(slog.DiscardHandler),
		}
		expect.NoError(t, connection.open(expect.Timeout))
		defer connection.close()
		server := expect.Must(listener.Accept())
		go func() {
			defer func() { _ = server.Close() }()
			if _, err := io.ReadFull(server, make([]byte, 12)); err == nil {
				_, _ = server.Write(response) // The client may have closed the connection.
			}
		}()
		request := &modbusRequest{
			table: modbusTable(int(table) % len(modbusTableNames)), end: 1 + int(count)%maxRegistersPerRequest,
		}
		registers, err := readRegisters(connection.client, request)
		if err != nil {
			return
		}
		expect.Equal(t, "the number of values", len(registers), request.end)
		data := expect.Must(binary.Append([]byte{byte(2 * request.end)}, binary.BigEndian, registers))
		if request.table >= inputRegisters && !bytes.Contains(response, data) {
			t.Errorf("the response does not contain the registers %v", registers)
		}
	})
}
