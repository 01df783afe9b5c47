package condition

import (
	"math"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

// evaluate returns T, F, or ? for undetermined.
func evaluate(t *testing.T, text string, kind schema.Kind, value schema.Value, bound float64) string {
	t.Helper()
	parsed, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	canHold, canFail := parsed.Evaluate(kind, value, bound)
	return map[[2]bool]string{{true, false}: "T", {false, true}: "F", {true, true}: "?"}[[2]bool{canHold, canFail}]
}

func TestOperators(t *testing.T) {
	// The intervals lie below, end at, contain, equal, start at and lie above the threshold 10.
	intervals := [][2]float64{{8, 1}, {9, 1}, {10, 1}, {10, 0}, {11, 1}, {12, 1}}
	for operator, expected := range map[string]string{
		">": "FF?F?T", ">=": "F??TTT", "<": "T??FFF", "<=": "TT?T?F", "==": "F??T?F", "!=": "T??F?T",
	} {
		actual := ""
		for _, interval := range intervals {
			actual += evaluate(t, "x"+operator+"10", schema.Float, schema.FloatValue(interval[0]), interval[1])
		}
		if actual != expected {
			t.Errorf("results of %s are %s, expected %s", operator, actual, expected)
		}
	}
}

func TestIntegersCompareExactly(t *testing.T) {
	actual := evaluate(t, "x > 9007199254740992", schema.Uint, 1<<53+1, 0) +
		evaluate(t, "x == 18446744073709551614", schema.Uint, math.MaxUint64, 0) +
		evaluate(t, "x < -0.5", schema.Int, math.MaxUint64, 0) + evaluate(t, "x == 3.0", schema.Int, 3, 0)
	if actual != "TFTT" {
		t.Errorf("results are %s, expected TFTT", actual)
	}
}

func TestParse(t *testing.T) {
	for text, expected := range map[string]string{
		" rotor_speed>13.2 ":      "*/*/rotor_speed",
		"s/d/oil temp  <= -1e3":   "s/d/oil temp",
		"s/*/a>b != 1":            "s/*/a>b",
		"x > 13,2":                "decimal point",
		"x > 13 200 kW":           "decimal point",
		"x > 13.2 m/s ":           "*/*/x",
		"x > NaN":                 "finite",
		"x = 1":                   "one of",
		"x > > 1":                 "*/*/x >",
		"> 1":                     "one of",
		"a/b > 1":                 "three segments",
		strings.Repeat("x", 2000): "the limit",
	} {
		parsed, err := Parse(text)
		if (err == nil && parsed.Pattern.String() != expected) ||
			(err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("%.40q parses as %v, %v; expected %q", text, parsed, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("fenmark/*/rotor_speed > 13.2", uint64(7))
	f.Fuzz(func(t *testing.T, text string, bits uint64) {
		if parsed, err := Parse(text); err == nil {
			if canHold, canFail := parsed.Evaluate(schema.Int, schema.Value(bits), 0); canHold == canFail {
				t.Fatalf("%q is not determined for the exact value %d", text, int64(bits))
			}
		}
	})
}

func TestUnknownOperatorIsNoPartOfThePattern(t *testing.T) {
	for _, text := range []string{"speed => 1", "speed=<1", "speed <> 1", "speed >> 1", "speed === 1", "speed !== 1"} {
		if parsed, err := Parse(text); err == nil {
			t.Errorf("%q parses with the pattern %v; expected an error", text, parsed.Pattern)
		}
	}
	if _, err := Parse("speed! > 1"); err != nil {
		t.Error(err)
	}
}

func TestLargeThresholdIsExactInEveryNotation(t *testing.T) {
	expected := evaluate(t, "x > 1", schema.Uint, math.MaxUint64, 0)
	for _, threshold := range []string{"18446744073709551614.5", "18446744073709551614.0", "1.8446744073709551614e19"} {
		if actual := evaluate(t, "x > "+threshold, schema.Uint, math.MaxUint64, 0); actual != expected {
			t.Errorf("the largest uint64 > %s is %s", threshold, actual)
		}
	}
}

func TestExpressionIsNoNameOrUnitOfALaterStream(t *testing.T) {
	check := func(text string, matches Matches) error {
		matches.IsChannel = func(name string) bool { return name == "x" }
		parsed, err := Parse(text)
		if err != nil {
			return err
		}
		return parsed.CheckForm(matches)
	}
	for _, text := range []string{
		"rate(x) > 0.1", "x & 4 != 0", "x&4 != 0", "x > 60 + 8", "x > 60 +8", "x > 60 - 8", "x > 60 * 2", "x > 60 / 2",
		"x > 60 kW + 8", "x > 60 kW * 2", "x > 1 for 5m", "x > 1 and y", "x > 1 || y", "x > 1 5s", "x > 1 # hot",
		"a < 1 kW and b > 5", "0 < x < 5", "x - y > 1", "x-y > 1", "x*2 > 1", "a * b > 1", "a + b > 1", "x / 2 > 1",
		"-x > 1", "!x == 1", "not y == 1", "avg x > 1", "x[5m] > 1", `x{a="b"} > 1`, "|x| > 1", "x % 2 == 0",
		"x^2 > 1", "s/d/abs(x) > 1", "x > y", "x > 60+8", "x > 5k",
	} {
		if check(text, Matches{}) == nil {
			t.Errorf("%q is accepted", text)
		}
	}
	for _, text := range []string{
		"oil temp > 90 °C", "rotor-speed > 1 1/min", "x* > 1 m/s²", "WTUR.W.mag > 1 kN m", "Öl_* > 1 %", "y > 1 m/s^2",
		"y > 1 in",
	} {
		if err := check(text, Matches{}); err != nil {
			t.Error(err)
		}
	}
	if err := check("temp (C) > 1 [-]", Matches{HasChannel: true, HasUnit: true}); err != nil {
		t.Error(err)
	}
}
