package deploy

import (
	"path"
	"slices"
	"strings"
)

// listRemovedDevices returns, by site, the devices that an earlier plan had and plan does not. A
// gateway shares its site's namespace, so a removed one is listed too, where it matches no device.
func (r *renderer) listRemovedDevices(plan *Plan) map[string][]string {
	removed := map[string][]string{}
	for _, site := range plan.Sites {
		names := slices.Clone(r.previous.RemovedDevices[site.Name])
		for node := range r.previous.Credentials {
			if name, isInSite := strings.CutPrefix(node, site.Name+"/"); isInSite {
				names = append(names, name)
			}
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			_, isPlanned := r.next.Credentials[path.Join(site.Name, name)]
			return isPlanned
		})
		if len(names) > 0 {
			slices.Sort(names)
			removed[site.Name] = slices.Compact(names)
		}
	}
	return removed
}
