//go:build browser

package endtoend_test

import (
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// restartWithHTTPS restarts the twins with their APIs on LOCALHOST. In capitals the name still resolves to
// loopback, but a node serves TLS on it.
func (s *site) restartWithHTTPS() {
	rename := strings.NewReplacer("127.0.0.1", "LOCALHOST").Replace
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
	}
	for _, twin := range s.plan.Twins {
		s.stopNode(twin.Name, syscall.SIGKILL)
		var settings config.Twin
		s.requireSuccess(config.Load(s.getPath(twin.Name, "config.yaml"), &settings))
		settings.Listen.API = rename(settings.Listen.API)
		settings.Topology.Generation++
		for index, node := range settings.Topology.Nodes {
			settings.Topology.Nodes[index].APIAddress = rename(node.APIAddress)
		}
		s.requireSuccess(config.Save(s.getPath(twin.Name, "config.yaml"), &settings))
		s.startTwin(twin.Name)
	}
}

func TestDashboardInFirefoxOnHTTPSReplicasWithAScopedToken(t *testing.T) {
	t.Parallel()
	s, f := newSite(t, deploy.DeviceGroup{}), startFirefox(t)
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
	}
	s.planSite("south")
	s.plan.Sites[0].Devices[0].Names = []string{"pump", "spare"}
	s.plan.Tokens = append(s.plan.Tokens, deploy.Token{Name: "local", Role: config.RoleRead, Sites: []string{siteName}})
	s.applyPlan()
	s.restartWithHTTPS()
	s.startProducer(deviceNode, "speed").startStream(0)
	signIn := func(tokenName string) {
		f.waitForText("#sign-in button", "Sign in")
		f.typeText("#token", strings.TrimSpace(string(expect.Must(os.ReadFile(s.getPath(tokenName+".token"))))))
		f.click("#sign-in button")
	}
	address := strings.Replace(s.plan.Twins[0].GetNode().APIAddress, "127.0.0.1", "localhost", 1)
	waitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	f.call("Navigate", map[string]any{"url": "https://" + address})

	signIn("local")
	f.waitForText("#site, #connection, #channels .badge", `north\|Live from twin-\d\|Fresh`)
	f.waitForText("#power-state", "No power channel")
	f.click("#colour-channel option:last-child")
	f.waitForText("#colour-scale", `(\S+ ± 0\.5\d rpm ?){2}`)
	f.click("#views [value=health]")
	f.waitForText("#problem-count, #replicas .badge", `1(\|leader|\|follower){3}`)
	f.click(".sort-again")
	f.waitForText("#health-rows td:nth-child(-n+3)", `spare\|planned\|never connected\|pump\|connected\|`)
	f.click("#views [value=farm]")
	f.waitForText("#chart-title", "pump / speed")
	f.click("#chart-add")
	f.waitForText("#trend-export, #trend-plots .legend", `Export CSV\|rpm`)

	// The page signs out and in again without the node that served it.
	s.stopNode("twin-1", syscall.SIGKILL)
	f.waitForText("#connection", "Live from twin-[23] · twin-1 missing")
	f.click("#views [value=health]")
	f.waitForText("#gateways .badge", `.*twin-1 is missing; stop no other twin.*`)
	f.waitForText("#health th", `.*ROWS LOST\|SOURCE LOSSES\|DISPUTES.*`)
	f.click("#views [value=trend]")
	f.click("#sign-out")
	signIn("admin")
	f.waitForText("#site", "All sites north south")
	f.click("#site option:last-child")
	f.waitForText("#trend-legend li, #trend-band", "Add streams.*")
	f.click("#views [value=farm]")
	f.waitForText("#states li:first-child", "0 Fresh")
	f.click("#sign-out")
	signIn("local")
	f.waitForText("#alarm, #chart-title", "pump / speed")
}
