package table

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/width"
)

// ErrContradiction is wrapped by the errors after which no earlier decision about an input is certain.
var ErrContradiction = errors.New("the input contradicts itself")

// ErrWrongAssumption is wrapped by the ErrContradiction that disproves NumberFormat.AssumedMark.
var ErrWrongAssumption = errors.New("such numbers have already been taken as fractions")

var (
	// groupedNumber captures the thousands separator in one of its groups. The decimal mark is another character.
	groupedNumber = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:` +
		`(?:(\.)\d{3})+(?:,\d+)?|(?:(,)\d{3})+(?:\.\d+)?|(?:(['’ \x{a0}\x{202f}])\d{3})+(?:[.,]\d+)?)$`)
	accountingNegative = regexp.MustCompile(`^\((\d[\d.,]*)\)$|^(\d[\d.,]*)-$`)
	typography         = strings.NewReplacer("−", "-", "∞", "Inf")
)

// NumberFormat learns the decimal mark of one input from the numbers that have only one reading.
type NumberFormat struct {
	// AssumedMark, unless it is 0, makes a number such as 1.250 with that mark a fraction while decimalMark is unknown.
	AssumedMark byte
	// assumption is the first number that AssumedMark has decided. It is no evidence for other numbers.
	assumption string
	// decimalMark is 0 until it is known. evidence is the number that showed it, or empty for a setting.
	decimalMark byte
	evidence    string
}

// NewNumberFormat returns a NumberFormat for a valid Format.DecimalMark.
func NewNumberFormat(decimalMark string) NumberFormat {
	return NumberFormat{decimalMark: map[string]byte{"point": '.', "comma": ','}[decimalMark]}
}

// GetAssumedMark returns the NumberFormat.AssumedMark of a table. Locales with a decimal comma use another separator.
func GetAssumedMark(separator rune) byte {
	if separator == ',' {
		return '.'
	}
	return 0
}

// IsDecided reports whether the decimal mark is known.
func (f *NumberFormat) IsDecided() bool { return f.decimalMark != 0 }

// GetDecimalMark returns the decimal mark, or 0 if it is unknown.
func (f *NumberFormat) GetDecimalMark() byte { return f.decimalMark }

// Parse is ParsePlainNumber for either decimal mark and for thousands separators. It returns an
// *AmbiguityError for 1,250 while the decimal mark is unknown.
func (f *NumberFormat) Parse(original string) (Number, error) {
	text := original
	if strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII }) {
		text = typography.Replace(width.Fold.String(text))
	}
	if strings.HasSuffix(text, ")") || strings.HasSuffix(text, "-") {
		text = accountingNegative.ReplaceAllString(text, "-$1$2")
	}
	text, mark, err := f.removeGrouping(text)
	if err != nil {
		return Number{}, err
	}
	number, err := ParsePlainNumber(strings.Replace(text, ",", ".", 1))
	switch {
	case err != nil && (text != original || mark == ','):
		return Number{}, fmt.Errorf("%.40q is not a number", original)
	case err != nil || mark == 0 || mark == f.decimalMark:
		return number, err
	case f.decimalMark == 0:
		f.decimalMark, f.evidence = mark, strings.Clone(original)
		if f.assumption != "" && strings.IndexByte(f.assumption, mark) < 0 {
			return Number{}, fmt.Errorf("%w: %q shows that %q has a thousands separator, but %w",
				ErrContradiction, original, f.assumption, ErrWrongAssumption)
		}
		return number, nil
	case f.evidence == "":
		return Number{}, fmt.Errorf("%w: %q does not have the mark that decimal_mark names", ErrContradiction, original)
	}
	return Number{}, fmt.Errorf("%w: %q and %q have different decimal marks; use one mark throughout",
		ErrContradiction, original, f.evidence)
}

// removeGrouping returns text without thousands separators, and the decimal mark that it implies.
func (f *NumberFormat) removeGrouping(text string) (string, byte, error) {
	var mark byte
	markCount, hasOtherSeparator := 0, false
	for index := range len(text) {
		switch character := text[index]; {
		case character == '.' || character == ',':
			mark = character
			markCount++
		case character == ' ' || character == '\'' || character > 'z':
			hasOtherSeparator = true
		}
	}
	if !hasOtherSeparator && (markCount == 0 || markCount == 1 && mark == f.decimalMark) {
		return text, mark, nil
	}
	match := groupedNumber.FindStringSubmatch(text)
	if match == nil {
		return text, mark, nil
	}
	separator := cmp.Or(match[1:]...)
	if separator != "." && separator != "," {
		return strings.ReplaceAll(text, separator, ""), mark, nil
	}
	ungrouped := strings.ReplaceAll(text, separator, "")
	if markCount == 1 && f.decimalMark == 0 {
		if mark == f.AssumedMark {
			if f.assumption == "" {
				f.assumption = strings.Clone(text)
			}
			return text, 0, nil
		}
		return "", 0, &AmbiguityError{
			Problem: fmt.Sprintf("%q is %s or %s", text, ungrouped, trimFraction(text)),
			Setting: "decimal_mark", Choices: "point or comma",
		}
	}
	return ungrouped, '.' + ',' - separator[0], nil
}

// trimFraction writes a number that has one mark with a decimal point and no trailing zeros.
func trimFraction(text string) string {
	return strings.TrimSuffix(strings.TrimRight(strings.Replace(text, ",", ".", 1), "0"), ".")
}
