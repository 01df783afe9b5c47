// Package revision defines one version of the plan as the deployment's authority signs it: a tree of manifests and
// content-addressed objects, of which each node gets its own part. docs/format/revisions.md has the format.
package revision

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	formatVersion = 1
	// MaxSize limits an encoded revision, and each of its objects after decompression.
	MaxSize = 60 << 20
	// MaxAncestorCount limits Header.Ancestors.
	MaxAncestorCount = 1000
	// signaturePrefix keeps a manifest's signature from having any other meaning.
	signaturePrefix = "twinsync revision\x00"
)

// The options are constant and valid, so neither constructor fails.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
		zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxSize), zstd.WithDecoderConcurrency(1))
)

// Signer is the deployment's authority.
type Signer interface {
	Sign(message []byte) ([]byte, error)
}

// Verifier checks what a Signer has signed.
type Verifier interface {
	VerifySignature(message, signature []byte) error
}

// Hash is the hexadecimal SHA-256 of an object.
type Hash string

// HashObject returns the name of object.
func HashObject(object []byte) Hash {
	digest := sha256.Sum256(object)
	return Hash(hex.EncodeToString(digest[:]))
}

// Header identifies a revision. A site's manifest has only Number.
type Header struct {
	// Number orders the revisions of a deployment. The highest wins everywhere.
	Number uint64 `json:"number"`
	// Plan is the Number under which `apply` wrote the content. It is lower than Number after an undo, for example.
	Plan uint64 `json:"plan,omitempty"`
	// Ancestors holds, in ascending order, the newest revisions that the author knew of.
	Ancestors []uint64 `json:"ancestors,omitempty"`
	// Author is the user and the machine that signed.
	Author string `json:"author,omitempty"`
	// Devices is the pattern of the devices that have the content of Plan, or empty if all do.
	Devices string `json:"devices,omitempty"`
	IsUndo  bool   `json:"undo,omitempty"`
}

// IsDescendedFrom reports whether the author knew of the revision with number, which is 0 if there is none.
func (h Header) IsDescendedFrom(number uint64) bool {
	isForgotten := len(h.Ancestors) >= MaxAncestorCount && number < h.Ancestors[0]
	return number == 0 || isForgotten || slices.Contains(h.Ancestors, number)
}

// SharesHistoryWith reports whether the author knew of other, or of any of its ancestors.
func (h Header) SharesHistoryWith(other Header) bool {
	return h.IsDescendedFrom(other.Number) || slices.ContainsFunc(other.Ancestors, h.IsDescendedFrom)
}

// CheckSuccessorOf fails unless the revision may replace the one with number, which is 0 if there is none.
func (h Header) CheckSuccessorOf(number uint64) error {
	if h.Number <= number {
		return fmt.Errorf("revision %d is not newer than revision %d, which is in force", h.Number, number)
	} else if !h.IsDescendedFrom(number) {
		return fmt.Errorf("revision %d was made without knowledge of revision %d, which is in force", h.Number, number)
	}
	return nil
}

// Manifest is the signed part of a revision, for the twins or for one site.
type Manifest struct {
	Header
	Credentials
	// Certificates names those that the rotation in progress has issued to the twins, or to the site's nodes.
	Certificates Hash `json:"certificates,omitempty"`
	// Holders names, in the twins' manifest, the credential of each node. It is empty if release 0.5.0 has signed.
	Holders Hash `json:"holders,omitempty"`
	// Alertmanagers identifies, in the twins' manifest, those of the plan. Only a twin's own file has their settings.
	Alertmanagers []Hash `json:"alertmanagers,omitempty"`
	// Site is empty in the twins' manifest.
	Site string `json:"site,omitempty"`
	// Settings names the YAML of the twins, or of the site's gateways.
	Settings Hash `json:"settings"`
	// Sites names each site's signed manifest.
	Sites map[string]Hash `json:"sites,omitempty"`
	// Groups holds the site's devices.
	Groups []Group `json:"groups,omitempty"`
	// Revoked holds the serial numbers that the site's devices must refuse.
	Revoked []string `json:"revoked,omitempty"`
}

// DevicePart names the objects of one device.
type DevicePart struct {
	Settings Hash `json:"settings"`
	Channels Hash `json:"channels"`
}

// ListHashes returns both objects' names.
func (p DevicePart) ListHashes() []Hash { return []Hash{p.Settings, p.Channels} }

// Group holds the devices that have the same part.
type Group struct {
	Names []string `json:"names"`
	DevicePart
}

// FindDevice returns the part of the site's device called name.
func (m *Manifest) FindDevice(name string) (DevicePart, bool) {
	for _, group := range m.Groups {
		if slices.Contains(group.Names, name) {
			return group.DevicePart, true
		}
	}
	return DevicePart{}, false
}

// ListDevices returns the part of each of the site's devices.
func (m *Manifest) ListDevices() map[string]DevicePart {
	parts := map[string]DevicePart{}
	for _, group := range m.Groups {
		for _, name := range group.Names {
			parts[name] = group.DevicePart
		}
	}
	return parts
}

// GetManifestName returns the name under which a gateway downloads its site's manifest of the revision with number.
func GetManifestName(number uint64) string { return fmt.Sprint("revision-", number) }

// ListHashes returns the objects that the manifest names.
func (m *Manifest) ListHashes() []Hash {
	hashes := slices.AppendSeq([]Hash{m.Settings}, maps.Values(m.Sites))
	for _, group := range m.Groups {
		hashes = append(hashes, group.ListHashes()...)
	}
	for _, hash := range []Hash{m.Certificates, m.Holders} {
		if hash != "" {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// Objects holds objects, as they travel, by their hashes.
type Objects map[Hash][]byte

// Revision is a verified manifest with some of the objects below it. It is immutable.
type Revision struct {
	Manifest
	// Signed is the manifest with its signature.
	Signed  []byte
	Objects Objects
	// OwnCertificate, if it is not empty, stands in for Certificates. Its node verifies it.
	OwnCertificate []byte
}

// GetNumber returns 0 if r is nil.
func (r *Revision) GetNumber() uint64 {
	if r == nil {
		return 0
	}
	return r.Number
}

// GetObjects returns nil if r is nil.
func (r *Revision) GetObjects() Objects {
	if r == nil {
		return nil
	}
	return r.Objects
}

// FindDownload returns the manifest or the object that a gateway asks for by name. r is its site's part, or nil.
func (r *Revision) FindDownload(name string) ([]byte, bool) {
	if r != nil && name == GetManifestName(r.Number) {
		return r.Signed, true
	}
	object, found := r.GetObjects()[Hash(name)]
	return object, found
}

// ListObjects returns the hashes of GetObjects.
func (r *Revision) ListObjects() (hashes []string) {
	for _, hash := range slices.Sorted(maps.Keys(r.GetObjects())) {
		hashes = append(hashes, string(hash))
	}
	return hashes
}

// ParseManifest verifies the Signed field of a revision, and returns that revision without objects.
func ParseManifest(signed []byte, verifier Verifier) (*Revision, error) {
	reader := wire.NewReader(signed)
	signature, compressed := reader.ReadBytes(), reader.ReadRest()
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("parse revision: %w", err)
	}
	if err := verifier.VerifySignature(append([]byte(signaturePrefix), compressed...), signature); err != nil {
		return nil, fmt.Errorf("the revision is not signed by this deployment's authority: %w", err)
	}
	result := &Revision{Signed: slices.Clone(signed), Objects: Objects{}}
	text, err := decoder.DecodeAll(compressed, nil)
	if err == nil {
		err = json.Unmarshal(text, &result.Manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("parse the revision's manifest: %w", err)
	}
	return result, nil
}

// Parse verifies what Encode has returned. The result aliases data.
func Parse(data []byte, verifier Verifier) (*Revision, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("revision", formatVersion)
	signed, objects := reader.ReadBytes(), Objects{}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		object := reader.ReadBytes()
		objects[HashObject(object)] = object
	}
	certificate := reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse revision: %w", err)
	}
	result, err := ParseManifest(signed, verifier)
	if err != nil {
		return nil, err
	}
	result.Objects, result.OwnCertificate = objects, certificate
	return result, nil
}

// Encode returns the manifest and the objects.
func (r *Revision) Encode() []byte {
	data := binary.AppendUvarint(wire.AppendBytes([]byte{formatVersion}, r.Signed), uint64(len(r.Objects)))
	for _, hash := range slices.Sorted(maps.Keys(r.Objects)) {
		data = wire.AppendBytes(data, r.Objects[hash])
	}
	return wire.AppendBytes(data, r.OwnCertificate)
}

func (r *Revision) findObject(hash Hash) ([]byte, error) {
	if object, found := r.Objects[hash]; found {
		return object, nil
	}
	return nil, fmt.Errorf("revision %d is incomplete or damaged: it lacks the object %.8s", r.Number, hash)
}

// Read returns the content of the object with hash.
func (r *Revision) Read(hash Hash) ([]byte, error) {
	object, err := r.findObject(hash)
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(object, nil)
}

// Select returns the manifest with the objects of hashes, as far as one of sources has them.
func (r *Revision) Select(hashes []Hash, sources ...Objects) *Revision {
	result := &Revision{Manifest: r.Manifest, Signed: r.Signed, Objects: Objects{}}
	for _, source := range append(sources, r.Objects) {
		for _, hash := range hashes {
			if object, found := source[hash]; found {
				result.Objects[hash] = object
			}
		}
	}
	return result
}

// SelectNode is Select for the objects of the device called name, or of a gateway if the site has no such device.
func (r *Revision) SelectNode(name string, sources ...Objects) *Revision {
	if part, isDevice := r.FindDevice(name); isDevice {
		return r.Select(part.ListHashes(), sources...)
	}
	return r.Select([]Hash{r.Settings}, sources...)
}

// GetSite returns the part of the twins' revision for the site called name.
func (r *Revision) GetSite(name string, verifier Verifier) (*Revision, error) {
	hash, found := r.Sites[name]
	if !found {
		return nil, fmt.Errorf("revision %d has no site %q", r.Number, name)
	}
	signed, err := r.findObject(hash)
	if err != nil {
		return nil, err
	}
	site, err := ParseManifest(signed, verifier)
	if err != nil {
		return nil, err
	}
	return site.Select(site.ListHashes(), r.Objects), nil
}

// ListSites returns the part of each site of the twins' revision. It fails unless every object is present.
func (r *Revision) ListSites(verifier Verifier) (map[string]*Revision, error) {
	if r.Site != "" {
		return nil, fmt.Errorf("revision %d is only the part of site %q", r.Number, r.Site)
	}
	sites, hashes := map[string]*Revision{}, r.ListHashes()
	for name := range r.Sites {
		site, err := r.GetSite(name, verifier)
		if err != nil {
			return nil, err
		}
		sites[name], hashes = site, append(hashes, site.ListHashes()...)
	}
	for _, hash := range hashes {
		if _, err := r.findObject(hash); err != nil {
			return nil, err
		}
	}
	return sites, nil
}
