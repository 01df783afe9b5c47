package source

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// modbusTable is one of the four Modbus address spaces.
type modbusTable uint8

const (
	coils modbusTable = iota
	discreteInputs
	inputRegisters
	holdingRegisters
)

// The names of the tables, and their first digit in a Modicon reference such as 40001.
var (
	modbusTableNames = []string{"coil", "discrete", "input", "holding"}
	modiconPrefixes  = []string{"0", "1", "3", "4"}
	modbusAddress    = regexp.MustCompile(
		`^(?:(coil|discrete|input|holding):(\d{1,5})|([0134])(\d{4,5}))(?:[.,](\d{1,2}))?$`)
)

// modbusType describes a data type that spans registerCount registers.
type modbusType struct {
	registerCount int
	convert       func(raw uint64) table.Number
}

var modbusTypes = map[string]modbusType{
	"int16":   {1, func(raw uint64) table.Number { return table.NewInt(int64(int16(raw))) }},
	"int32":   {2, func(raw uint64) table.Number { return table.NewInt(int64(int32(raw))) }},
	"int64":   {4, func(raw uint64) table.Number { return table.NewInt(int64(raw)) }},
	"uint16":  {1, table.NewUint},
	"uint32":  {2, table.NewUint},
	"uint64":  {4, table.NewUint},
	"float32": {2, func(raw uint64) table.Number { return table.NewFloat(float64(math.Float32frombits(uint32(raw)))) }},
	"float64": {4, func(raw uint64) table.Number { return table.NewFloat(math.Float64frombits(raw)) }},
}

// modbusTypeAliases holds the names in register maps that have one width. "int" and "long" do not.
var modbusTypeAliases = map[string]string{
	"s16":    "int16",
	"u16":    "uint16",
	"word":   "uint16",
	"s32":    "int32",
	"dint":   "int32",
	"u32":    "uint32",
	"udint":  "uint32",
	"dword":  "uint32",
	"s64":    "int64",
	"u64":    "uint64",
	"f32":    "float32",
	"real":   "float32",
	"f64":    "float64",
	"lreal":  "float64",
	"double": "float64",
}

// wordOrder says how a value differs from the big-endian order ABCD.
type wordOrder struct{ reversesWords, swapsBytes bool }

func parseWordOrder(text string) (wordOrder, error) {
	index := slices.Index([]string{"ABCD", "CDAB", "BADC", "DCBA"}, strings.ToUpper(cmp.Or(text, "ABCD")))
	if index < 0 {
		return wordOrder{}, fmt.Errorf("%q is not ABCD (high word first), CDAB (low word first), BADC or DCBA", text)
	}
	return wordOrder{reversesWords: index&1 != 0, swapsBytes: index&2 != 0}, nil
}

// modbusPoint locates one channel. A coil or discrete input counts as one register that is 0 or 1.
type modbusPoint struct {
	channelIndex int
	unitID       uint8
	table        modbusTable
	address      int
	modbusType
	order   wordOrder
	isFloat bool
}

func (p *modbusPoint) getEnd() int { return p.address + p.registerCount }

func parseModbusPoint(row *table.ChannelRow, settings *config.Source) (modbusPoint, error) {
	point := modbusPoint{unitID: *cmp.Or(settings.UnitID, new(uint8(1)))}
	unitID, err := row.ParseField("unit_id", float64(point.unitID))
	if point.unitID = uint8(unitID); err != nil || float64(point.unitID) != unitID {
		return point, row.NewError("unit_id", fmt.Errorf("%q is not one unit from 0 to 255", row.GetField("unit_id")))
	}
	bit, err := point.parseAddress(row.GetField("address"))
	if err != nil {
		return point, row.NewError("address", err)
	}
	if point.order, err = parseWordOrder(cmp.Or(row.GetField("word_order"), settings.WordOrder)); err != nil {
		return point, row.NewError("word_order", err)
	}
	if bit >= 0 {
		point.modbusType = modbusType{1, func(raw uint64) table.Number { return table.NewUint(raw >> bit & 1) }}
		point.order.swapsBytes = point.order.swapsBytes && point.table >= inputRegisters
		return point, nil
	}
	typeName := table.NormalizeName(row.GetField("data_type"))
	typeName = cmp.Or(modbusTypeAliases[typeName], typeName)
	point.modbusType, point.isFloat = modbusTypes[typeName], strings.HasPrefix(typeName, "float")
	if point.convert == nil {
		return point, row.NewError("data_type", fmt.Errorf(
			"%q is not int16, uint16, int32, uint32, int64, uint64, float32 or float64", row.GetField("data_type")))
	}
	if point.getEnd() > 1<<16 {
		return point, row.NewError("address", errors.New("the value ends after register 65535"))
	}
	return point, nil
}

// parseAddress sets table and address, and returns the selected bit, or -1 for whole registers.
func (p *modbusPoint) parseAddress(text string) (int, error) {
	match := modbusAddress.FindStringSubmatch(strings.ToLower(strings.ReplaceAll(text, " ", "")))
	if match == nil {
		return 0,
			fmt.Errorf("%q is not holding:N, input:N, coil:N or discrete:N with N from 0, or a reference such as 40001",
				text)
	}
	p.address, _ = strconv.Atoi(match[2] + match[4]) // The pattern admits digits only.
	p.table = modbusTable(max(slices.Index(modbusTableNames, match[1]), slices.Index(modiconPrefixes, match[3])))
	if match[3] != "" {
		p.address-- // References count from 1.
	}
	bit, err := strconv.Atoi(match[5])
	switch hasBit := err == nil; {
	case p.address < 0 || p.address > math.MaxUint16:
		return 0, fmt.Errorf("%q is outside the addresses 0 to 65535; the first holding register is holding:0 or 40001",
			text)
	case hasBit && match[3] != "":
		// A spreadsheet would save bit 10 of 40001 as the number 40001.1.
		return 0, fmt.Errorf("%q selects a bit, which needs the form holding:N.BIT", text)
	case hasBit && (bit > 15 || p.table < inputRegisters):
		return 0, fmt.Errorf("%q does not select bit 0 to 15 of a register", text)
	case hasBit || p.table < inputRegisters:
		return bit, nil
	}
	return -1, nil
}

// decode converts the point's own registers. A fault value can name their bits, as 0x8000 does for an int16.
func (p *modbusPoint) decode(registers []uint16, channel *record.Channel) record.Reading {
	var value uint64
	for index := range p.registerCount {
		if p.order.reversesWords {
			index = p.registerCount - 1 - index
		}
		word := registers[index]
		if p.order.swapsBytes {
			word = bits.ReverseBytes16(word)
		}
		value = value<<16 | uint64(word)
	}
	if channel.IsExactFaultValue(table.NewUint(value)) {
		return record.Reading{Quality: schema.SensorFault}
	}
	return record.NewReading(p.convert(value))
}
