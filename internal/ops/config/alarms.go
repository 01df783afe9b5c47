package config

import (
	"fmt"
	"net/url"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v4"

	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// ValidateAlarmRules checks the planned rules of site.
func ValidateAlarmRules(site string, rules []alarmrule.Rule) error {
	compiled, err := alarmrule.CompileList(rules)
	for _, rule := range compiled {
		if !rule.Set.Pattern.Site.Match(site) {
			return fmt.Errorf("alarm rule %q: condition %q does not select site %q", rule.Name, rule.Condition, site)
		}
	}
	return err
}

// Alertmanager is a server that gets every alarm. In YAML, a URL alone stands for one without other settings. Its
// paths are on the twin's machine.
type Alertmanager struct {
	// URL is the base URL. It can hold a user name and password.
	URL string `yaml:"url"`
	// ServerCertificate is a PEM file with the authorities to trust instead of the system's.
	ServerCertificate string `yaml:"server_certificate,omitempty"`
	// ClientCertificate is a PEM file with a certificate chain and its key.
	ClientCertificate string `yaml:"client_certificate,omitempty"`
	// TokenFile holds a bearer token.
	TokenFile string `yaml:"token_file,omitempty"`
}

// alertmanagerFields is Alertmanager without its methods.
type alertmanagerFields Alertmanager

// UnmarshalYAML implements yaml.Unmarshaler.
func (a *Alertmanager) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*a = Alertmanager{URL: node.Value}
		return nil
	}
	if err := checkNode(node, reflect.TypeFor[alertmanagerFields](), "alertmanagers"); err != nil {
		return err
	}
	return node.Load((*alertmanagerFields)(a))
}

// MarshalYAML implements yaml.Marshaler.
func (a Alertmanager) MarshalYAML() (any, error) {
	if a == (Alertmanager{URL: a.URL}) {
		return a.URL, nil
	}
	return alertmanagerFields(a), nil
}

// ValidateAlertmanagers checks servers. Its error does not quote a URL, because that can hold a password.
func ValidateAlertmanagers(servers []Alertmanager) error {
	for index, server := range servers {
		var problem string
		switch parsed, err := url.Parse(server.URL); {
		case err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
			problem = "must be a URL such as http://host:9093"
		case parsed.Scheme != "https" && server.ServerCertificate+server.ClientCertificate != "":
			problem = "has a certificate, so its URL must start with https://"
		case parsed.User != nil && server.TokenFile != "":
			problem = "has both a user name and token_file; expected one of them"
		default:
			continue
		}
		return fmt.Errorf("alertmanagers: entry %d %s", index+1, problem)
	}
	return nil
}

// HashAlertmanagers returns the hashes of the URLs of servers, which are valid, without their passwords.
func HashAlertmanagers(servers []Alertmanager) (hashes []revision.Hash) {
	for _, server := range servers {
		parsed, _ := url.Parse(server.URL)
		hashes = append(hashes, revision.HashObject([]byte(parsed.Redacted())))
	}
	return hashes
}

// lacksAlertmanagers reports whether the plan of source has a server that servers does not.
func lacksAlertmanagers(servers []Alertmanager, source *revision.Revision) bool {
	hashes := HashAlertmanagers(servers)
	return slices.ContainsFunc(source.Alertmanagers, func(hash revision.Hash) bool {
		return !slices.Contains(hashes, hash)
	})
}

// resolveAlertmanagers returns a copy of servers whose relative paths start at directory.
func resolveAlertmanagers(servers []Alertmanager, directory string) []Alertmanager {
	servers = slices.Clone(servers)
	for index := range servers {
		server := &servers[index]
		for _, path := range []*string{&server.ServerCertificate, &server.ClientCertificate, &server.TokenFile} {
			if *path != "" {
				_ = ResolvePath("", path, directory) // Only an empty path is an error.
			}
		}
	}
	return servers
}
