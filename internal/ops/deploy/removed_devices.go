package deploy

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// listRemovedDevices returns, by site, the devices that an earlier plan had and the present one does not. That includes
// a removed site's, because the twins keep its data for its return. A gateway shares its site's namespace, so a
// removed one is listed too, where it matches no device.
func (r *renderer) listRemovedDevices() map[string][]string {
	nodes := slices.Collect(maps.Keys(r.previous.Credentials))
	for site, names := range r.previous.RemovedDevices {
		for _, name := range names {
			nodes = append(nodes, path.Join(site, name))
		}
	}
	slices.Sort(nodes)
	removed := map[string][]string{}
	for _, node := range slices.Compact(nodes) {
		_, isPlanned := r.next.Credentials[node]
		if site, name, isInSite := strings.Cut(node, "/"); isInSite && !isPlanned {
			removed[site] = append(removed[site], name)
		}
	}
	return removed
}
