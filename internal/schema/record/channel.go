// Package record turns CSV and JSON into timed readings of channels. Standard input, MQTT payloads
// and traces all go through it. It does no I/O and reads no clock.
package record

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// commonWords holds the texts that mean the same in every channel, in lower case.
var commonWords = func() map[string]Reading {
	readings := map[string]Reading{}
	for words, reading := range map[string]Reading{
		"true on yes wahr ein ja":             NewReading(table.NewInt(1)),
		"false off no falsch aus nein":        NewReading(table.NewInt(0)),
		"null none nil na n/a \\n - -- --- ?": {Quality: schema.NoData},
	} {
		for word := range strings.FieldsSeq(words) {
			readings[word] = reading
		}
	}
	return readings
}()

// integerList matches the fault_values that can be one number or several. shortFraction matches those among them that
// are taken as one number in a channel list with decimal commas, such as -999,9.
var (
	integerList   = regexp.MustCompile(`^[-+]?\d+(,\d+)+$`)
	shortFraction = regexp.MustCompile(`^[-+]?\d+,\d\d?$`)
)

// Reading is a source's value before scaling and before its conversion to the channel's type.
type Reading struct {
	Quality schema.Quality
	// Number is set if Quality is Good.
	Number table.Number
	// Problem explains any other quality that the operator should know about.
	Problem error
}

// NewReading returns number as a good reading.
func NewReading(number table.Number) Reading { return Reading{Quality: schema.Good, Number: number} }

// NewFault returns a sensor fault that problem explains.
func NewFault(problem error) Reading { return Reading{Quality: schema.SensorFault, Problem: problem} }

// Channel is a channel and the columns of its row that say how a source's values are read.
type Channel struct {
	schema.Channel
	// HasType is false if the channel list leaves the type open.
	HasType bool
	// Address is where the source holds the channel: its address column, or else its name.
	Address string
	// Origins holds the topic and the names of the machine from which the channel has taken values.
	Origins []Origin
	// SourceUnit is the first known unit that the source has stated for a channel with a scale, an offset or an
	// unknown unit, or empty.
	SourceUnit    string
	scale, offset table.Number
	// roundedFaultValues holds what a 32-bit float makes of faultValues.
	faultValues, roundedFaultValues []table.Number
	// states is keyed by lower-case text.
	states map[string]table.Number
}

// ParseChannels reads the columns address, scale, offset, fault_values and states.
func ParseChannels(rows []table.ChannelRow) ([]Channel, error) {
	channels := make([]Channel, len(rows))
	for index := range rows {
		row, c := &rows[index], &channels[index]
		*c = Channel{Channel: row.Channel, HasType: row.HasType, Address: cmp.Or(row.GetField("address"), row.Name)}
		var scaleErr, offsetErr error
		c.scale, scaleErr = row.ParseExactField("scale", 1)
		c.offset, offsetErr = row.ParseExactField("offset", 0)
		if err := cmp.Or(scaleErr, offsetErr, c.parseFaultValues(row), c.parseStates(row)); err != nil {
			return nil, err
		}
		scale, offset := c.scale.Float(), c.offset.Float()
		if scale == 0 {
			return nil, row.NewError("scale", errors.New("0 would make every reading equal; an empty cell means 1"))
		}
		if scale == math.Trunc(scale) && offset == math.Trunc(offset) || c.Kind == schema.Float {
			continue
		}
		if c.HasType {
			return nil, row.NewError("type", errors.New("scale and offset give fractions, so the type must be float"))
		}
		c.Kind = schema.Float
	}
	return channels, nil
}

var faultValueSeparators = strings.NewReplacer("|", " ", ";", " ", ", ", " ", ",0x", " 0x")

func (c *Channel) parseFaultValues(row *table.ChannelRow) error {
	text := faultValueSeparators.Replace(row.GetField("fault_values"))
	for field := range strings.FieldsSeq(text) {
		if integerList.MatchString(field) && (!shortFraction.MatchString(field) || !row.MayHaveDecimalComma()) {
			return row.NewError("fault_values", fmt.Errorf("%q is one number or several; separate numbers with |, "+
				"omit thousands separators, or append e0 to a number with a decimal comma", field))
		}
		number, err := row.ParseNumber(field)
		if err != nil {
			return row.NewError("fault_values", fmt.Errorf("%w; expected numbers such as 0x8000|-9999", err))
		}
		// A source that holds -999.9 in 32 bits reports -999.9000244140625, or the shortest text of that float32.
		rounded := float64(float32(number.Float()))
		printed, _ := strconv.ParseFloat(strconv.FormatFloat(rounded, 'g', -1, 32), 64)
		c.faultValues = append(c.faultValues, number)
		c.roundedFaultValues = append(c.roundedFaultValues, table.NewFloat(rounded), table.NewFloat(printed))
	}
	return nil
}

func (c *Channel) parseStates(row *table.ChannelRow) error {
	c.states = map[string]table.Number{}
	for name, value := range schema.SplitStates(row.GetField("states")) {
		number, err := table.ParsePlainNumber(value)
		if err != nil {
			pair := strings.TrimSuffix(name+"="+value, "=")
			return row.NewError("states", fmt.Errorf("%q is not TEXT=NUMBER, as in Running=1|Stopped=0", pair))
		}
		c.states[strings.ToLower(name)] = number
	}
	return nil
}

// IsFaultValue is IsExactFaultValue for a source that may hold a 32-bit float, unless the type is an integer.
func (c *Channel) IsFaultValue(number table.Number) bool {
	return c.IsExactFaultValue(number) ||
		(!c.HasType || c.Kind == schema.Float) && slices.Contains(c.roundedFaultValues, number)
}

// IsExactFaultValue reports whether the fault_values column lists the raw number.
func (c *Channel) IsExactFaultValue(number table.Number) bool {
	return slices.Contains(c.faultValues, number)
}

// ParseText reads a number, a number with the channel's unit, or a state. Any other text is a sensor
// fault. The error is an *table.AmbiguityError or wraps table.ErrContradiction.
func (c *Channel) ParseText(text string, numbers *table.NumberFormat) (Reading, error) {
	number, err := numbers.Parse(text)
	if err == nil {
		return NewReading(number), nil
	}
	if isAmbiguous(err) || errors.Is(err, table.ErrContradiction) {
		return Reading{}, err
	}
	if number, found := c.states[strings.ToLower(text)]; found {
		return NewReading(number), nil
	}
	if reading, found := commonWords[strings.ToLower(text)]; found {
		return reading, nil
	}
	if rest, found := strings.CutSuffix(text, c.Unit); found && c.Unit != "" && !strings.HasSuffix(rest, c.Unit) {
		return c.ParseText(strings.TrimSpace(rest), numbers)
	}
	return NewFault(fmt.Errorf("%w, and the channel's states column does not list it", err)), nil
}

// Scale applies fault_values, scale and offset.
func (c *Channel) Scale(raw Reading) Reading {
	switch {
	case raw.Quality != schema.Good:
		return raw
	case c.IsFaultValue(raw.Number):
		return Reading{Quality: schema.SensorFault}
	case !c.isScaled():
		return raw
	}
	number, scale, offset := raw.Number.Float(), c.scale.Float(), c.offset.Float()
	scaled := float64(number * scale)
	if divisor := math.Round(1 / scale); 1/divisor == scale {
		scaled = number / divisor // 253 / 10 is 25.3, and 253 * 0.1 is 25.300000000000004.
	}
	if raw.Number.Kind != schema.Float && max(math.Abs(number), math.Abs(scaled)+math.Abs(offset)) >= 1<<53 {
		return NewReading(c.scaleExactly(raw.Number))
	}
	return NewReading(table.NewFloat(scaled + offset))
}

// FormatConversion returns the scale, offset and unit, for which SourceUnit is valid.
func (c *Channel) FormatConversion() string {
	return fmt.Sprintf("*%v+%v %s", c.scale, c.offset, c.Unit)
}

func (c *Channel) isScaled() bool { return c.scale != table.NewInt(1) || c.offset != table.NewInt(0) }

// scaleExactly returns raw * scale + offset for a finite raw. It rounds only a result that is no 64-bit integer.
func (c *Channel) scaleExactly(raw table.Number) table.Number {
	newRational := func(number table.Number) *big.Rat {
		rational, _ := new(big.Rat).SetString(number.String())
		return rational
	}
	result := newRational(raw)
	result.Mul(result, newRational(c.scale)).Add(result, newRational(c.offset))
	switch {
	case result.IsInt() && result.Num().IsInt64():
		return table.NewInt(result.Num().Int64())
	case result.IsInt() && result.Num().IsUint64():
		return table.NewUint(result.Num().Uint64())
	}
	nearest, _ := result.Float64()
	return table.NewFloat(nearest)
}

func isAmbiguous(err error) bool {
	_, found := errors.AsType[*table.AmbiguityError](err)
	return found
}
