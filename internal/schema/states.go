package schema

import (
	"iter"
	"maps"
	"strings"
)

// StateSeparators holds the characters that end a pair in a Channel.States.
const StateSeparators = "|;,"

// IsCode reports whether the channel's numbers stand for states, so that they have no sum, mean or deviation.
func (c *Channel) IsCode() bool { return c.States != "" && c.Bound == 0 && !c.IsCounter }

// KeepsStatesOf reports whether each state of previous has the same name and number in c.
func (c *Channel) KeepsStatesOf(previous *Channel) bool {
	if c.States == previous.States {
		return true
	}
	numbers := maps.Collect(SplitStates(c.States))
	for name, number := range SplitStates(previous.States) {
		if numbers[name] != number {
			return false
		}
	}
	return true
}

// SplitStates yields the name and the number, as text, of each pair in a Channel.States.
func SplitStates(states string) iter.Seq2[string, string] {
	return func(yield func(name, number string) bool) {
		isSeparator := func(character rune) bool { return strings.ContainsRune(StateSeparators, character) }
		for pair := range strings.FieldsFuncSeq(states, isSeparator) {
			if name, number, _ := strings.Cut(pair, "="); !yield(strings.TrimSpace(name), strings.TrimSpace(number)) {
				return
			}
		}
	}
}
