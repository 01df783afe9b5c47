//go:build faults

package endtoend_test

import (
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (s *site) waitForCheck(twin deploy.Twin, path string, expected int) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		url := twin.GetNode().GetAPIURL() + path
		request := expect.Must(http.NewRequestWithContext(s.t.Context(), http.MethodGet, url, nil))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.StatusCode != expected {
			err = fmt.Errorf("%s of %s returned %s, expected %d", path, twin.Name, response.Status, expected)
		}
		return errors.Join(err, response.Body.Close())
	})
}

func TestMissingTwinFailsReadinessButNotServing(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.waitUntilPlaced()
	running, stopped := s.plan.Twins[0], s.plan.Twins[2]
	s.stopNode(stopped.Name, syscall.SIGTERM)
	s.waitForCheck(running, "/readyz", http.StatusServiceUnavailable)
	s.waitForCheck(running, "/servingz", http.StatusOK)
	s.waitForStatus("TWIN MISSING: " + stopped.Name)
	s.startTwin(stopped.Name)
	s.waitUntilReady(running)
}
