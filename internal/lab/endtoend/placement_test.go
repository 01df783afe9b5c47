//go:build faults

package endtoend_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// waitForVoters waits until isExpected holds for the voters of every site, and all are ready.
func (s *site) waitForVoters(description string, isExpected func(countByTwin map[string]int) bool) {
	s.t.Helper()
	start := time.Now()
	waitUntil(s.t, func() error {
		statuses, err := s.client.GetStatus(s.t.Context(), "")
		countByTwin := map[string]int{}
		for _, status := range statuses {
			if replica := status.Replica; len(replica.Members) != 3 || len(replica.MissingTwins) > 0 || !replica.Ready {
				return fmt.Errorf("site %s has {%v}", status.Site, replica)
			}
			for _, member := range status.Replica.Members {
				countByTwin[member.Node]++
			}
		}
		if err == nil && !isExpected(countByTwin) {
			err = fmt.Errorf("the voters are %v, expected %s", countByTwin, description)
		}
		return err
	})
	s.t.Logf("%s after %v", description, time.Since(start).Round(100*time.Millisecond))
}

func (s *site) waitForAnyTwinLog(expected string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		var logs []byte
		for _, twin := range s.plan.Twins {
			logs = append(logs, expect.Must(os.ReadFile(s.getPath(twin.Name, "log")))...)
		}
		return findText(string(logs), expected)
	})
}

func (s *site) readMetrics(twin deploy.Twin) string {
	request := expect.Must(http.NewRequestWithContext(s.t.Context(), http.MethodGet,
		twin.GetNode().GetAPIURL()+"/metrics", nil))
	token := expect.Must(os.ReadFile(s.getPath("admin.token")))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := http.DefaultClient.Do(request)
	s.requireSuccess(err)
	text, err := io.ReadAll(response.Body)
	s.requireSuccess(errors.Join(err, response.Body.Close()))
	return string(text)
}

// The device's site has the catalog, whose leader is the twin that is lost.
func TestControllerBalancesReplacesAndDrainsTwinsUnderLoad(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.plan.Placement = deploy.Placement{MaxMoves: 2, ReplaceAfter: 5 * time.Second}
	s := startSite(planned, deploy.DeviceGroup{})
	s.plan.Sites[0].Devices[0].Channels = "channels.csv"
	pump := s.startProducer(deviceNode, "speed")
	pump.startStream(0)
	for _, name := range []string{"a", "b", "c", "d"} {
		s.planSite(name)
	}
	s.applyPlan()
	s.waitForVoters("five sites", func(counts map[string]int) bool { return counts["twin-1"] == 5 })
	s.waitForAnyTwinLog(`"site_count":5`)

	s.planTwin("twin-4")
	s.planTwin("twin-5")
	s.applyPlan()
	s.client = s.newClient(s.plan.Twins...)
	s.waitForVoters("three replicas on each twin", func(counts map[string]int) bool {
		return slices.Equal(slices.Collect(maps.Values(counts)), []int{3, 3, 3, 3, 3})
	})
	s.waitForAnyTwinLog(`"to":"twin-5","reason":"load"`)
	s.waitForStatus("automatic; a twin is replaced after 5s")

	statuses := expect.Must(s.client.GetStatus(t.Context(), siteName))
	lost := statuses[0].Replica.Leader
	s.stopNode(lost, syscall.SIGKILL)
	s.waitForVoters("no replica on the lost twin", func(counts map[string]int) bool { return counts[lost] == 0 })
	s.waitForStatus("0 replicas, LOST for")

	// The lost twin is still in the plan, and /readyz no longer waits for it.
	drainedIndex := slices.IndexFunc(s.plan.Twins, func(twin deploy.Twin) bool { return twin.Name != lost })
	drained := &s.plan.Twins[drainedIndex]
	s.waitUntilReady(*drained)
	waitUntil(t, func() error { return findText(s.readMetrics(*drained), "\ntwinsync_twins_lost 1\n") })
	o := s.newOperator()
	drained.Drain = true
	o.applyPlan()
	o.run("4 of 5 twins", "rollout")
	s.waitForVoters("no replica on the drained twin", func(counts map[string]int) bool {
		return counts[drained.Name] == 0
	})
	s.stopNode(gatewayNode, syscall.SIGKILL)
	s.startNode("gateway", gatewayNode, nil)
	s.waitUntilFresh(speedStream, "the restart of the gateway")
	s.plan.Twins = slices.DeleteFunc(s.plan.Twins, func(twin deploy.Twin) bool { return twin.Name == lost })
	s.runOperatorCommand("backup", s.plan.Twins[0].Name, t.TempDir())
	s.expectHistory(speedStream, pump.finish())
}

// The device's spool is deleted, so only the backup has its readings.
func TestBackupRestoresASiteThatTheControllerHasMoved(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.planTwin("twin-4")
	planned.plan.Placement.ReplaceAfter = 5 * time.Second
	s := startSite(planned, deploy.DeviceGroup{})
	pump := s.startProducer(deviceNode, "speed")
	pump.startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	s.stopNode("twin-1", syscall.SIGKILL)
	hasMoved := func(counts map[string]int) bool { return counts["twin-1"] == 0 }
	s.waitForVoters("no replica on the plan's first twin", hasMoved)
	readings, backup := pump.finish(), t.TempDir()
	s.requireSuccess(os.RemoveAll(s.getPath(deviceNode, "data")))
	s.runOperatorCommand("backup", "twin-1", backup)
	emptyTwins := func(twins []deploy.Twin) {
		for _, twin := range twins {
			if s.processes[twin.Name] != nil {
				s.stopNode(twin.Name, syscall.SIGKILL)
			}
			s.requireSuccess(os.RemoveAll(s.getPath(twin.Name, "data")))
		}
	}
	startTwins := func(twins []deploy.Twin) {
		for _, twin := range twins {
			s.startTwin(twin.Name)
		}
	}

	emptyTwins(s.plan.Twins)
	s.runOperatorCommand("restore", "twin-1", backup)
	startTwins(s.plan.Twins)
	s.waitForVoters("the placement of the backup", hasMoved)
	s.expectHistory(speedStream, readings)

	// Only the site's three twins are lost, and the other has deleted its copy.
	s.waitForLog("twin-1", `"msg":"deleting the replica, which has moved to another node","site":"north"`)
	emptyTwins(s.plan.Twins[1:])
	startTwins(s.plan.Twins[1:])
	s.waitForVoters("an empty site", hasMoved)
	s.stopNode("twin-3", syscall.SIGTERM)
	output := s.runCommand("restore", "--config", s.getPath("twin-3", "config.yaml"), "--replace-site", siteName,
		backup)
	s.requireSuccess(findText(output, "restored site north"))
	s.startTwin("twin-3")
	s.waitUntilReady(s.plan.Twins[2])
	s.expectHistory(speedStream, readings)
}
