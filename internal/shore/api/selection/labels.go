package selection

import (
	"hash/fnv"
	"slices"

	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/schema/pattern"
)

func hasLabels(p pattern.Pattern) bool { return p.Device.HasLabels() }

// ResolveLabels returns a copy of t in which the devices of labels have replaced each label selector. A selector
// without any device stays, and matches nothing.
func (t *Target) ResolveLabels(labels *label.Site) *Target {
	resolved := *t
	resolved.Labels = labels
	if t.unresolved == nil {
		if !slices.ContainsFunc(t.Patterns, hasLabels) {
			return &resolved
		}
		resolved.unresolved = t.Patterns
	}
	resolved.Patterns, resolved.Required = nil, nil
	digest := fnv.New64a()
	for _, p := range resolved.unresolved {
		var members []pattern.Pattern
		if hasLabels(p) {
			members = p.ResolveLabels(labels)
		}
		if len(members) == 0 {
			resolved.Patterns = append(resolved.Patterns, p)
		}
		for _, member := range members {
			digest.Write([]byte(member.String() + "/"))
		}
		resolved.Patterns = append(resolved.Patterns, members...)
	}
	resolved.MemberHash = digest.Sum64()
	for _, p := range t.Required {
		resolved.Required = append(resolved.Required, p.DropLabels())
	}
	return &resolved
}

// ListUnresolved returns t's patterns as the request has them.
func (t *Target) ListUnresolved() []pattern.Pattern {
	if t.unresolved == nil {
		return t.Patterns
	}
	return t.unresolved
}

// IsEmpty reports whether t, which is resolved, has only label selectors without a device.
func (t *Target) IsEmpty() bool {
	return !slices.ContainsFunc(t.Patterns, func(p pattern.Pattern) bool { return !hasLabels(p) })
}
