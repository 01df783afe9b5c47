package pki_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const rotation = 7

var pumpName = pki.Name{Role: pki.RoleDevice, Site: "north", Node: "pump"}

func installCredential(t *testing.T, text []byte) string {
	path := filepath.Join(t.TempDir(), "credential.pem")
	expect.NoError(t, os.WriteFile(path, text, 0o600))
	return path
}

func renew(path string, needsCertificate bool, certificate []byte) (pki.KeyRequest, error) {
	return pki.Renew(path, pki.Renewal{
		Rotation: rotation, NeedsCertificate: needsCertificate,
		FindCertificate: func(string) []byte { return certificate },
	})
}

func describeHolder(credential *pki.Credential) pki.Holder {
	return pki.Holder{Peer: credential.Peer, Key: pki.EncodePublicKey(credential.Certificate.Leaf.PublicKey)}
}

func TestRenewalKeepsOneKeyUntilItsCertificateArrives(t *testing.T) {
	authority, _, err := pki.NewAuthority()
	expect.NoError(t, err)
	text := expect.Must(authority.Issue(pumpName))
	path, copyPath := installCredential(t, text), installCredential(t, text)
	running := expect.Must(pki.Load(path))
	request := expect.Must(renew(path, false, nil))
	expect.Equal(t, "the repeated request", expect.Must(renew(path, false, nil)), request)
	certificate := expect.Must(authority.Certify(request, rotation, describeHolder(running)))

	_, err = renew(copyPath, false, certificate)
	expect.Equal(t, "a copy learns of the other key", errors.Is(err, pki.ErrOtherKey), true)
	expect.Equal(t, "the last request", expect.Must(renew(path, false, certificate)), pki.KeyRequest{})
	expect.Equal(t, "has changed", expect.Must(running.Refresh()), true)
	expect.Equal(t, "the certificate in use", running.GetCertificate().Leaf.Raw, certificate)

	replacement := expect.Must(authority.Issue(pumpName))
	expect.NoError(t, os.WriteFile(path, replacement, 0o600))
	expect.Equal(t, "the serial after an installation", expect.Must(pki.Load(path)).Serial,
		expect.Must(pki.Parse(replacement)).Serial)
	expect.Equal(t, "FollowsRenewal", expect.Must(pki.Load(path)).FollowsRenewal, true)
	expect.Equal(t, "FollowsRenewal without a certificate", expect.Must(pki.Load(copyPath)).FollowsRenewal, false)
}

func TestOnlyThePresentCredentialGetsACertificate(t *testing.T) {
	authority, _, err := pki.NewAuthority()
	expect.NoError(t, err)
	present, former := installCredential(t, expect.Must(authority.Issue(pumpName))),
		installCredential(t, expect.Must(authority.Issue(pumpName)))
	known := describeHolder(expect.Must(pki.Load(present)))
	for _, holder := range []pki.Holder{known, {Peer: known.Peer}} {
		request, other := expect.Must(renew(present, holder.Key == "", nil)), expect.Must(renew(former, true, nil))
		isCertified := func(request pki.KeyRequest, rotation uint64) bool {
			_, err := authority.Certify(request, rotation, holder)
			return err == nil
		}
		expect.Equal(t, "the present credential", isCertified(request, rotation), true)
		expect.Equal(t, "a former credential", isCertified(other, rotation), false)
		expect.Equal(t, "another rotation", isCertified(request, rotation+1), false)
		expect.Equal(t, "a substituted key",
			isCertified(pki.KeyRequest{Key: other.Key, Proof: request.Proof}, rotation),
			false)
	}
}
