//go:build faults

package endtoend_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/testutil/peertest"
)

// startReleasedDirectories runs this program on the directories that the release's `init` writes.
func startReleasedDirectories(t *testing.T, commit string) *site {
	s, listPath := &site{shore: planShore(t)}, filepath.Join(t.TempDir(), "list.csv")
	s.requireSuccess(os.WriteFile(listPath, []byte(channelList), 0o600))
	var twins []string
	for _, twin := range s.plan.Twins {
		twins = append(twins, twin.GetNode().APIAddress)
	}
	output, err := exec.Command(buildRelease(t, commit), "init", "--dir", s.directory, "--site", siteName,
		"--channels", listPath, "--twins", strings.Join(twins, ","), "--devices", filepath.Base(deviceNode),
		"--gateways", fmt.Sprint("127.0.0.1:", peertest.ReservePortNumber(t))).CombinedOutput()
	if err != nil {
		t.Fatalf("init of %s: %v\n%s", commit, err, output)
	}
	t.Cleanup(func() {
		for name := range s.processes {
			s.stopNode(name, syscall.SIGKILL)
		}
	})
	s.startTwins()
	s.startNode("gateway", gatewayNode, nil)
	s.startProducer(deviceNode, "speed").startStream(0)
	s.client = s.newClient(s.plan.Twins...)
	return s
}

func TestDirectoriesOfAReleaseTakeRolloutsAndRotations(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			o := startReleasedDirectories(t, r.commit).newOperator()
			o.waitForBound(speedStream, 0.5)
			// The state of a release has no public key, so this device must attach its certificate.
			o.requireSuccess(os.Remove(filepath.Join(o.directory, deviceNode, "credential.pem")))
			o.requireSuccess(os.WriteFile(filepath.Join(o.directory, "channels.csv"),
				[]byte(strings.Replace(channelList, "0.5", "1", 1)), 0o600))
			o.run("", "apply")
			o.run("3 of 3 twins, 1 of 1 gateways, 1 of 1 devices", "rollout")
			o.run("Every credential is replaced", "rollout", "rotate")
			o.waitForBound(speedStream, 1)
		})
	}
}
