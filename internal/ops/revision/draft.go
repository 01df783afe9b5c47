package revision

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// Draft is the content of a revision, without a header or a signature.
type Draft struct {
	// Settings names the twins' YAML.
	Settings Hash
	Credentials
	// Certificates is the twins'. No node uses Holders.
	Certificates, Holders Hash
	// Alertmanagers is Manifest.Alertmanagers.
	Alertmanagers []Hash
	Sites         map[string]*SiteDraft
	objects       Objects
}

// SiteDraft is the content of one site's Manifest.
type SiteDraft struct {
	Settings, Certificates Hash
	Devices                map[string]DevicePart
	Revoked                []string
}

// NewDraft returns an empty draft.
func NewDraft() *Draft { return &Draft{Sites: map[string]*SiteDraft{}, objects: Objects{}} }

// NewDraft returns the content of the twins' revision.
func (r *Revision) NewDraft(verifier Verifier) (*Draft, error) {
	sites, err := r.ListSites(verifier)
	if err != nil {
		return nil, err
	}
	draft := &Draft{
		Settings: r.Settings, Credentials: r.Credentials, Certificates: r.Certificates, Holders: r.Holders,
		Alertmanagers: r.Alertmanagers, Sites: map[string]*SiteDraft{}, objects: maps.Clone(r.Objects),
	}
	for name, site := range sites {
		draft.Sites[name] = &SiteDraft{
			Settings: site.Settings, Certificates: site.Certificates, Devices: site.ListDevices(),
			Revoked: site.Revoked,
		}
	}
	return draft, nil
}

// AddObject stores content, and returns its name.
func (d *Draft) AddObject(content []byte) Hash {
	object := encoder.EncodeAll(content, nil)
	d.objects[HashObject(object)] = object
	return HashObject(object)
}

// IsEqual reports whether every node has the same part in d and other.
func (d *Draft) IsEqual(other *Draft) bool {
	isSameSite := func(a, b *SiteDraft) bool {
		return a.Settings == b.Settings && a.Certificates == b.Certificates && maps.Equal(a.Devices, b.Devices) &&
			slices.Equal(a.Revoked, b.Revoked)
	}
	return d.Settings == other.Settings && d.Certificates == other.Certificates &&
		slices.Equal(d.Alertmanagers, other.Alertmanagers) &&
		reflect.DeepEqual(d.Credentials, other.Credentials) && maps.EqualFunc(d.Sites, other.Sites, isSameSite)
}

// HoldBack gives each device that is not selected the part that it has in previous, if it has one. It returns the
// number of selected devices.
func (d *Draft) HoldBack(previous *Draft, isSelected func(site, device string) bool) (selectedCount int) {
	maps.Copy(d.objects, previous.objects)
	for name, site := range d.Sites {
		for device := range site.Devices {
			if isSelected(name, device) {
				selectedCount++
			} else if part, found := previous.FindDevice(name, device); found {
				site.Devices[device] = part
			}
		}
	}
	return selectedCount
}

// FindDevice returns the part of a device.
func (d *Draft) FindDevice(site, device string) (part DevicePart, found bool) {
	if content := d.Sites[site]; content != nil {
		part, found = content.Devices[device]
	}
	return part, found
}

// Sign returns the twins' revision, which holds those of all sites.
func (d *Draft) Sign(header Header, signer Signer) (*Revision, error) {
	header.Ancestors = header.Ancestors[max(len(header.Ancestors)-MaxAncestorCount, 0):]
	root := &Revision{Objects: Objects{}, Manifest: Manifest{
		Header: header, Credentials: d.Credentials, Certificates: d.Certificates, Settings: d.Settings,
		Holders: d.Holders, Alertmanagers: d.Alertmanagers, Sites: map[string]Hash{},
	}}
	for _, hash := range root.ListHashes() {
		root.Objects[hash] = d.objects[hash]
	}
	for name, site := range d.Sites {
		manifest := Manifest{
			Header: Header{Number: header.Number}, Site: name, Settings: site.Settings, Groups: site.listGroups(),
			Revoked: site.Revoked, Credentials: d.Credentials, Certificates: site.Certificates,
		}
		signed, err := signManifest(&manifest, signer)
		if err != nil {
			return nil, err
		}
		root.Sites[name], root.Objects[HashObject(signed)] = HashObject(signed), signed
		for _, hash := range manifest.ListHashes() {
			root.Objects[hash] = d.objects[hash]
		}
	}
	var err error
	if root.Signed, err = signManifest(&root.Manifest, signer); err != nil {
		return nil, err
	}
	if size := len(root.Encode()); size > MaxSize {
		return nil, fmt.Errorf("the revision takes %d bytes after compression, and the limit is %d", size, MaxSize)
	}
	return root, nil
}

func (s *SiteDraft) listGroups() (groups []Group) {
	indexes := map[DevicePart]int{}
	for _, name := range slices.Sorted(maps.Keys(s.Devices)) {
		part := s.Devices[name]
		index, found := indexes[part]
		if !found {
			index, indexes[part] = len(groups), len(groups)
			groups = append(groups, Group{DevicePart: part})
		}
		groups[index].Names = append(groups[index].Names, name)
	}
	return groups
}

func signManifest(manifest *Manifest, signer Signer) ([]byte, error) {
	text, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	compressed := encoder.EncodeAll(text, nil)
	signature, err := signer.Sign(append([]byte(signaturePrefix), compressed...))
	if err != nil {
		return nil, fmt.Errorf("sign revision %d: %w", manifest.Number, err)
	}
	return append(wire.AppendBytes(nil, signature), compressed...), nil
}
