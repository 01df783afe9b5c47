package revision

import "encoding/json"

// Credentials is what every manifest of a revision says of the nodes' credentials.
type Credentials struct {
	// Authorities holds the DER certificates of those to trust. It is empty until the first one is to be replaced.
	Authorities [][]byte `json:"authorities,omitempty"`
	// Rotation identifies the one in progress, in which each node makes a new key, or is 0.
	Rotation uint64 `json:"rotation,omitempty"`
	// NeedsCertificates makes each request include the node's present certificate.
	NeedsCertificates bool `json:"needs_certificates,omitempty"`
}

// AddCertificates stores DER certificates by the names of their nodes, for Manifest.Certificates.
func (d *Draft) AddCertificates(certificates map[string][]byte) Hash {
	if len(certificates) == 0 {
		return ""
	}
	text, _ := json.Marshal(certificates) // This type always encodes.
	return d.AddObject(text)
}

// ReadCertificates returns what AddCertificates has stored, or nil if r lacks that.
func (r *Revision) ReadCertificates() (certificates map[string][]byte) {
	if text, err := r.Read(r.Certificates); err == nil {
		_ = json.Unmarshal(text, &certificates) // The authority has signed it. Without one, a node goes on asking.
	}
	return certificates
}

// FindCertificate returns the one that the rotation has issued to the node called name, or nil.
func (r *Revision) FindCertificate(name string) []byte {
	if len(r.OwnCertificate) > 0 {
		return r.OwnCertificate
	}
	return r.ReadCertificates()[name]
}
