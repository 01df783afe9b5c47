package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
)

// checkLinks validates the site's links. A link with twin_addresses must list every twin, because any can get a
// replica of the site.
func (s *Site) checkLinks(twins []Twin) error {
	if err := config.ValidateLinks(s.LinkKbps, s.Links); err != nil {
		return err
	}
	usualAddresses := map[string]string{}
	for _, twin := range twins {
		usualAddresses[twin.Name] = cmp.Or(twin.LinkAddress, twin.GetNode().LinkAddress)
	}
	var problems []error
	resolved, expectedNames := slices.Clone(s.Links), slices.Sorted(maps.Keys(usualAddresses))
	for index, link := range s.Links {
		if names := slices.Sorted(maps.Keys(link.TwinAddresses)); len(names) == 0 {
			resolved[index].TwinAddresses = usualAddresses
		} else if !slices.Equal(names, expectedNames) {
			problems = append(problems,
				fmt.Errorf("link %q: twin_addresses lists %v; expected all of %v", link.Name, names, expectedNames))
		}
	}
	return errors.Join(append(problems, config.ValidateLinks(s.LinkKbps, resolved))...)
}
