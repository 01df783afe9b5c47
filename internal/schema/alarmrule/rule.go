// Package alarmrule defines and validates alarm rules, for the plan, the API and the state machine.
package alarmrule

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/condition"
)

// The names of the built-in alarms, which no Rule can have.
const (
	LinkName   = "link"
	DeviceName = "device"
)

const (
	maxTextLength = 1024
	maxDelay      = 24 * time.Hour
)

// Severity orders alarms for the operator.
type Severity uint8

// The severities. A Rule without one is Medium.
const (
	Low Severity = iota + 1
	Medium
	High
	Critical
)

var severityNames = []string{"", "low", "medium", "high", "critical"}

func (s Severity) String() string { return severityNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s Severity) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText accepts a severity's name in any letter case.
func (s *Severity) UnmarshalText(text []byte) error {
	index := slices.Index(severityNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("severity %q is not low, medium, high or critical", text)
	}
	*s = Severity(index)
	return nil
}

// Rule defines one alarm for each stream that Condition selects.
type Rule struct {
	Name      string   `yaml:"name"`
	Condition string   `yaml:"condition"`
	Severity  Severity `yaml:"severity,omitempty"`
	// OnDelay and OffDelay are measured in the readings' time.
	OnDelay  time.Duration `yaml:"on_delay,omitempty"`
	OffDelay time.Duration `yaml:"off_delay,omitempty"`
	Deadband float64       `yaml:"deadband,omitempty"`
	Message  string        `yaml:"message,omitempty"`
	// RequiresMeasured makes the alarm undetermined while the stream's value is held.
	RequiresMeasured bool `yaml:"require_measured,omitempty"`
	// ChannelExpression is set by `apply` if the planned condition is an expression, and Condition watches its channel.
	ChannelExpression string `yaml:"channel_expression,omitempty"`
}

// AcceptsExpression reports whether channel is computed as the rule assumes.
func (r *Rule) AcceptsExpression(channel *schema.Channel) bool {
	return r.ChannelExpression == "" || r.ChannelExpression == channel.Expression
}

// Compiled is a valid Rule with its defaults. It is immutable.
type Compiled struct {
	Rule
	// Set raises the alarm, and Hold, which includes the deadband, keeps it active.
	Set, Hold *condition.Condition
}

// Compile validates r.
func (r Rule) Compile() (*Compiled, error) {
	if err := schema.ValidateName(r.Name); err != nil {
		return nil, fmt.Errorf("alarm rule %.300w", err)
	}
	compiled, err := r.compileFields()
	if err != nil {
		return nil, fmt.Errorf("alarm rule %q: %w", r.Name, err)
	}
	return compiled, nil
}

func (r Rule) compileFields() (*Compiled, error) {
	switch {
	case r.Name == LinkName || r.Name == DeviceName:
		return nil, fmt.Errorf("the names %q and %q belong to the built-in alarms", LinkName, DeviceName)
	case r.Severity > Critical:
		return nil, fmt.Errorf("severity %d is unknown", uint8(r.Severity))
	case min(r.OnDelay, r.OffDelay) < 0 || max(r.OnDelay, r.OffDelay) > maxDelay:
		return nil, fmt.Errorf("on_delay %v and off_delay %v must be from 0 to %v", r.OnDelay, r.OffDelay, maxDelay)
	case r.Severity == 0:
		r.Severity = Medium
	}
	if err := ValidateText("message", r.Message); err != nil {
		return nil, err
	}
	set, err := condition.Parse(r.Condition)
	if err != nil {
		return nil, err
	}
	if set.Pattern.Device.HasLabels() {
		return nil, fmt.Errorf("condition %q: a rule selects devices by name, and not by labels", r.Condition)
	}
	set.RequiresMeasured = r.RequiresMeasured
	hold, err := set.ApplyDeadband(r.Deadband)
	return &Compiled{Rule: r, Set: set, Hold: hold}, err
}

// CompileList validates rules, whose names must differ.
func CompileList(rules []Rule) ([]*Compiled, error) {
	compiled, isListed := make([]*Compiled, len(rules)), map[string]bool{}
	for index, rule := range rules {
		var err error
		compiled[index], err = rule.Compile()
		if err != nil {
			return nil, err
		}
		if isListed[rule.Name] {
			return nil, fmt.Errorf("alarm rule %q is listed twice", rule.Name)
		}
		isListed[rule.Name] = true
	}
	return compiled, nil
}

// ValidateText checks a message or a comment. field names it in the error.
func ValidateText(field, text string) error {
	if len(text) > maxTextLength || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s must be one line of printable UTF-8 text, of at most %d bytes", field, maxTextLength)
	}
	return nil
}
