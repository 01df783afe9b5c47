package source

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/simonvetter/modbus"
)

const (
	// mbapHeaderSize covers the transaction ID, the protocol ID, the length and the unit ID.
	mbapHeaderSize = 7
	maxPDUSize     = 253
	exceptionBit   = 0x80
)

var (
	functionCodes   = map[modbusTable]byte{coils: 1, discreteInputs: 2, holdingRegisters: 3, inputRegisters: 4}
	exceptionErrors = map[byte]error{
		1: modbus.ErrIllegalFunction, 2: modbus.ErrIllegalDataAddress, 3: modbus.ErrIllegalDataValue,
		4: modbus.ErrServerDeviceFailure, 5: modbus.ErrAcknowledge, 6: modbus.ErrServerDeviceBusy,
		8: modbus.ErrMemoryParityError, 10: modbus.ErrGWPathUnavailable, 11: modbus.ErrGWTargetFailedToRespond,
	}
)

// modbusClient sends read requests on one socket. The library's client starts the transaction IDs of each connection
// at 1, but a relay can deliver the response to an abandoned request on a later connection.
type modbusClient struct {
	adapter *modbusAdapter
	logger  *slog.Logger
	socket  net.Conn
	timeout time.Duration
}

// exchangePDU returns the PDU of the response, which is not empty.
func (c *modbusClient) exchangePDU(unitID uint8, request []byte) ([]byte, error) {
	c.adapter.transactionID++
	frame := append(binary.BigEndian.AppendUint16(nil, c.adapter.transactionID), 0, 0, 0, byte(1+len(request)), unitID)
	if err := c.socket.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return nil, err
	}
	if _, err := c.socket.Write(append(frame, request...)); err != nil {
		return nil, err
	}
	for header := make([]byte, mbapHeaderSize); ; {
		if _, err := io.ReadFull(c.socket, header); err != nil {
			return nil, err
		}
		size := int(binary.BigEndian.Uint16(header[4:])) - 1
		if size < 1 || size > maxPDUSize {
			return nil, modbus.ErrProtocolError
		}
		response := make([]byte, size)
		if _, err := io.ReadFull(c.socket, response); err != nil {
			return nil, err
		}
		switch transactionID := binary.BigEndian.Uint16(header); {
		case transactionID != c.adapter.transactionID || binary.BigEndian.Uint16(header[2:]) != 0:
			c.logger.Debug("skipping the response to another Modbus request", "transaction_id", transactionID)
		// A gateway sends its own exceptions as unit 255.
		case header[6] != unitID && (header[6] != 0xFF || response[0]&exceptionBit == 0):
			return nil, modbus.ErrBadUnitId
		default:
			return response, nil
		}
	}
}

// readRegisters returns a coil or discrete input as a register of 0 or 1.
func readRegisters(client *modbusClient, request *modbusRequest) ([]uint16, error) {
	function, count := functionCodes[request.table], request.end-request.start
	response, err := client.exchangePDU(request.unitID, binary.BigEndian.AppendUint16(
		binary.BigEndian.AppendUint16([]byte{function}, uint16(request.start)), uint16(count)))
	hasBits, dataSize := request.table < inputRegisters, 2*count
	if hasBits {
		dataSize = (count + 7) / 8
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, modbus.ErrRequestTimedOut
	case err != nil:
		return nil, err
	case response[0] == function|exceptionBit && len(response) == 2:
		return nil, cmp.Or(exceptionErrors[response[1]], fmt.Errorf("unknown exception code (%d)", response[1]))
	case response[0] != function || len(response) != 2+dataSize || int(response[1]) != dataSize:
		return nil, modbus.ErrProtocolError
	}
	registers, data := make([]uint16, count), response[2:]
	for index := range registers {
		if hasBits {
			registers[index] = uint16(data[index/8] >> (index % 8) & 1)
		} else {
			registers[index] = binary.BigEndian.Uint16(data[2*index:])
		}
	}
	return registers, nil
}
