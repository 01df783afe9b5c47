package config

import (
	"log/slog"
	"maps"
	"reflect"
	"slices"

	"twinsync.example/twinsync/internal/ops/pki"
)

// WarnOfRestart logs the settings that a reload cannot apply: the top-level keys, other than
// reloadableKeys, in which next differs from the settings that the node started with. The key
// credential counts as changed if the file at credentialPath is not the one that the node uses.
func WarnOfRestart[Settings any](
	logger *slog.Logger, started, next Settings, credential *pki.Credential, credentialPath string,
	reloadableKeys ...string,
) {
	var keys []string
	if onDisk, err := pki.Load(credentialPath); err != nil || onDisk.Serial != credential.Serial {
		keys = append(keys, "credential")
	}
	startedFields := maps.Collect(iterateFields(reflect.ValueOf(started)))
	for key, value := range iterateFields(reflect.ValueOf(next)) {
		isChanged := !reflect.DeepEqual(startedFields[key].Interface(), value.Interface())
		if isChanged && key != "credential" && !slices.Contains(reloadableKeys, key) {
			keys = append(keys, key)
		}
	}
	if len(keys) > 0 {
		logger.Warn("changed settings take effect only after a restart", "settings", keys)
	}
}
