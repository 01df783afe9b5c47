//go:build faults

package endtoend_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// systemctlScript runs each unit as a process. It logs the restarts, and `stop-all` ends every process.
const systemctlScript = `#!/bin/sh
cd ROOT
stop() {
	kill "$1"
	while [ -e "/proc/$1/exe" ]; do sleep 0.05; done
}
case $1 in
show) cat "$5.pid" ;;
stop-all) kill -KILL $(cat ./*.pid) ;;
restart | reload-or-restart)
	[ ! -e "$2.pid" ] || { stop "$(cat "$2.pid")"; echo "$2" >>restarts; }
	role=${2%@*}
	bin/twinsync "${role#*-}" --config "nodes/${2#*@}/config.yaml" <>input >>log 2>&1 9<&- &
	echo $! >"$2.pid"
	;;
esac
`

func TestPlaybookInstallsUpgradesAndGoesBack(t *testing.T) {
	t.Parallel()
	s, root := planShore(t), t.TempDir()
	s.defersTwins = true
	s.planSite(siteName)
	s.plan.Sites[0].Gateways[0].Port = peertest.ReservePortNumber(t)
	s.plan.Sites[0].Devices = []deploy.DeviceGroup{{Names: []string{"wtg [1]"}, Channels: "channels.csv"}}
	s.create(map[string]string{"channels.csv": peertest.WriteFile(t, string(formatTurbineList(1)))})

	release := filepath.Join(root, "twinsync-linux-"+runtime.GOARCH)
	replacer := strings.NewReplacer("ROOT", root, "/usr/local/bin", root+"/bin", "/var/lib/twinsync", root+"/nodes",
		"/run/systemd/system", root, "/etc", root, "systemd-sysusers", root+"/absent", "sync -f", "sync")
	readText := func(path string) string { return string(expect.Must(os.ReadFile(path))) }
	for path, text := range map[string]string{
		root + "/path/systemctl": systemctlScript, release + "/install": readText("../../../deploy/install"),
		release + "/playbook.yml": readText("../../../deploy/playbook.yml"),
	} {
		expect.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700),
			os.WriteFile(path, []byte(replacer.Replace(text)), 0o700))
	}
	expect.NoError(t, exec.Command("mkfifo", root+"/input").Run())
	t.Cleanup(func() { _ = exec.Command("sh", root+"/path/systemctl", "stop-all").Run() }) // None may have started.

	// A suffix makes another binary of the same build.
	runPlaybook := func(suffix string, arguments ...string) (restartedUnits []string) {
		expect.NoError(t, os.WriteFile(release+"/twinsync", []byte(readText(executable)+suffix), 0o700),
			os.WriteFile(root+"/restarts", nil, 0o600))
		command := exec.CommandContext(t.Context(), "ansible-playbook", append(arguments, "--connection=local",
			"-e", "ansible_become=false gateway_pause_s=1", "-i", s.getPath("inventory.yaml"),
			release+"/playbook.yml")...)
		command.Env = append(os.Environ(), "PATH="+root+"/path:"+os.Getenv("PATH"), "LC_ALL=C.UTF-8",
			"ANSIBLE_HOME="+root, "ANSIBLE_REMOTE_TMP="+root+"/tmp", "ANSIBLE_PIPELINING=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("ansible-playbook %v: %v: %s", arguments, err, output)
		}
		return strings.Fields(readText(root + "/restarts"))
	}
	units := []string{
		"twinsync-twin@twin-1", "twinsync-twin@twin-2", "twinsync-twin@twin-3", "twinsync-gateway@gateway-1",
		"twinsync-device@wtg__1_",
	}
	expect.Equal(t, "restarts of an installation", len(runPlaybook("")), 0)
	s.waitUntilReady(s.plan.Twins[0])
	expect.Equal(t, "restarts of --tags stage", len(runPlaybook("new", "--tags", "stage")), 0)
	expect.Equal(t, "restarts of an upgrade", runPlaybook("new"), units)
	expect.Equal(t, "restarts of a second run", len(runPlaybook("new")), 0)
	expect.Equal(t, "restarts of a return", runPlaybook(""), units)

	expect.NoError(t, exec.Command("sh", "-c", `kill -KILL "$(cat "$0")"`, root+"/"+units[2]+".pid").Run())
	expect.Equal(t, "restarts of an upgrade with a stopped twin", runPlaybook("new", "--limit", "twins"),
		[]string{units[2], units[0], units[1]})
}
