package condition

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A name or a unit can be any text, so Parse takes "rate(x)" for a channel, and "+ 8" for a unit. Unless a selected
// stream has it, only text that cannot be part of an expression is accepted, for a stream that is added later.

var (
	// plainName has words that are joined by one space or hyphen, and plainUnit words such as m/s², 1/min or %.
	plainName = regexp.MustCompile(`^[\pL\pN\pM_.:#*]+([ -][\pL\pN\pM_.:#*]+)*$`)
	plainUnit = regexp.MustCompile(`^(1/)?[\pL°%‰]([\pL\pN\pM°%‰/·*^._]|\^-| \pL)*$`)
	// operatorWord is an operator or a clause of another language.
	operatorWord = regexp.MustCompile(`(?i)(^| )(and|or|xor|not|mod|is|in|between|for|unless|when|while|if|\*) `)
)

// Matches describes the streams that a Condition selects.
type Matches struct {
	// HasChannel means that there is one, and HasUnit that the condition applies to one.
	HasChannel, HasUnit bool
	// IsChannel reports whether a selected device has a channel called name. It can be nil.
	IsChannel func(name string) bool
}

// CheckForm fails if the condition has more than a comparison, which Parse has taken for a part of a name or a unit.
func (c *Condition) CheckForm(matches Matches) error {
	const expected = "a condition is one comparison of a channel with a number, without functions or arithmetic"
	name := string(c.Pattern.Channel)
	operands := strings.FieldsFunc(name, func(r rune) bool { return unicode.IsSpace(r) || r == '-' || r == '*' })
	hasOperand := len(operands) > 1 && matches.IsChannel != nil && slices.ContainsFunc(operands, matches.IsChannel)
	switch {
	case !matches.HasChannel && (!plainName.MatchString(name) || operatorWord.MatchString(name) || hasOperand):
		return fmt.Errorf("%s, and no selected channel is called %q", expected, name)
	case !matches.HasUnit && c.Unit != "" && (!plainUnit.MatchString(c.Unit) || operatorWord.MatchString(c.Unit)):
		return fmt.Errorf("%s, and no selected stream has the unit %q", expected, c.Unit)
	}
	return nil
}
