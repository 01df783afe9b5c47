package schema

import (
	"iter"
	"strings"
)

// SplitStates yields the name and the number, as text, of each pair in a Channel.States.
func SplitStates(states string) iter.Seq2[string, string] {
	return func(yield func(name, number string) bool) {
		isSeparator := func(character rune) bool { return strings.ContainsRune("|;,", character) }
		for pair := range strings.FieldsFuncSeq(states, isSeparator) {
			if name, number, _ := strings.Cut(pair, "="); !yield(strings.TrimSpace(name), strings.TrimSpace(number)) {
				return
			}
		}
	}
}
