package revision_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newAuthority(t *testing.T) *pki.Authority {
	authority, _, err := pki.NewAuthority()
	expect.NoError(t, err)
	return authority
}

// newDraft gives the devices a and b of one site the channel list text.
func newDraft(text string) *revision.Draft {
	draft := revision.NewDraft()
	part := revision.DevicePart{Settings: draft.AddObject([]byte("device")), Channels: draft.AddObject([]byte(text))}
	draft.Settings = draft.AddObject([]byte("twin"))
	draft.Sites["north"] = &revision.SiteDraft{
		Settings: draft.AddObject([]byte("gateway")), Devices: map[string]revision.DevicePart{"a": part, "b": part},
	}
	return draft
}

func readList(data []byte, verifier revision.Verifier, device string) (string, error) {
	root, err := revision.Parse(data, verifier)
	if err != nil {
		return "", err
	}
	sites, err := root.ListSites(verifier)
	if err != nil {
		return "", err
	}
	part, _ := sites["north"].FindDevice(device)
	list, err := sites["north"].SelectNode(device).Read(part.Channels)
	return string(list), err
}

func TestNoChangedByteOrOtherAuthorityIsAccepted(t *testing.T) {
	authority := newAuthority(t)
	data := expect.Must(newDraft("list").Sign(revision.Header{Number: 7}, authority)).Encode()
	expect.Equal(t, "the list", expect.Must(readList(data, authority, "a")), "list")
	_, err := readList(data, newAuthority(t), "a")
	expect.Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "not signed by"), true)
	for index := range data {
		changed := slices.Clone(data)
		changed[index] ^= 1
		if _, err := readList(changed, authority, "a"); err == nil {
			t.Fatalf("a revision whose byte %d is changed is accepted", index)
		}
	}
}

func TestHoldBackKeepsThePartsOfOtherDevices(t *testing.T) {
	authority, draft := newAuthority(t), newDraft("new")
	expect.Equal(t, "selected", draft.HoldBack(newDraft("old"), func(_, device string) bool { return device == "a" }),
		1)
	data := expect.Must(draft.Sign(revision.Header{Number: 2}, authority)).Encode()
	expect.Equal(t, "the lists",
		[]string{expect.Must(readList(data, authority, "a")), expect.Must(readList(data, authority, "b"))},
		[]string{"new", "old"})
}

func TestSuccessorIsHigherAndKnowsItsPredecessor(t *testing.T) {
	header := revision.Header{Number: 9, Ancestors: []uint64{1, 5}}
	for number, isSuccessor := range map[uint64]bool{0: true, 5: true, 1: true, 6: false, 9: false, 10: false} {
		expect.Equal(t, fmt.Sprint("succeeds ", number), header.CheckSuccessorOf(number) == nil, isSuccessor)
	}
}
