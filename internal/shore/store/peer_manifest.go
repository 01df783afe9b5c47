package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
)

// PeerManifest is what another replica has. The writer of a file that no peer can supply may find an equivalent in it.
type PeerManifest struct {
	// Watermark is the argument of the peer's last SetWatermark before it listed Entries, or empty.
	Watermark []byte
	// Entries holds the files that the peer does not lack, in ascending order.
	Entries []ManifestEntry
}

// PeerReplica is the files of another replica. ReadPart is SealedDirectory.ReadPart on its node.
type PeerReplica struct {
	PeerManifest
	ReadPart func(name string, offset int64) ([]byte, error)
}

// ManifestEntry is a file's name and the value of its key.
type ManifestEntry struct {
	Name  string
	Value []byte
}

type watermark struct {
	generation uint64
	data       []byte
}

// SetWatermark tells peers how far the files of generation are up to date. The format of data belongs to their writer.
func (f *SealedFiles) SetWatermark(generation uint64, data []byte) {
	f.watermark.Store(&watermark{generation, data})
}

// EncodeManifest returns this replica's PeerManifest, for OfferManifests on another.
func (f *SealedFiles) EncodeManifest() ([]byte, error) {
	// No snapshot replaces the Store in between.
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	var mark []byte
	if current := f.watermark.Load(); current != nil && current.generation == f.GetGeneration() {
		mark = current.data
	}
	data, prefix := wire.AppendBytes(nil, mark), f.GetManifestKey("")
	iterator, err := f.DB.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: GetPrefixEnd(prefix)})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if name := string(iterator.Key()[len(prefix):]); !containsName(f.ListLacking(), name) {
			data = wire.AppendBytes(wire.AppendString(data, name), iterator.Value())
		}
	}
	return data, iterator.Close()
}

// ParsePeerManifest reads the result of EncodeManifest.
func ParsePeerManifest(encoding []byte) (PeerManifest, error) {
	reader := wire.NewReader(bytes.Clone(encoding))
	manifest := PeerManifest{Watermark: reader.ReadBytes()}
	for reader.Len() > 0 && reader.Err() == nil {
		entry := ManifestEntry{reader.ReadString(), reader.ReadBytes()}
		if err := checkName(entry.Name); err != nil {
			reader.Fail(err)
		}
		manifest.Entries = append(manifest.Entries, entry)
	}
	return manifest, reader.Err()
}

// OfferManifests follows a failed fetch. It replaces the result of TakeManifests by those of encodings that are valid.
func (f *SealedFiles) OfferManifests(encodings ...[]byte) {
	var manifests []PeerManifest
	for _, encoding := range encodings {
		if manifest, err := ParsePeerManifest(encoding); err == nil {
			manifests = append(manifests, manifest)
		}
	}
	f.offers.Store(&manifests)
}

// TakeManifests returns what OfferManifests has got since its last call.
func (f *SealedFiles) TakeManifests() []PeerManifest {
	if manifests := f.offers.Swap(nil); manifests != nil {
		return *manifests
	}
	return nil
}

// AppendNames appends file names as the last field of a message. It appends nothing for an empty list.
func AppendNames(dst []byte, names []string) []byte {
	for _, name := range names {
		dst = wire.AppendString(dst, name)
	}
	return dst
}

// ReadNames reads what AppendNames has appended, which is the rest of reader.
func ReadNames(reader *wire.Reader) (names []string) {
	for reader.Len() > 0 && reader.Err() == nil {
		names = append(names, reader.ReadString())
	}
	return names
}
