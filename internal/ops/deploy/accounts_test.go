package deploy

import (
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPrepareChecksAccounts(t *testing.T) {
	const client = "oidc: {issuer: 'https://id.example', client_id: a, "
	for expected, setting := range map[string]string{
		"<nil>":                              client + "groups: [{name: a, role: operator, sites: [fenmark]}]}",
		"delete the group to end its access": client + "groups: [{name: a, role: read, sites: []}]}",
		`sites lists "holm"`:                 client + "groups: [{name: a, role: read, sites: [holm]}]}",
		`role "" is not`:                     client + "groups: [{name: a}]}",
		"expected an https URL":              "oidc: {issuer: 'http://id.example', client_id: a}",
		"expected at least 90d":              "audit_retention: 89d",
	} {
		_, err := prepareEdit(t, nil, "tokens:", setting+"\ntokens:")
		expect.Contains(t, fmt.Sprint(err), expected)
	}
	for _, expiry := range []string{"2020-06-30", "2020-06-30T12:00:00+02:00", "'2020-06-30'"} {
		change, err := prepareEdit(t, nil, "name: read", "name: read\n  expires: "+expiry)
		expect.NoError(t, err)
		expect.Equal(t, "warnings", change.Warnings, []string{`token "read" has expired`})
	}
}
