package table

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/schema"
)

// Number holds a number without loss: as an Int if it is a whole number that fits, else as a Uint
// if that fits, else as a Float, which may be NaN or infinite.
type Number struct {
	Kind  schema.Kind
	Value schema.Value
}

// NewInt returns number as a Number.
func NewInt(number int64) Number { return Number{schema.Int, schema.Value(number)} }

// NewUint returns number as a Number.
func NewUint(number uint64) Number {
	if number <= math.MaxInt64 {
		return NewInt(int64(number))
	}
	return Number{schema.Uint, schema.Value(number)}
}

// NewFloat returns number as a Number. From 2^53 on it stays a Float, because it may have been rounded.
func NewFloat(number float64) Number {
	if math.Abs(number) < 1<<53 && number == math.Trunc(number) {
		return NewInt(int64(number))
	}
	return Number{schema.Float, schema.FloatValue(number)}
}

// Float returns the nearest float64.
func (n Number) Float() float64 {
	switch n.Kind {
	case schema.Int:
		return float64(int64(n.Value))
	case schema.Uint:
		return float64(uint64(n.Value))
	}
	return n.Value.Float()
}

func (n Number) String() string {
	switch n.Kind {
	case schema.Int:
		return strconv.FormatInt(int64(n.Value), 10)
	case schema.Uint:
		return strconv.FormatUint(uint64(n.Value), 10)
	}
	return strconv.FormatFloat(n.Value.Float(), 'g', -1, 64)
}

// IsFinite reports whether n is neither NaN nor infinite.
func (n Number) IsFinite() bool { return math.Abs(n.Float()) <= math.MaxFloat64 }

// fitsFloat reports whether Float returns n without rounding.
func (n Number) fitsFloat() bool {
	return n.Kind == schema.Float || math.Abs(n.Float()) < 1<<53 ||
		strconv.FormatFloat(n.Float(), 'f', 0, 64) == n.String()
}

// ConvertTo returns n as a sample of a channel with the given kind. NaN and infinities are sensor faults. A number
// that kind would round is a sensor fault and an error at any bound, because the codec uses the whole bound.
func (n Number) ConvertTo(kind schema.Kind) (schema.Quality, schema.Value, error) {
	switch {
	case !n.IsFinite():
		return schema.SensorFault, 0, nil
	case kind == schema.Float && n.fitsFloat():
		return schema.Good, schema.FloatValue(n.Float()), nil
	case kind == n.Kind || kind == schema.Uint && n.Kind == schema.Int && int64(n.Value) >= 0:
		return schema.Good, n.Value, nil
	}
	return schema.SensorFault, 0, fmt.Errorf("%v does not fit the channel's type %s; "+
		"set its type column to one that holds it (int and uint need the bound 0)", n, KindNames[kind])
}

// ParsePlainNumber parses a number with a decimal point and no digit grouping, a hexadecimal
// integer such as 0x8000, NaN or an infinity.
func ParsePlainNumber(text string) (Number, error) {
	// Spreadsheets write 7.00 for 7; without the zeros, a large counter parses exactly.
	whole, fraction, _ := strings.Cut(text, ".")
	if strings.Trim(fraction, "0") == "" {
		base := 10
		if len(text) > 2 && strings.EqualFold(text[:2], "0x") {
			whole, base = text[2:], 16
		}
		if number, err := strconv.ParseInt(whole, base, 64); err == nil {
			return NewInt(number), nil
		}
		if number, err := strconv.ParseUint(whole, base, 64); err == nil {
			return NewUint(number), nil
		}
	}
	number, err := strconv.ParseFloat(text, 64)
	switch {
	case err == nil && !strings.ContainsAny(text, "xX_"):
		return NewFloat(number), nil
	case errors.Is(err, strconv.ErrRange):
		return Number{}, fmt.Errorf("%.40q is too large for a 64-bit float", text)
	}
	return Number{}, fmt.Errorf("%.40q is not a number", text)
}
