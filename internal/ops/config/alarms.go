package config

import (
	"fmt"
	"net/url"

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

// ValidateAlertmanagers checks base URLs. Its error does not quote one, because it can hold a password.
func ValidateAlertmanagers(urls []string) error {
	for index, text := range urls {
		if parsed, err := url.Parse(text); err != nil || parsed.Host == "" ||
			parsed.Scheme != "http" && parsed.Scheme != "https" {
			return fmt.Errorf("alertmanagers: entry %d must be a URL such as http://host:9093", index+1)
		}
	}
	return nil
}
