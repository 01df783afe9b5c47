package pattern

import (
	"fmt"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/label"
)

// A device segment can end with a label selector after a wildcard, as in wtg*{feeder=A|B,model!=V90}. No name has a
// wildcard, so none is taken for a selector. The selector stays in Pattern.Device, which thus matches no device until
// ResolveLabels has replaced the pattern.

// labelMatcher is one comparison of a selector.
type labelMatcher struct {
	name      string
	isNegated bool
	// alternatives has the empty glob for a label that is not set.
	alternatives []Glob
}

func (m labelMatcher) match(labels label.Set) bool {
	return m.isNegated != slices.ContainsFunc(m.alternatives, func(glob Glob) bool {
		value := labels[m.name]
		return (value != "" || glob == "") && glob.Match(value)
	})
}

// HasLabels reports whether g has a label selector.
func (g Glob) HasLabels() bool { return strings.Contains(string(g), "*{") }

func (g Glob) splitLabels() (names Glob, matchers []labelMatcher, err error) {
	prefix, selector, found := strings.Cut(string(g), "*{")
	if !found {
		return g, nil, nil
	}
	selector, isClosed := strings.CutSuffix(selector, "}")
	for text := range strings.SplitSeq(selector, ",") {
		name, values, hasOperator := strings.Cut(text, "=")
		if !isClosed || !hasOperator || strings.HasPrefix(values, "=") || strings.HasPrefix(values, "~") {
			return g, nil, fmt.Errorf("the label selector of %q must have the form *{feeder=A|B,model!=V90}", g)
		}
		var m labelMatcher
		name, m.isNegated = strings.CutSuffix(name, "!")
		m.name = strings.TrimSpace(name)
		if err := label.ValidateName(m.name); err != nil {
			return g, nil, err
		}
		for value := range strings.SplitSeq(values, "|") {
			// The quotes are PromQL's.
			m.alternatives = append(m.alternatives, Glob(strings.Trim(strings.TrimSpace(value), `"`)))
		}
		matchers = append(matchers, m)
	}
	return Glob(prefix + "*"), matchers, nil
}

func (p Pattern) validateLabels() error {
	if p.Site.HasLabels() || p.Channel.HasLabels() {
		return fmt.Errorf(`pattern %q: labels belong in the device segment, which has those of the site too, `+
			`as in "*/*{region=north}/rotor_speed"`, p)
	}
	if _, _, err := p.Device.splitLabels(); err != nil {
		return fmt.Errorf("pattern %q: %w", p, err)
	}
	return nil
}

// DropLabels returns p, which Parse has returned, without its label selector.
func (p Pattern) DropLabels() Pattern {
	p.Device, _, _ = p.Device.splitLabels()
	return p
}

// ListLabelNames returns the names that the selector of p compares.
func (p Pattern) ListLabelNames() (names []string) {
	_, matchers, _ := p.Device.splitLabels()
	for _, m := range matchers {
		names = append(names, m.name)
	}
	return names
}

// ResolveLabels returns a pattern for each device of site that p, which Parse has returned, selects.
func (p Pattern) ResolveLabels(site *label.Site) (resolved []Pattern) {
	names, matchers, _ := p.Device.splitLabels()
	for _, device := range site.Devices {
		if names.Match(device.Name) &&
			!slices.ContainsFunc(matchers, func(m labelMatcher) bool { return !m.match(device.Labels) }) {
			resolved = append(resolved, Pattern{p.Site, Glob(device.Name), p.Channel})
		}
	}
	return resolved
}
