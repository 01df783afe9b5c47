package table

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNamesNeverBecomeFormulas(t *testing.T) {
	for text, expected := range map[string]string{
		"m/s": "m/s", "a-b": "a-b", "a'-b": "a'-b", "-": "'-", "@x": "'@x", "a; +1": "a;' +1", "a;=1;b": "a;'=1;b",
	} {
		expect.Equal(t, "cell", EscapeFormula(text), expected)
		expect.Equal(t, "text", UnescapeFormula(expected), text)
	}
}
