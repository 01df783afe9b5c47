package main

import (
	"io"
	"strings"
	"testing"
)

func TestFlagThatWouldHaveNoEffectIsRefused(t *testing.T) {
	for arguments, expected := range map[string]string{
		"eval --bound-scale 0":      "--bound-scale is 0",
		"eval --widen-at 1h":        "outside the run of 20 s",
		"simulate --link-kbps -1":   "rate_kbps -1",
		"bench --fault-interval 1s": "fault interval is 1s",
		"bench --kills -1":          "number of kills is -1",
	} {
		command := newRootCommand()
		command.SetArgs(append(strings.Fields(arguments), "--trace", "../../examples/trace"))
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", arguments, err, expected)
		}
	}
}
