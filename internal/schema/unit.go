package schema

import "strings"

var unitSpellings = strings.NewReplacer(
	"° ", "deg", "°", "deg", "º", "deg", "deg ", "deg", "Deg", "deg", "℃", "degC", "℉", "degF",
	"\u00b5", "u", "\u03bc", "u", "²", "2", "^2", "2", "³", "3", "^3", "3",
)

// NormalizeUnit returns the ASCII spelling of unit, such as degC for °C. It keeps letter case, which distinguishes mW
// from MW.
func NormalizeUnit(unit string) string { return unitSpellings.Replace(unit) }

// IsSameUnit reports whether a and b are spellings of one unit.
func IsSameUnit(a, b string) bool { return a == b || NormalizeUnit(a) == NormalizeUnit(b) }
