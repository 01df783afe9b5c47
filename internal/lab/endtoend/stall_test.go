//go:build faults

package endtoend_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// No known fault stalls a link, so the test takes the gateway's role and sets the flag that package send sets.
func TestStalledLinkFailsReadinessAndShowsInStatus(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.waitUntilPlaced()
	s.stopNode(gatewayNode, syscall.SIGTERM)
	var settings config.Gateway
	expect.NoError(t, config.Load(s.getPath(gatewayNode, "config.yaml"), &settings))
	connection := expect.Must(dtls.Dial(t.Context(), settings.Replicas[0], expect.Must(pki.Load(settings.Credential)),
		dtls.DialOptions{}))
	defer connection.Close()
	readinessURL := s.plan.Twins[0].GetNode().GetAPIURL() + "/readyz"
	header := link.PacketHeader{IsLong: true}
	for _, expected := range []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK} {
		header.IsStalled = expected != http.StatusOK
		waitUntil(t, func() error {
			header.Number++
			connection.Send(header.Append(nil))
			response, err := http.DefaultClient.Do(
				expect.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, readinessURL, nil)))
			if err != nil {
				return err
			}
			status := s.runCommand("status")
			isNamed := strings.Contains(status, "LINK STALLED: nothing is saved from gateway-1")
			if response.StatusCode != expected || isNamed != header.IsStalled {
				err = fmt.Errorf("IsStalled is %v, but /readyz returned %s, and status printed:\n%s",
					header.IsStalled, response.Status, status)
			}
			return errors.Join(err, response.Body.Close())
		})
	}
}
