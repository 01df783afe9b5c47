// Package expression compiles and evaluates the expressions of computed channels. docs/format/expressions.md has the
// language.
package expression

import (
	"fmt"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
)

// MaxComputedCount limits the computed channels of a list.
const MaxComputedCount = 1024

// Sample is a channel's newest sample. It is Absent if there is none.
type Sample struct {
	TimeMs int64
	schema.QualifiedValue
}

// Scan holds the inputs of an evaluation.
type Scan interface {
	// GetSample takes an index of the channel list.
	GetSample(channel int) Sample
}

// Output is one computed channel.
type Output struct {
	// Channel is its index in the list, and Inputs holds those of the measured channels that it depends on, ascending.
	Channel int
	Inputs  []int
	// Sources holds the indexes in Program.Outputs of the computed channels that it reads.
	Sources []int
	// IsWhole means that each result is an integer, whatever the types of the inputs.
	IsWhole bool
	// definition has the Interval and TimeResolution that follow from the inputs.
	definition schema.Channel
	root       node
	windows    []*window
	// dependencies holds the indexes of all channels that decide its results.
	dependencies []int
}

// Program holds the computed channels of one list, and the state of their rates and means.
type Program struct {
	// Outputs has each after those that it reads.
	Outputs []*Output
	// Ambiguity joins an *Error for each expression with two possible meanings. Every result of one is a SensorFault.
	// Compile accepts it, so that a device with such a list records its other channels.
	Ambiguity error
	channels  []schema.Channel
}

// Error is a mistake in the expression of one channel.
type Error struct {
	// Channel is its index in the list.
	Channel int
	Name    string
	Err     error
}

func (e *Error) Error() string { return fmt.Sprintf("expression of channel %q: %v", e.Name, e.Err) }

func (e *Error) Unwrap() error { return e.Err }

// listCompiler is the state of Compile.
type listCompiler struct {
	*Program
	indexByName map[string]int
	// unusualNames holds those for which isUnusualName is true.
	unusualNames []string
	// outputs is keyed by the channel's index, and path holds the indexes of those that are being compiled.
	outputs map[int]*Output
	path    []int
}

// Compile checks the names, types and cycles of the expressions in channels. The error is an *Error.
func Compile(channels []schema.Channel) (*Program, error) {
	c := listCompiler{Program: &Program{channels: channels}, indexByName: map[string]int{}, outputs: map[int]*Output{}}
	for index := range channels {
		name := channels[index].Name
		if c.indexByName[name] = index; isUnusualName(name) {
			c.unusualNames = append(c.unusualNames, name)
		}
	}
	for index := range channels {
		if channels[index].IsComputed() {
			if _, err := c.compileOutput(index); err != nil {
				return nil, err
			}
		}
	}
	return c.Program, nil
}

func (c *listCompiler) compileOutput(index int) (*Output, error) {
	if output := c.outputs[index]; output != nil {
		return output, nil
	}
	name := c.channels[index].Name
	if start := slices.Index(c.path, index); start >= 0 {
		var names []string
		for _, member := range c.path[start:] {
			names = append(names, c.channels[member].Name)
		}
		return nil, &Error{index, name,
			fmt.Errorf("it depends on itself: %.200s -> %s", strings.Join(names, " -> "), name)}
	} else if len(c.path)+len(c.Outputs) == MaxComputedCount {
		return nil, &Error{index, name,
			fmt.Errorf("a device can have at most %d computed channels", MaxComputedCount)}
	}
	c.path = append(c.path, index)
	output, err := compileChannel(c, index)
	if c.path = c.path[:len(c.path)-1]; err != nil {
		return nil, err
	}
	c.outputs[index], c.Outputs = output, append(c.Outputs, output)
	return output, nil
}

// CompleteChannels returns the list with each computed channel's Interval, unless it has one, and TimeResolution.
func (p *Program) CompleteChannels() []schema.Channel {
	channels := slices.Clone(p.channels)
	for _, output := range p.Outputs {
		channels[output.Channel] = output.definition
	}
	return channels
}

// InheritWindows continues the rates and means of those channels of previous whose results mean the same in p. It
// returns the indexes of the other computed channels.
func (p *Program) InheritWindows(previous *Program) (redefined []int) {
	formerByName := map[string]*Output{}
	for _, former := range previous.Outputs {
		formerByName[former.definition.Name] = former
	}
	for _, output := range p.Outputs {
		former := formerByName[output.definition.Name]
		if former == nil || !slices.Equal(p.describeMeaning(output), previous.describeMeaning(former)) {
			redefined = append(redefined, output.Channel)
			continue
		}
		for index, w := range output.windows {
			inherited := former.windows[index]
			inherited.maxDistanceMs, inherited.isCounter = w.maxDistanceMs, w.isCounter
			*w = *inherited
		}
	}
	return redefined
}

func (p *Program) describeMeaning(output *Output) (texts []string) {
	for _, index := range output.dependencies {
		c := &p.channels[index]
		texts = append(texts, fmt.Sprintf("%q", []string{c.Name, c.Unit, c.Expression, c.States}))
	}
	slices.Sort(texts)
	return texts
}

// Evaluate returns the channel's sample at timeMs, which no input in scan follows.
func (o *Output) Evaluate(scan Scan, timeMs int64) schema.QualifiedValue {
	evaluated := o.root(scan, timeMs)
	if !evaluated.quality.IsGood() {
		return schema.QualifiedValue{Quality: evaluated.quality}
	}
	value, isExact := evaluated.number.convertTo(o.definition.Kind)
	if !isExact {
		return schema.QualifiedValue{Quality: schema.SensorFault}
	}
	return schema.QualifiedValue{Quality: evaluated.quality, Value: value}
}

// ResetWindows makes each rate and mean start over, because earlier samples or their times were wrong.
func (o *Output) ResetWindows() {
	for _, w := range o.windows {
		w.reset(schema.NoData)
	}
}

// ResetHeldWindows is ResetWindows for those that have a held sample from startMs on.
func (o *Output) ResetHeldWindows(startMs int64) {
	for _, w := range o.windows {
		if w.heldMs != 0 && w.heldMs >= startMs {
			w.reset(schema.NoData)
		}
	}
}

// GetName returns the channel's name.
func (o *Output) GetName() string { return o.definition.Name }

// HasWindows reports whether the expression has a rate or a mean. Without one, Evaluate changes nothing.
func (o *Output) HasWindows() bool { return len(o.windows) > 0 }
