//go:build browser

package endtoend_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// logIn goes from the dashboard's sign-in form through testdata/identity_provider.js.
func (p *page) logIn(name string) {
	p.t.Helper()
	p.click("#use-provider")
	p.waitForText("#log-in", "Log in")
	p.typeText("#name", name)
	p.click("#log-in")
}

func TestDashboardSignsInAtAProviderAndOutlastsIt(t *testing.T) {
	t.Parallel()
	s, port := newSite(t, deploy.DeviceGroup{}), peertest.ReservePort(t)
	var urls []string
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
		urls = append(urls, twin.GetNode().GetAPIURL())
	}
	provider := peertest.StartServer(t, port, "node", "testdata/identity_provider.js", port, "secret", urls[0]+"/")
	s.plan.OIDC = &config.OIDC{
		Issuer: "http://127.0.0.1:" + port, ClientID: "twinsync", ClientSecretFile: peertest.WriteFile(t, "secret\n"),
		Groups: []config.Group{{Name: "shift", Role: config.RoleOperator, Sites: []string{siteName}}},
	}
	s.applyPlan()
	waitUntil(t, func() error {
		if count := strings.Count(s.runCommand("audit"), "is in force on this twin"); count < len(urls) {
			return fmt.Errorf("%d twins have the revision", count)
		}
		return nil
	})

	browser := startBrowser(t)
	stranger := openPage(browser, t, urls[0]+"/")
	stranger.logIn("visitor+sales")
	stranger.waitForText("#sign-in-error", `the claim "groups" of user/visitor has no group that oidc.groups lists`)
	p := openPage(browser, t, urls[0]+"/#view=health")
	p.logIn("<b>operator+sales+shift")
	p.waitForText("#user", "<b>operator")
	expect.Contains(t, evaluate[string](p, "location.href"), urls[0]+"/#view=health")
	token := evaluate[string](p, `sessionStorage.getItem("twinsync-token")`)

	// Neither the provider nor the twin that has signed the session is needed, and the others have its events.
	waitUntil(t, func() error { return findText(s.runCommand("audit", "--api", urls[1]), "sign_in,user/<b>operator") })
	provider.Kill()
	s.stopNode("twin-1", syscall.SIGKILL)
	s.requireSuccess(os.RemoveAll(s.getPath("twin-1", "data")))
	user := expect.Must(client.New(client.Options{URLs: urls, Token: token}))
	defer user.Close()
	expect.Equal(t, "role", expect.Must(user.ListSites(t.Context()))[0].Role, "operator")
	_, err := user.AddGuard(t.Context(), 1, speedStream)
	expect.Equal(t, "the code of AddGuard", connect.CodeOf(err), connect.CodePermissionDenied)
	expect.Contains(t, s.runCommand("audit"), "the newest events of twin-1 can be missing")

	p.click("#sign-out")
	s.startTwin("twin-1")
	for _, url := range urls {
		user := expect.Must(client.New(client.Options{URLs: []string{url}, Token: token}))
		defer user.Close()
		waitUntil(t, func() error {
			_, err := user.ListSites(t.Context())
			return findText(fmt.Sprint(err), "has ended")
		})
	}
	waitUntil(t, func() (err error) {
		log := s.runCommand("audit", "--api", urls[0])
		for _, expected := range []string{
			"refusal,user/visitor", "sign_in,user/<b>operator",
			"has the role operator; the request needs control", "sign_out,user/<b>operator",
		} {
			err = errors.Join(err, findText(log, expected))
		}
		return err
	})
	stranger.click("#use-provider")
	stranger.waitForText("#sign-in-error", "the identity provider is unavailable.*")
}
