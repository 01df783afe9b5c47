// Package condition compares bounded values with a threshold.
package condition

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// maxLength limits the text of a condition.
const maxLength = 1024

// maxExactInteger limits the integers that a float64 holds exactly.
const maxExactInteger = 1 << 53

// sides is a set of positions relative to the threshold.
type sides uint8

const (
	below sides = 1 << iota
	equal
	above
)

var (
	operators = map[string]sides{
		"<": below, "<=": below | equal, "==": equal, "!=": below | above, ">=": equal | above, ">": above,
	}
	expression = regexp.MustCompile(`^\s*(\S|\S.*\S)\s*(>=|<=|==|!=|>|<)\s*([^\s<>=]+)(?:\s+([^<>=]*?))?\s*$`)
	digitGroup = regexp.MustCompile(`^\d{3}`)
)

// Condition is a comparison of every stream that matches Pattern with one threshold.
type Condition struct {
	Pattern pattern.Pattern
	// Unit is that of the threshold, or empty if the condition states none.
	Unit string
	// RequiresMeasured leaves the result for a held value undetermined. Parse does not set it.
	RequiresMeasured bool
	accepted         sides
	threshold        float64
	// exactThreshold keeps the digits that matter to an integer beyond 2^53.
	exactThreshold *big.Float
}

// Parse reads "PATTERN OPERATOR NUMBER [UNIT]". A pattern without a slash is a channel of every device.
func Parse(text string) (*Condition, error) {
	if len(text) > maxLength {
		return nil, fmt.Errorf("condition has %d bytes; the limit is %d", len(text), maxLength)
	}
	parts := expression.FindStringSubmatch(text)
	if parts == nil || hasUnknownOperator(text, parts[1], parts[2]) {
		return nil, fmt.Errorf("condition %q must be a pattern, one of > >= < <= == !=, a number "+
			`and optionally its unit, as in "fenmark/*/rotor_speed > 13.2 rpm"`, text)
	}
	if !strings.Contains(parts[1], "/") {
		parts[1] = "*/*/" + parts[1]
	}
	streams, err := pattern.Parse(parts[1])
	if err != nil {
		return nil, err
	}
	// Digits after a space are part of the number, as in "13 200", and no unit.
	if digitGroup.MatchString(parts[4]) {
		parts[3] += " " + parts[4]
	}
	threshold, err := strconv.ParseFloat(parts[3], 64)
	if err != nil || math.IsNaN(threshold) || math.IsInf(threshold, 0) {
		return nil, fmt.Errorf("condition %q: threshold %q must be a finite number with a decimal point, such as 13.2",
			text, parts[3])
	}
	exact := big.NewFloat(threshold)
	if math.Abs(threshold) >= maxExactInteger {
		// A decimal digit takes under 4 bits.
		if exact, _, err = big.ParseFloat(parts[3], 0, 4*maxLength, big.ToNearestEven); err != nil {
			return nil, fmt.Errorf("condition %q: threshold %q: %w", text, parts[3], err)
		}
	}
	return &Condition{
		Pattern: streams, Unit: parts[4], accepted: operators[parts[2]], threshold: threshold, exactThreshold: exact,
	}, nil
}

// hasUnknownOperator reports whether operator is only the end of one such as "=>" or "<>", whose start would be taken
// for a part of the pattern.
func hasUnknownOperator(text, patternText, operator string) bool {
	return strings.ContainsAny(patternText[len(patternText)-1:], "<>=!") && strings.Contains(text, patternText+operator)
}

// CanHold reports whether any value of kind meets the comparison.
func (c *Condition) CanHold(kind schema.Kind) bool {
	lowest, highest := big.NewFloat(0).SetPrec(64), new(big.Float).SetUint64(math.MaxUint64)
	switch kind {
	case schema.Int:
		lowest, highest = lowest.SetInt64(math.MinInt64), highest.SetInt64(math.MaxInt64)
	case schema.Float:
		return true
	}
	low, high := lowest.Cmp(c.exactThreshold), highest.Cmp(c.exactThreshold)
	return c.accepted&below != 0 && low < 0 || c.accepted&above != 0 && high > 0 ||
		c.accepted&equal != 0 && low <= 0 && high >= 0 && c.exactThreshold.IsInt()
}

// AppliesTo reports whether the threshold can be compared with a stream that has unit.
func (c *Condition) AppliesTo(unit string) bool {
	return c.Unit == "" || schema.IsSameUnit(c.Unit, unit)
}

// RejectsHeld reports whether a sample with quality cannot be compared because it is not measured.
func (c *Condition) RejectsHeld(quality schema.Quality) bool {
	return c.RequiresMeasured && quality.IsHeld()
}

// UnitCheck finds out whether a Condition without a Unit meets streams with different ones. The zero value has
// met none.
type UnitCheck struct {
	unit string
	// Err names the first two units.
	Err error
}

// Add notes that c selects a stream with unit. A stream without a unit agrees with any.
func (u *UnitCheck) Add(c *Condition, unit string) {
	if c.Unit != "" {
		return
	}
	if u.unit = cmp.Or(u.unit, unit); u.Err == nil && unit != "" && !schema.IsSameUnit(unit, u.unit) {
		u.Err = fmt.Errorf("the condition on %s meets the units %q and %q; write one of them after the threshold",
			c.Pattern, min(unit, u.unit), max(unit, u.unit))
	}
}

// GetUnit returns the first unit that was added for a Condition without one.
func (u *UnitCheck) GetUnit() string { return u.unit }

// GetThreshold returns the threshold as a guard would state it.
func (c *Condition) GetThreshold() float64 { return c.threshold }

// ApplyDeadband returns the condition that also holds up to deadband short of the threshold.
func (c *Condition) ApplyDeadband(deadband float64) (*Condition, error) {
	if deadband == 0 {
		return c, nil
	}
	if (c.accepted&above == 0) == (c.accepted&below == 0) {
		return nil, errors.New("a deadband needs one of > >= < <=")
	}
	offset := deadband
	if c.accepted&above != 0 {
		offset = -deadband
	}
	// With 15 digits, 13.2 less 0.1 is 13.1, as the user means it.
	threshold, err := strconv.ParseFloat(strconv.FormatFloat(c.threshold+offset, 'g', 15, 64), 64)
	if err != nil || !(deadband > 0) || math.IsInf(threshold, 0) || (threshold-c.threshold)*offset < 0 {
		return nil, fmt.Errorf("deadband %v must be a finite number of at least 0, within 15 digits of threshold %v",
			deadband, c.threshold)
	}
	widened := *c
	widened.threshold, widened.exactThreshold = threshold, big.NewFloat(threshold)
	return &widened, nil
}

// GetFailingInterval returns an open interval in which the comparison fails. It can be empty.
func (c *Condition) GetFailingInterval() (low, high float64) {
	switch {
	case c.accepted&below == 0:
		return math.Inf(-1), c.threshold
	case c.accepted&above == 0:
		return c.threshold, math.Inf(1)
	}
	return c.threshold, c.threshold
}

// Evaluate reports whether the comparison can hold, and whether it can fail, for a reading within
// bound of value. The codec keeps each reading, and no guard threshold, between value-bound and
// value+bound as rounded to float64, so those are the ends that are compared.
func (c *Condition) Evaluate(kind schema.Kind, value schema.Value, bound float64) (canHold, canFail bool) {
	var low, high int
	switch {
	case kind == schema.Int && -maxExactInteger < int64(value) && int64(value) < maxExactInteger,
		kind == schema.Uint && uint64(value) < maxExactInteger:
		low = cmp.Compare(float64(int64(value)), c.threshold)
		high = low
	case kind == schema.Int:
		low = new(big.Float).SetInt64(int64(value)).Cmp(c.exactThreshold)
		high = low
	case kind == schema.Uint:
		low = new(big.Float).SetUint64(uint64(value)).Cmp(c.exactThreshold)
		high = low
	default:
		low, high = cmp.Compare(value.Float()-bound, c.threshold), cmp.Compare(value.Float()+bound, c.threshold)
	}
	var possible sides
	for side := low; side <= high; side++ {
		possible |= 1 << (side + 1)
	}
	return possible&c.accepted != 0, possible&^c.accepted != 0
}
