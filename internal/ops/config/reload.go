package config

import (
	"maps"
	"reflect"
	"slices"

	"twinsync.example/twinsync/internal/ops/pki"
)

// ListRestartKeys returns the settings that a reload cannot apply: the top-level keys, other than
// reloadableKeys, in which next differs from the settings that the node started with. The key
// credential counts as changed if the file at credentialPath is not the one that the node uses.
func ListRestartKeys[Settings any](
	started, next Settings, credential *pki.Credential, credentialPath string, reloadableKeys ...string,
) (keys []string) {
	reloadableKeys = append(reloadableKeys, "credential", "revision", "standalone")
	if onDisk, err := pki.Load(credentialPath); err != nil || onDisk.Serial != credential.Serial {
		keys = append(keys, "credential")
	}
	startedFields := maps.Collect(iterateFields(reflect.ValueOf(started)))
	for key, value := range iterateFields(reflect.ValueOf(next)) {
		isChanged := !reflect.DeepEqual(startedFields[key].Interface(), value.Interface())
		if isChanged && !slices.Contains(reloadableKeys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
