package deploy

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
)

// nextAuthorityName holds the key that is to replace the one in authorityName.
const nextAuthorityName = "authority-next.pem"

// binaryText is bytes that YAML holds in Base64.
type binaryText string

// MarshalText implements encoding.TextMarshaler.
func (b binaryText) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(b)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *binaryText) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	*b = binaryText(data)
	return err
}

func getPublicKey(credential *pki.Credential) binaryText {
	return binaryText(pki.EncodePublicKey(credential.Certificate.Leaf.PublicKey))
}

// RotationState is the part of a deployment's state that a rotation changes, beside the credentials.
type RotationState struct {
	// Rotation is that of revision.Credentials.
	Rotation uint64 `yaml:"rotation,omitempty"`
	// FormerAuthority is the certificate of the last authority that is being replaced or has been, or empty. Every
	// revision after OverlapAfter makes the nodes trust its successor.
	FormerAuthority binaryText `yaml:"former_authority,omitempty"`
	OverlapAfter    uint64     `yaml:"overlap_after,omitempty"`
}

// loadNextAuthority returns nil if there is none. It makes each of the two trust the other.
func loadNextAuthority(directory string, present *pki.Authority) (*pki.Authority, error) {
	text, err := os.ReadFile(filepath.Join(directory, nextAuthorityName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	next, err := pki.ParseAuthority(text)
	// The end of a rotation can be interrupted before the file is removed.
	if err != nil || bytes.Equal(next.EncodeCertificate(), present.EncodeCertificate()) {
		return nil, err
	}
	present.Trust, next.Trust = present.Join(next.Trust), next.Join(present.Trust)
	return next, nil
}

// getIssuer returns the authority of new credentials. The next one begins once every node trusts it.
func (r *renderer) getIssuer() *pki.Authority {
	if r.nextAuthority != nil && r.next.Rotation != 0 {
		return r.nextAuthority
	}
	return r.authority
}

// addRotation completes the draft with what r.next says of the credentials.
func (r *renderer) addRotation() {
	bySite, needsCertificates := map[string]map[string][]byte{}, false
	for node, name := range r.nodeNames {
		credential := r.next.Credentials[node]
		needsCertificates = needsCertificates || credential.NeedsRotation && credential.PublicKey == ""
		if credential.Successor != "" {
			if bySite[name.Site] == nil {
				bySite[name.Site] = map[string][]byte{}
			}
			bySite[name.Site][name.Node] = []byte(credential.Successor)
		}
	}
	r.draft.Credentials = revision.Credentials{Rotation: r.next.Rotation, NeedsCertificates: needsCertificates}
	if r.next.FormerAuthority != "" {
		r.draft.Authorities = r.authority.ListCertificates()
	}
	r.draft.Certificates = r.draft.AddCertificates(bySite[""])
	for name, site := range r.draft.Sites {
		site.Certificates = r.draft.AddCertificates(bySite[name])
	}
}

// NodeReport is what a node has last reported.
type NodeReport struct {
	Revision uint64
	// Rotation is the one that the node takes part in. Request is empty once it uses its new certificate.
	Rotation uint64
	Request  pki.KeyRequest
	// HasDuplicate means that two different keys have been requested in its name.
	HasDuplicate bool
	// Installation identifies the disk that has made Request, and FirstInstallation the node's first one.
	Installation, FirstInstallation string
	// IsAccepted means that the operator has confirmed a replacement of the node's disk.
	IsAccepted bool
}

// RotationStep is what AdvanceRotation has done.
type RotationStep struct {
	// Change is nil if the rotation cannot advance.
	Change *Change
	// Summary describes Change.
	Summary string
	// Obstacles says, for each node that has not completed the rotation, what it waits for.
	Obstacles map[string]string
}

// prepareRotation returns a renderer of the plan in force, which must be the last that was applied, and that plan.
func prepareRotation(directory string, inForce *revision.Revision) (*renderer, *Plan, error) {
	applied, err := LoadApplied(directory)
	if err != nil {
		return nil, nil, err
	}
	if inForce == nil || inForce.Plan != applied.Revision.Plan || inForce.Devices != "" {
		return nil, nil, errors.New("the applied plan is not in force on all devices; run `twinsync rollout` first")
	}
	r, plan, err := newEarlierRenderer(directory, inForce.Plan, inForce)
	if err == nil {
		r.isRotation = true
	}
	return r, plan, err
}

// PrepareNextAuthority returns the change that makes the nodes and ca.pem trust a new authority beside the present one.
// The next rotation replaces that.
func PrepareNextAuthority(directory string, inForce *revision.Revision) (*Change, error) {
	r, plan, err := prepareRotation(directory, inForce)
	if err != nil {
		return nil, err
	} else if r.previous.Rotation != 0 {
		return nil, errors.New("a rotation is in progress; complete it with `twinsync rollout rotate`")
	}
	if r.nextAuthority == nil {
		r.previous.FormerAuthority = binaryText(r.authority.ListCertificates()[0])
		r.previous.OverlapAfter = inForce.Number
		for node, credential := range r.previous.Credentials {
			credential.TrustsNextAuthority = false
			r.previous.Credentials[node] = credential
		}
		if r.nextAuthority, r.files[nextAuthorityName], err = pki.NewAuthority(); err != nil {
			return nil, err
		}
		r.authority.Trust = r.authority.Join(r.nextAuthority.Trust)
	}
	return r.prepare(directory, plan)
}

// AdvanceRotation takes the next step of the rotation in progress, or if mayStart begins one. reports holds the nodes'
// by their directories. A node gets one certificate, and its former one is revoked once it uses that.
func AdvanceRotation(
	directory string, inForce *revision.Revision, reports map[string]NodeReport, mayStart bool,
) (step RotationStep, _ error) {
	r, plan, err := prepareRotation(directory, inForce)
	switch {
	case err != nil:
		return step, err
	case r.previous.Rotation != 0:
		step = r.continueRotation(reports)
	case mayStart:
		step = r.startRotation(reports)
	}
	if step.Summary == "" {
		return step, nil
	}
	isLastOfAuthority := r.previous.Rotation == 0 && r.nextAuthority != nil
	if isLastOfAuthority {
		if r.files[authorityName], err = os.ReadFile(filepath.Join(directory, nextAuthorityName)); err != nil {
			return step, err
		}
		if r.authority, err = pki.ParseAuthority(r.files[authorityName]); err != nil {
			return step, err
		}
		r.nextAuthority, step.Summary = nil, step.Summary+" The former authority is retired."
	}
	if step.Change, err = r.prepare(directory, plan); err == nil && isLastOfAuthority {
		step.Change.obsoletePath = nextAuthorityName
	}
	return step, err
}

func (r *renderer) startRotation(reports map[string]NodeReport) RotationStep {
	s, obstacles := &r.previous, map[string]string{}
	for node, credential := range s.Credentials {
		// A node that lacks the next authority would refuse its peers, and so never learn of it.
		if r.nextAuthority != nil && !credential.TrustsNextAuthority && reports[node].Revision <= s.OverlapAfter {
			obstacles[node] = "does not trust the next authority yet"
		}
	}
	if len(obstacles) > 0 {
		return RotationStep{Obstacles: obstacles}
	}
	s.Rotation = s.newHeader().Number
	for node, credential := range s.Credentials {
		credential.NeedsRotation = true
		s.Credentials[node] = credential
	}
	return RotationStep{Summary: fmt.Sprintf("Asking %d nodes for new keys.", len(s.Credentials))}
}

func (r *renderer) continueRotation(reports map[string]NodeReport) (step RotationStep) {
	s, issuedCount, revokedCount := &r.previous, 0, 0
	step.Obstacles = map[string]string{}
	for _, node := range slices.Sorted(maps.Keys(s.Credentials)) {
		var err error
		switch credential, report := s.Credentials[node], reports[node]; {
		case !credential.NeedsRotation:
		case report.HasDuplicate:
			err = errors.New("has asked for two different keys, so its credential may have been copied")
		case report.Rotation != s.Rotation:
			err = errors.New("has not asked for a certificate")
		case credential.Successor == "" && !report.IsAccepted &&
			report.Installation != cmp.Or(credential.Installation, report.FirstInstallation):
			err = errors.New("asks from another disk than before, as a copy of its credential would; " +
				"if you have replaced that disk, name the node with --accept")
		case credential.Successor == "":
			if err = r.certify(node, report); err == nil {
				issuedCount, err = issuedCount+1, errors.New("has yet to get its certificate")
			}
		case report.Request.Key != "":
			err = errors.New("does not use its new certificate yet")
		default:
			if err = r.retireCredential(node); err == nil {
				revokedCount++
			}
		}
		if err != nil {
			step.Obstacles[node] = err.Error()
		}
	}
	if len(step.Obstacles) == 0 {
		s.Rotation = 0
	}
	if s.Rotation == 0 || issuedCount+revokedCount > 0 {
		step.Summary = fmt.Sprintf("Issuing %d certificates, and revoking %d that are replaced.", issuedCount,
			revokedCount)
	}
	return step
}

func (r *renderer) getFormerName(node string) pki.Name {
	site, name := path.Split(node)
	return pki.Name{Role: r.getFormerRole(node), Site: strings.TrimSuffix(site, "/"), Node: name}
}

func (r *renderer) certify(node string, report NodeReport) error {
	credential, issuer := r.previous.Credentials[node], cmp.Or(r.nextAuthority, r.authority)
	if r.previous.isRevoked(credential.Serial) {
		return errors.New("its credential is revoked")
	}
	certificate, err := issuer.Certify(report.Request, r.previous.Rotation, pki.Holder{
		Peer: pki.Peer{Name: r.getFormerName(node), Serial: credential.Serial}, Key: string(credential.PublicKey),
	}, strings.Fields(credential.Host)...)
	if err == nil {
		credential.Successor, credential.Installation = binaryText(certificate), report.Installation
		r.previous.Credentials[node] = credential
	}
	return err
}

// getSuccessor returns the credential that c.Successor stands for, if there is one.
func (c issuedCredential) getSuccessor() (_ issuedCredential, found bool) {
	leaf, err := x509.ParseCertificate([]byte(c.Successor))
	if err != nil {
		return issuedCredential{}, false
	}
	peer := pki.GetPeer(leaf)
	return issuedCredential{
		Serial: peer.Serial, Host: c.Host, Role: peer.Role, PublicKey: binaryText(pki.EncodePublicKey(leaf.PublicKey)),
		Installation: c.Installation,
	}, true
}

// retireCredential revokes the node's credential in favour of its successor.
func (r *renderer) retireCredential(node string) error {
	credential := r.previous.Credentials[node]
	successor, found := credential.getSuccessor()
	if !found {
		return errors.New("its certificate in " + stateName + " is damaged")
	}
	r.previous.recordRevoked(node, credential.Serial, successor.Role)
	r.previous.Credentials[node] = successor
	return nil
}
