package pattern

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestGlobAgreesWithRegularExpression(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		glob := rapid.StringMatching(`[ab*]{0,5}`).Draw(t, "glob")
		name := rapid.StringMatching(`[ab]{0,5}`).Draw(t, "name")
		expected := regexp.MustCompile("^" + strings.ReplaceAll(glob, "*", ".*") + "$").MatchString(name)
		if actual := Glob(glob).Match(name); actual != expected {
			t.Fatalf("Match is %v, expected %v", actual, expected)
		}
	})
}

func TestOnlyTheAsteriskIsSpecial(t *testing.T) {
	if Glob("a?[c]").Match("abc") || !Glob(`T[1]?\*`).Match(`T[1]?\x`) {
		t.Error(`"?", "[" or "\" has a special meaning`)
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{"fenmark/*/rotor_speed", "a/b", "a/b/c/d", "a//c", "a/\x00/c", "a/../c"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(text)
		if err == nil &&
			(parsed.String() != text || parsed.Device == "" ||
				!parsed.Channel.Match(strings.ReplaceAll(string(parsed.Channel), "*", ""))) {
			t.Fatalf("%q parses as %#v", text, parsed)
		}
	})
}
