package config

import (
	"maps"
	"reflect"
	"slices"
)

// ListRestartKeys returns the settings that a reload cannot apply: the top-level keys, other than
// reloadableKeys, in which next differs from the settings that the node started with.
func ListRestartKeys[Settings any](started, next Settings, reloadableKeys ...string) (keys []string) {
	reloadableKeys = append(reloadableKeys, "revision", "standalone")
	startedFields := maps.Collect(iterateFields(reflect.ValueOf(started)))
	for key, value := range iterateFields(reflect.ValueOf(next)) {
		isChanged := !reflect.DeepEqual(startedFields[key].Interface(), value.Interface())
		if isChanged && !slices.Contains(reloadableKeys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
