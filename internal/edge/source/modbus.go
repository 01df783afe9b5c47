package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
)

// The protocol's limits on one read request.
const (
	maxRegistersPerRequest = 125
	maxBitsPerRequest      = 2000
)

// modbusRequest reads the addresses from start to end, which its points cover without a gap.
type modbusRequest struct {
	table      modbusTable
	start, end int
	points     []modbusPoint
}

// modbusAdapter polls every point once per interval, and writes one row per poll.
type modbusAdapter struct {
	settings config.Source
	address  string
	points   []modbusPoint
}

func newModbusAdapter(options Options, address *url.URL) (*modbusAdapter, error) {
	if _, err := parseWordOrder(options.Settings.WordOrder); err != nil {
		return nil, fmt.Errorf("source.word_order: %w", err)
	}
	a := &modbusAdapter{settings: options.Settings, address: address.Host}
	for index := range options.Channels {
		point, err := parseModbusPoint(&options.Channels[index], options.Settings.WordOrder)
		if err != nil {
			return nil, err
		}
		point.channelIndex = index
		a.points = append(a.points, point)
	}
	slices.SortStableFunc(a.points, func(a, b modbusPoint) int { return cmp.Or(cmp.Compare(a.table, b.table), a.address-b.address) })
	return a, nil
}

// planRequests merges adjacent points, which are sorted. It never reads across a gap, which many
// servers refuse, and never splits a value, whose halves could then come from different scans.
func planRequests(points []modbusPoint) []modbusRequest {
	var requests []modbusRequest
	for _, point := range points {
		limit := maxRegistersPerRequest
		if point.table < inputRegisters {
			limit = maxBitsPerRequest
		}
		last := len(requests) - 1
		if last < 0 || requests[last].table != point.table || point.address > requests[last].end || point.getEnd()-requests[last].start > limit {
			requests, last = append(requests, modbusRequest{table: point.table, start: point.address}), last+1
		}
		requests[last].end = max(requests[last].end, point.getEnd())
		requests[last].points = append(requests[last].points, point)
	}
	return requests
}

func (a *modbusAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{
		URL: "tcp://" + a.address, Timeout: a.settings.Timeout, Logger: slog.NewLogLogger(writer.logger.Handler(), slog.LevelDebug),
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(client.SetUnitId(*cmp.Or(a.settings.UnitID, new(uint8(1)))), client.Open()); err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	ticker := time.NewTicker(a.settings.Interval)
	defer ticker.Stop()
	for requests := planRequests(a.points); ; {
		// The time precedes the requests, so that a slow reply cannot make a value look younger.
		timeMs := writer.sink.Now().UnixMilli()
		if requests, err = pollRequests(ctx, client, requests, writer); err != nil {
			return err
		}
		if !writer.isConnected {
			writer.reportConnected()
		}
		if err := writer.writeMeasuredRow(timeMs); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// pollRequests fills the writer's row, and returns the requests for the next poll. It halves a
// request that the server refuses, so that one wrong address does not affect its neighbours.
func pollRequests(ctx context.Context, client *modbus.ModbusClient, requests []modbusRequest, writer *rowWriter) ([]modbusRequest, error) {
	for index := 0; index < len(requests); index++ {
		request := requests[index]
		registers, err := readRegisters(client, request)
		quality := getExceptionQuality(err)
		if err != nil && quality == schema.Absent || ctx.Err() != nil {
			return nil, fmt.Errorf("read %s:%d: %w", modbusTableNames[request.table], request.start, cmp.Or(err, ctx.Err()))
		}
		if half := len(request.points) / 2; quality == schema.NoData && half > 0 {
			requests = slices.Replace(requests, index, index+1, slices.Concat(planRequests(request.points[:half]), planRequests(request.points[half:]))...)
			index--
			continue
		}
		for _, point := range request.points {
			if err != nil {
				writer.setReading(point.channelIndex, reading{quality: quality, problem: err})
			} else {
				writer.setReading(point.channelIndex, newReading(point.decode(registers[point.address-request.start:]), nil))
			}
		}
	}
	return requests, nil
}

// getExceptionQuality returns the quality that an exception response gives the requested points.
// It is Absent for any other error, which says nothing about them and ends the session.
func getExceptionQuality(err error) schema.Quality {
	switch {
	case errors.Is(err, modbus.ErrIllegalDataAddress), errors.Is(err, modbus.ErrIllegalDataValue), errors.Is(err, modbus.ErrIllegalFunction):
		return schema.NoData
	case errors.Is(err, modbus.ErrServerDeviceFailure), errors.Is(err, modbus.ErrMemoryParityError):
		return schema.SensorFault
	}
	return schema.Absent
}

func readRegisters(client *modbus.ModbusClient, request modbusRequest) ([]uint16, error) {
	start, count := uint16(request.start), uint16(request.end-request.start)
	readBits := client.ReadCoils
	switch request.table {
	case holdingRegisters:
		return client.ReadRegisters(start, count, modbus.HOLDING_REGISTER)
	case inputRegisters:
		return client.ReadRegisters(start, count, modbus.INPUT_REGISTER)
	case discreteInputs:
		readBits = client.ReadDiscreteInputs
	}
	bits, err := readBits(start, count)
	registers := make([]uint16, len(bits))
	for index, isSet := range bits {
		if isSet {
			registers[index] = 1
		}
	}
	return registers, err
}
