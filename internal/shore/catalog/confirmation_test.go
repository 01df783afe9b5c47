package catalog

import (
	"testing"

	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestInstalledRevisionNeedsWitnessesThatHaveARevision(t *testing.T) {
	installed := revision.Header{Number: 30, Ancestors: []uint64{1, 10}}
	for name, test := range map[string]struct {
		witnesses      []Witness
		isConfirmed    bool
		conflictNumber uint64
	}{
		"alone":                     {[]Witness{{Number: 10}}, false, 0},
		"beside an empty twin":      {[]Witness{{Number: 10}, {}}, false, 0},
		"a majority":                {[]Witness{{Number: 10}, {Number: 1}}, true, 0},
		"all are empty":             {[]Witness{{}, {}, {}}, true, 0},
		"the catalog":               {[]Witness{{10, true}}, true, 0},
		"confirmed elsewhere":       {[]Witness{{}, {Number: 30}}, true, 0},
		"an unknown revision":       {[]Witness{{Number: 10}, {Number: 10}, {Number: 20}}, false, 20},
		"unknown, and after backup": {[]Witness{{10, true}, {Number: 20}}, false, 20},
		"a later revision":          {[]Witness{{}, {Number: 40}}, false, 40},
	} {
		isConfirmed, conflictNumber := CheckInstalled(installed, test.witnesses, 3)
		expect.Equal(t, name, []any{isConfirmed, conflictNumber}, []any{test.isConfirmed, test.conflictNumber})
	}
}
