// Package label holds the labels that the plan gives sites and devices, and the descriptions of channels.
package label

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxCount limits a device's labels, with those of its site.
const MaxCount = 32

const maxValueLength = 128

// namePattern accepts what every Prometheus version does.
var namePattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9_]{0,63}$`)

// reservedNames are the labels of every series or alert.
var reservedNames = []string{
	"site", "device", "channel", "unit", "time_resolution", "alertname", "rule", "severity", "sequence",
}

// Set maps the names of labels to their values. No value is empty.
type Set map[string]string

// ValidateName fails unless the plan may use name.
func ValidateName(name string) error {
	if slices.Contains(reservedNames, name) {
		return fmt.Errorf("label name %q is reserved", name)
	} else if !namePattern.MatchString(name) {
		return fmt.Errorf("label name %.80q must be a letter and up to 63 letters, digits or underscores", name)
	}
	return nil
}

// Validate checks the names, the values and their number.
func (s Set) Validate() error {
	if len(s) > MaxCount {
		return fmt.Errorf("there are %d labels; the limit is %d", len(s), MaxCount)
	}
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(s)) {
		problems = append(problems, ValidateName(name))
		if value := s[name]; value == "" || len(value) > maxValueLength || !utf8.ValidString(value) ||
			strings.ContainsFunc(value, unicode.IsControl) || value != strings.TrimSpace(value) {
			problems = append(problems, fmt.Errorf("label %s: value %.200q must be 1 to %d bytes of printable text, "+
				"without a space at either end", name, value, maxValueLength))
		}
	}
	return errors.Join(problems...)
}

// Merge returns the labels of s and of overrides, which take precedence. It can return one of them.
func (s Set) Merge(overrides Set) Set {
	if len(s) == 0 {
		return overrides
	} else if len(overrides) == 0 {
		return s
	}
	merged := maps.Clone(s)
	maps.Copy(merged, overrides)
	return merged
}

// Device describes one planned device.
type Device struct {
	Name string
	// Labels includes those of the site.
	Labels Set
	// Descriptions maps a channel's name to its description.
	Descriptions map[string]string
}

// Site describes one planned site. It is immutable.
type Site struct {
	Labels Set
	// Devices is ordered by name.
	Devices []Device
}

// GetDevice returns the device called name. One that is not in the plan has only the labels of the site.
func (s *Site) GetDevice(name string) Device {
	index, found := slices.BinarySearchFunc(s.Devices, name, func(device Device, name string) int {
		return strings.Compare(device.Name, name)
	})
	if !found {
		return Device{Name: name, Labels: s.Labels}
	}
	return s.Devices[index]
}

// Index holds the sites by name. It is immutable.
type Index map[string]*Site

var emptySite = new(Site)

// GetSite never returns nil.
func (i Index) GetSite(name string) *Site {
	if site := i[name]; site != nil {
		return site
	}
	return emptySite
}
