package table

import (
	"errors"
	"fmt"
	"math"
	"regexp"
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

// ConvertTo returns n as a sample of a channel with the given kind and bound. NaN and infinities
// are sensor faults. A number that an exact channel would round is a sensor fault and an error.
func (n Number) ConvertTo(kind schema.Kind, bound float64) (schema.Quality, schema.Value, error) {
	switch {
	case !n.IsFinite():
		return schema.SensorFault, 0, nil
	case kind == schema.Float && (bound > 0 || n.Kind == schema.Float || math.Abs(n.Float()) < 1<<53):
		return schema.Good, schema.FloatValue(n.Float()), nil
	case kind == n.Kind || kind == schema.Uint && n.Kind == schema.Int && int64(n.Value) >= 0:
		return schema.Good, n.Value, nil
	}
	return schema.SensorFault, 0, fmt.Errorf("%v does not fit the channel's type %s; set its type column to one that holds it", n, kindNames[kind])
}

// ParsePlainNumber parses a number with a decimal point and no digit grouping, NaN, an infinity,
// or true (1) or false (0).
func ParsePlainNumber(text string) (Number, error) {
	// Spreadsheets write 7.00 for 7; without the zeros, a large counter parses exactly.
	whole, fraction, _ := strings.Cut(text, ".")
	if strings.Trim(fraction, "0") == "" {
		if number, err := strconv.ParseInt(whole, 10, 64); err == nil {
			return NewInt(number), nil
		}
		if number, err := strconv.ParseUint(whole, 10, 64); err == nil {
			return NewUint(number), nil
		}
	}
	number, err := strconv.ParseFloat(text, 64)
	switch {
	case err == nil && !strings.ContainsAny(text, "xX_"):
		return NewFloat(number), nil
	case errors.Is(err, strconv.ErrRange):
		return Number{}, fmt.Errorf("%.40q is too large for a 64-bit float", text)
	case strings.EqualFold(text, "true"):
		return NewInt(1), nil
	case strings.EqualFold(text, "false"):
		return NewInt(0), nil
	}
	return Number{}, fmt.Errorf("%.40q is not a number", text)
}

// ErrDecimalMark is wrapped by the errors after which a table's decimal mark is unknown.
var ErrDecimalMark = errors.New("ambiguous decimal mark")

// numberFormat learns a file's decimal mark from its cells, and refuses a cell that contradicts it.
type numberFormat struct {
	separator rune
	// decimalMark is 0 until the cell markText in line markLine has shown it.
	decimalMark byte
	markText    string
	markLine    int
	// groupsDigits means that a cell has shown the other mark as a thousands separator.
	groupsDigits bool
}

var (
	// groupedNumber captures the thousands separator and the decimal mark, if there is one.
	groupedNumber = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:([.,'’ \x{a0}\x{202f}])\d{3})+(?:([.,])\d+)?$`)
	typography    = strings.NewReplacer("−", "-", "∞", "Inf")
)

func (f *numberFormat) parse(original string, line int) (Number, error) {
	text := original
	if strings.ContainsAny(text, "−∞") {
		text = typography.Replace(text)
	}
	text, mark, err := f.removeGrouping(text)
	if err != nil {
		return Number{}, err
	}
	number, err := ParsePlainNumber(strings.Replace(text, ",", ".", 1))
	switch {
	case err != nil && text != original || err != nil && mark == ',':
		return Number{}, fmt.Errorf("%.40q is not a number", original)
	case err != nil || mark == 0 || mark == f.decimalMark:
		return number, err
	case f.decimalMark != 0:
		return Number{}, fmt.Errorf("%w: %q and %q in line %d use different decimal marks; use one mark and no thousands separators", ErrDecimalMark, original, f.markText, f.markLine)
	}
	f.decimalMark, f.markText, f.markLine = mark, strings.Clone(original), line
	return number, nil
}

// removeGrouping returns text without thousands separators, and the decimal mark that it implies.
func (f *numberFormat) removeGrouping(text string) (string, byte, error) {
	var mark byte
	if index := strings.LastIndexAny(text, ".,"); index >= 0 {
		mark = text[index]
	}
	// The common case: one mark at most, and it is the file's decimal mark.
	if (mark == 0 || mark == f.decimalMark) && !strings.ContainsFunc(text, func(character rune) bool {
		return character != rune(mark) && (character > 'z' || strings.ContainsRune(".,' ", character))
	}) && (mark == 0 || strings.Count(text, string(rune(mark))) == 1) {
		return text, mark, nil
	}
	match := groupedNumber.FindStringSubmatch(text)
	if match == nil || match[1] == match[2] {
		return text, mark, nil
	}
	group := match[1]
	if group != "." && group != "," {
		return strings.ReplaceAll(text, group, ""), mark, nil
	}
	if match[2] == "" && strings.Count(text, group) == 1 && !f.groupsDigits {
		// One mark before three digits is a decimal mark, and parse refuses it if the file has
		// shown the other one. Only in a comma-separated file is a comma more likely to group.
		if group == "," && f.separator == ',' && f.decimalMark == 0 {
			return "", 0, fmt.Errorf("%w: the comma in %q is either a decimal mark or a thousands separator; write the number without it or with a decimal point", ErrDecimalMark, text)
		}
		return text, mark, nil
	}
	f.groupsDigits = true
	return strings.ReplaceAll(text, group, ""), '.' + ',' - group[0], nil
}
