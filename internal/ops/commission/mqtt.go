package commission

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// discoverMessages is discoverTags for MQTT. settings is proposed, completed and with the name of the machine.
func discoverMessages(
	ctx context.Context, options *Options, settings config.Source, proposed *config.Source,
) (tags []*tag, devices []string, err error) {
	options.Logger.Info("listening", "topic", settings.Topic, "duration", options.Duration.String())
	listenContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	mapping, found, err := source.DiscoverMQTT(listenContext, settings, options.Logger)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return nil, nil, err
	}
	proposed.Mapping = mapping
	for _, t := range found {
		path := strings.Split(t.Topic, "/")
		if t.Name != "" {
			path = append(path, strings.Split(t.Name, ".")...)
		}
		tags = append(tags, newTag(path, map[string]string{"address": t.Address, "topic": t.Topic, "unit": t.Unit}))
	}
	field, names := findIdentity(listIdentityValues(found), options.Device)
	if err := checkNumericIdentity(field, names, options); err != nil {
		return nil, nil, err
	}
	if field != "" && !options.IsOneDevice {
		proposed.Filter = map[string]string{field: config.DevicePlaceholder}
		maps.Copy(proposed.Filter, options.Source.Filter)
		devices = names
	} else if tags, devices, err = selectDevice(options, tags); err != nil {
		return nil, nil, err
	}
	if filter := mergeTopics(tags); strings.Contains(filter, config.DevicePlaceholder) {
		scheme, rest, _ := strings.Cut(proposed.URL, "://")
		host, _, _ := strings.Cut(rest, "/")
		proposed.URL, proposed.Topic = scheme+"://"+host, filter
	}
	for !slices.ContainsFunc(tags, func(t *tag) bool { return len(t.path) < 2 || t.path[0] != tags[0].path[0] }) {
		for _, t := range tags {
			t.path = t.path[1:] // A part that all names have tells nothing.
		}
	}
	return tags, devices, nil
}

// listIdentityValues returns the sorted values of each identity field that has several beside one tag.
func listIdentityValues(tags []source.TopicTag) map[string][]string {
	valuesByField := map[string][]string{}
	for _, t := range tags {
		for name, values := range t.Identities {
			if len(values) > 1 {
				valuesByField[name] = append(valuesByField[name], values...)
			}
		}
	}
	for name, values := range valuesByField {
		valuesByField[name] = slices.Compact(slices.SortedFunc(slices.Values(values), compareNames))
	}
	return valuesByField
}

var numberPrefix = regexp.MustCompile(`^[-+]?\d`)

// checkNumericIdentity refuses a field whose values can as well number messages or repeat a reading, unless its name
// or options show that it names machines.
func checkNumericIdentity(field string, values []string, options *Options) error {
	if record.IsMachineName(field) || !slices.ContainsFunc(values, numberPrefix.MatchString) ||
		slices.Contains(options.Source.Mapping[table.RoleIdentity], field) || options.Device != "" {
		return nil
	}
	return fmt.Errorf("the field %q has %d values, such as %q and %q; if they name machines, add it to "+
		"mapping.identity, and otherwise to mapping.ignore, as in --set 'mapping: {ignore: [%[1]q]}'",
		field, len(values), values[0], values[1])
}

// findIdentity returns one of the fields, and its values. It prefers one that is named after a machine, and then the
// one with the most values. If device is not empty, it must be among them.
func findIdentity(valuesByField map[string][]string, device string) (field string, names []string) {
	for _, name := range slices.Sorted(maps.Keys(valuesByField)) {
		values := valuesByField[name]
		isBetter := len(values) > len(names)
		if field != "" && record.IsMachineName(name) != record.IsMachineName(field) {
			isBetter = record.IsMachineName(name)
		}
		if isBetter && (device == "" || slices.Contains(values, device)) {
			field, names = name, values
		}
	}
	return field, names
}

// mergeTopics returns the narrowest filter that matches the topic of each tag.
func mergeTopics(tags []*tag) string {
	levels := strings.Split(tags[0].cells["topic"], "/")
	for _, t := range tags[1:] {
		other := strings.Split(t.cells["topic"], "/")
		if len(other) != len(levels) && (len(other) < len(levels) || levels[len(levels)-1] != "#") {
			levels = append(levels[:min(len(levels), len(other))], "#")
		}
		for index, level := range levels {
			if level != "#" && level != other[index] {
				levels[index] = "+"
			}
		}
	}
	return strings.Join(levels, "/")
}
