package topology

import "slices"

// CatalogName names the Raft group that orders the plan's revisions. No site can have this name.
const CatalogName = "*catalog"

// NoCatalogReplica follows a twin's name in its error if other twins hold the catalog.
const NoCatalogReplica = "has no replica of the catalog"

// WithCatalog returns t with the catalog as its last planned site. It has the replicas of the first, so it is spread
// over zones, moves off a drained node, and is lost or restored together with that site.
func (t Topology) WithCatalog() Topology {
	if t = t.WithoutCatalog(); len(t.Sites) > 0 {
		t.Sites = append(t.Sites, Site{Name: CatalogName, Replicas: t.Sites[0].Replicas})
	}
	return t
}

// WithoutCatalog undoes WithCatalog.
func (t Topology) WithoutCatalog() Topology {
	if last := len(t.Sites) - 1; last >= 0 && t.Sites[last].Name == CatalogName {
		t.Sites = t.Sites[:last]
	}
	t.Sites = slices.Clip(t.Sites)
	return t
}
