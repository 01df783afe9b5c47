package table

import (
	"regexp"
	"strings"
)

// Where the list separator is a semicolon, the text after one starts a cell too.
var (
	formulaStart        = regexp.MustCompile(`(^|;)([ "]*[-=+@])`)
	escapedFormulaStart = regexp.MustCompile(`(^|;)'([ "]*[-=+@])`)
)

// EscapeFormula keeps a spreadsheet from evaluating text, such as a name or a unit.
func EscapeFormula(text string) string {
	if !strings.ContainsAny(text, "=+-@") {
		return text
	}
	return formulaStart.ReplaceAllString(text, "$1'$2")
}

// UnescapeFormula undoes EscapeFormula.
func UnescapeFormula(text string) string {
	if !strings.Contains(text, "'") {
		return text
	}
	return escapedFormulaStart.ReplaceAllString(text, "$1$2")
}
