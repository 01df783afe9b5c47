package config

import (
	"slices"

	"go.yaml.in/yaml/v4"
)

// localKeys are the settings that no revision holds: they name a machine's files and addresses, or how it logs in.
var localKeys = []string{
	"revision", "standalone", "credential", "data_dir", "listen", "channels", "alertmanagers", "api_certificate",
	"initial_models", "demo_url", "source_id", "source.url", "source.username", "source.password_file",
	"source.insecure_password", "source.security", "source.server_certificate", "source.client_certificate",
}

// Split returns the YAML of a node's settings in two parts: that of its own file, and that of a revision.
func Split(file File) (local, planned []byte, err error) {
	text, err := Encode(file)
	if err != nil {
		return nil, nil, err
	}
	localNode, plannedNode, err := splitText(text)
	if err == nil {
		local, err = Encode(localNode)
	}
	if err == nil {
		planned, err = Encode(plannedNode)
	}
	return local, planned, err
}

// splitText divides a document that decode has accepted for a struct.
func splitText(text []byte) (local, planned *yaml.Node, err error) {
	var document yaml.Node
	if err := yaml.Load(text, &document); err != nil {
		return nil, nil, err
	}
	local, planned = splitMapping(document.Content[0], "")
	return local, planned, nil
}

func splitMapping(mapping *yaml.Node, prefix string) (local, planned *yaml.Node) {
	local, planned = &yaml.Node{Kind: yaml.MappingNode}, &yaml.Node{Kind: yaml.MappingNode}
	for pair := range slices.Chunk(mapping.Content, 2) {
		switch key := prefix + pair[0].Value; {
		case slices.Contains(localKeys, key):
			local.Content = append(local.Content, pair...)
		case key == "source":
			localSource, plannedSource := splitMapping(pair[1], "source.")
			if len(localSource.Content) > 0 {
				local.Content = append(local.Content, pair[0], localSource)
			}
			if len(plannedSource.Content) > 0 {
				planned.Content = append(planned.Content, pair[0], plannedSource)
			}
		default:
			planned.Content = append(planned.Content, pair...)
		}
	}
	return local, planned
}

func listKeys(mapping *yaml.Node) (keys []string) {
	for pair := range slices.Chunk(mapping.Content, 2) {
		keys = append(keys, pair[0].Value)
	}
	return keys
}
