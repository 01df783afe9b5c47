package expression

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var quoteOrComment = regexp.MustCompile(`'(\\.|[^'\\])*'|"(\\.|[^"\\])*"|/\*(?s:.*?)\*/|` + "`[^`]*`")

func isNameRune(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || r == '_' || r == '$' || r == '.'
}

// isUnusualName reports whether the parser would read the channel name as several operands or operators.
func isUnusualName(name string) bool {
	return strings.ContainsFunc(name, unicode.IsLetter) &&
		strings.ContainsFunc(name, func(r rune) bool { return !isNameRune(r) })
}

// findAmbiguity describes what the parser would silently read otherwise than the author of channel ownName can mean.
func (c *listCompiler) findAmbiguity(text, ownName string) error {
	text = quoteOrComment.ReplaceAllString(text, "''")
	if strings.Contains(text, "//") {
		return errors.New("it has //; write floor(a / b) for a whole quotient, or /* text */ for a comment")
	}
	for _, name := range c.unusualNames {
		if name != ownName && containsName(text, name) {
			return fmt.Errorf("%q is the name of a channel; write channel('%[1]s') for that, or change the spaces "+
				"around the operator for a calculation", name)
		}
	}
	return nil
}

// containsName reports whether text has name other than as a part of a longer name or number.
func containsName(text, name string) bool {
	for start := 0; ; start++ {
		offset := strings.Index(text[start:], name)
		if offset < 0 {
			return false
		}
		start += offset
		before, _ := utf8.DecodeLastRuneInString(text[:start])
		after, _ := utf8.DecodeRuneInString(text[start+len(name):])
		if !isNameRune(before) && !isNameRune(after) {
			return true
		}
	}
}
