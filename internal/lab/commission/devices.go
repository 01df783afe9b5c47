package commission

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
)

var (
	digits = regexp.MustCompile(`\d+`)
	// locationColumns are those in which the channel list expands config.DevicePlaceholder.
	locationColumns = []string{"address", "topic"}
)

// generalize returns t with the placeholder for each whole word that equals name, and without its path up to name. It
// returns nil if t's location does not have name.
func (t *tag) generalize(name *regexp.Regexp) *tag {
	cells, hasName := maps.Clone(t.cells), false
	for _, column := range locationColumns {
		// A namespace is no part of a node's name.
		prefix, identifier, isNode := strings.Cut(cells[column], ";s=")
		if prefix += ";s="; !isNode {
			prefix, identifier = "", cells[column]
		}
		// A match takes the separator with which the next one would start.
		for replaced := ""; replaced != identifier && name.MatchString(identifier); hasName = true {
			replaced, identifier = identifier, name.ReplaceAllString(identifier, "${1}\x00${2}")
		}
		cells[column] = prefix + strings.ReplaceAll(identifier, "\x00", config.DevicePlaceholder)
	}
	if !hasName {
		return nil
	}
	path := t.path
	if index := slices.IndexFunc(path, name.MatchString); index >= 0 && index+1 < len(path) {
		path = path[index+1:]
	} else if index >= 0 {
		path = []string{strings.Trim(name.ReplaceAllString(path[index], "${1}"), "._- ")}
	}
	return &tag{path: path, cells: cells}
}

func (t *tag) getLocation() string {
	return fmt.Sprintf("%q", []string{t.cells["address"], t.cells["member"], t.cells["topic"]})
}

// listDeviceTags returns the tags whose location has the name device, with the placeholder for it.
func listDeviceTags(tags []*tag, device string) (selected []*tag) {
	name := regexp.MustCompile(`(^|[^\pL\d])` + regexp.QuoteMeta(device) + `($|[^\pL\d])`)
	for _, t := range tags {
		if general := t.generalize(name); general != nil {
			selected = append(selected, general)
		}
	}
	return selected
}

// detectDevices returns the names of the machines, in order, or nil if the tags look like those of one. Machines are
// siblings whose names differ only in their digits, which share most of their tags, and which have most of all tags.
func detectDevices(tags []*tag) []string {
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
			return nil
		}
		for _, names := range namesByFamily {
			slices.SortFunc(names, compareNames)
			if devices, tagCount := listSimilarDevices(names, tagsByName); len(devices) > 1 && 2*tagCount > len(tags) {
				return devices
			}
		}
	}
}

// compareNames puts WTG2 before WTG10.
func compareNames(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// listSimilarDevices returns those of names that share most tags with the first, and the number of their tags.
func listSimilarDevices(names []string, tagsByName map[string][]*tag) (devices []string, tagCount int) {
	isInFirst := map[string]bool{}
	for index, name := range names {
		own, sharedCount := listDeviceTags(tagsByName[name], name), 0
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
	if !options.IsOneDevice {
		devices = detectDevices(tags)
	}
	if options.Device != "" && !slices.Contains(devices, options.Device) {
		devices = []string{options.Device}
	} else if len(devices) == 0 {
		return tags, nil, nil
	}
	device := cmp.Or(options.Device, devices[0])
	if selected = listDeviceTags(tags, device); len(selected) == 0 {
		return nil, nil, fmt.Errorf("no address or topic of the %d tags has the name %q", len(tags), device)
	}
	options.Logger.Info("listing the tags of one machine for all; --one-device lists every tag of the source",
		"device", device, "device_count", len(devices), "tag_count", len(selected), "source_tag_count", len(tags))
	return selected, devices, nil
}
