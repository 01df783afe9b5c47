package commission

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
)

var (
	digits = regexp.MustCompile(`\d+`)
	// locationColumns are those in which the channel list expands config.DevicePlaceholder.
	locationColumns = []string{"topic", "address"}
)

// maxOccurrenceCount limits the occurrences of a machine's name in one location that can become the placeholder.
const maxOccurrenceCount = 6

// machines describes those of one source.
type machines struct {
	names []string
	// depth is the index of a machine's name in the path of its tags.
	depth int
	// isLocation holds the getLocation of each tag of the source.
	isLocation map[string]bool
}

// replaceOccurrences returns t with replacement for each whole word that matches name and whose index has its bit in
// mask, and the number of all such words.
func (t *tag) replaceOccurrences(name *regexp.Regexp, mask uint, replacement string) (_ *tag, count int) {
	cells := maps.Clone(t.cells)
	for _, column := range locationColumns {
		// A namespace is no part of a node's name.
		done, rest, isNode := strings.Cut(cells[column], ";s=")
		if done += ";s="; !isNode {
			done, rest = "", cells[column]
		}
		for match := name.FindStringSubmatchIndex(rest); match != nil; match = name.FindStringSubmatchIndex(rest) {
			word := rest[match[2]:match[3]]
			if mask>>count&1 != 0 {
				word = replacement
			}
			done, rest, count = done+rest[:match[2]]+word, rest[match[3]:], count+1
		}
		cells[column] = done + rest
	}
	return &tag{path: t.path, cells: cells}, count
}

// generalize returns t with the placeholder for name and without its path up to name, or nil if it lacks name.
// A blade can have the name of its turbine, so it replaces the fewest occurrences that give another machine's tag.
func (m *machines) generalize(t *tag, name *regexp.Regexp) *tag {
	_, count := t.replaceOccurrences(name, 0, "")
	if count == 0 {
		return nil
	}
	best, bestCount := uint(1), maxOccurrenceCount+1
	for mask := uint(1); count > 1 && mask < 1<<min(count, maxOccurrenceCount); mask++ {
		if bits.OnesCount(mask) < bestCount && slices.ContainsFunc(m.names, func(other string) bool {
			sibling, _ := t.replaceOccurrences(name, mask, other)
			return sibling.getLocation() != t.getLocation() && m.isLocation[sibling.getLocation()]
		}) {
			best, bestCount = mask, bits.OnesCount(mask)
		}
	}
	general, _ := t.replaceOccurrences(name, best, config.DevicePlaceholder)
	index := slices.IndexFunc(t.path, name.MatchString)
	if m.depth < len(t.path) && name.MatchString(t.path[m.depth]) {
		index = m.depth
	}
	if index >= 0 && index+1 < len(t.path) {
		general.path = t.path[index+1:]
	} else if index >= 0 {
		match := name.FindStringSubmatchIndex(t.path[index])
		general.path = []string{strings.Trim(t.path[index][:match[2]]+t.path[index][match[1]:], "._- ")}
	}
	return general
}

func (t *tag) getLocation() string {
	return fmt.Sprintf("%q", []string{t.cells["address"], t.cells["member"], t.cells["topic"]})
}

// listDeviceTags returns the tags whose location has the name device, with the placeholder for it. It leaves out those
// of the other machines.
func (m *machines) listDeviceTags(tags []*tag, device string) (selected []*tag) {
	name := regexp.MustCompile(`(?:^|[^\pL\d])(` + regexp.QuoteMeta(device) + `)(?:$|[^\pL\d])`)
	for _, t := range tags {
		if m.depth < len(t.path) && t.path[m.depth] != device && slices.Contains(m.names, t.path[m.depth]) {
			continue
		}
		if general := m.generalize(t, name); general != nil {
			selected = append(selected, general)
		}
	}
	return selected
}

// detectDevices returns the machines, in order, or none if the tags look like those of one. Machines are
// siblings whose names differ only in their digits, which share most of their tags, and which have most of all tags.
func detectDevices(tags []*tag) machines {
	isLocation := map[string]bool{}
	for _, t := range tags {
		isLocation[t.getLocation()] = true
	}
	for depth := 0; ; depth++ {
		tagsByName, namesByFamily := map[string][]*tag{}, map[string][]string{}
		for _, t := range tags {
			if depth+1 >= len(t.path) {
				continue
			}
			name, family := t.path[depth], fmt.Sprintf("%q", t.path[:depth])+digits.ReplaceAllString(t.path[depth], "0")
			if !slices.Contains(namesByFamily[family], name) && schema.ValidateName(name) == nil {
				namesByFamily[family] = append(namesByFamily[family], name)
			}
			tagsByName[name] = append(tagsByName[name], t)
		}
		if len(tagsByName) == 0 {
			return machines{}
		}
		for _, names := range namesByFamily {
			slices.SortFunc(names, compareNames)
			m := machines{names, depth, isLocation}
			if devices, tagCount := m.listSimilarDevices(tagsByName); len(devices) > 1 && 2*tagCount > len(tags) {
				return machines{devices, depth, isLocation}
			}
		}
	}
}

// compareNames puts WTG2 before WTG10.
func compareNames(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// listSimilarDevices returns those of m.names that share most tags with the first, and the number of their tags.
func (m *machines) listSimilarDevices(tagsByName map[string][]*tag) (devices []string, tagCount int) {
	isInFirst := map[string]bool{}
	for index, name := range m.names {
		own, sharedCount := m.listDeviceTags(tagsByName[name], name), 0
		for _, t := range own {
			if isInFirst[t.getLocation()] = isInFirst[t.getLocation()] || index == 0; isInFirst[t.getLocation()] {
				sharedCount++
			}
		}
		if 2*sharedCount > len(own) {
			devices, tagCount = append(devices, name), tagCount+len(own)
		}
	}
	return devices, tagCount
}

// selectDevice returns the tags of one machine, and the names of all.
func selectDevice(options *Options, tags []*tag) (selected []*tag, devices []string, err error) {
	var m machines
	if !options.IsOneDevice {
		m = detectDevices(tags)
	}
	if options.Device != "" && !slices.Contains(m.names, options.Device) {
		m = machines{names: []string{options.Device}}
	} else if len(m.names) == 0 {
		return tags, nil, nil
	}
	device, devices := cmp.Or(options.Device, m.names[0]), m.names
	if selected = m.listDeviceTags(tags, device); len(selected) == 0 {
		return nil, nil, fmt.Errorf("no address or topic of the %d tags has the name %q", len(tags), device)
	}
	options.Logger.Info("listing the tags of one machine for all; --one-device lists every tag of the source",
		"device", device, "device_count", len(devices), "tag_count", len(selected), "source_tag_count", len(tags))
	return selected, devices, nil
}
