package api_test

import (
	"math"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOperationalEndpoints(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1").Write(readings{"speed": 1.0})
	c.Nodes[1].SetMode(site, apitest.Isolated)
	const health = "/grpc.health.v1.Health/Check"
	for _, test := range []struct {
		node                int
		method, path, token string
		status              int
		text                string
	}{
		{1, "GET", "/healthz", "", 200, "ok"},
		{0, "GET", "/readyz", "", 200, "ok"},
		{1, "GET", "/readyz", "", 503, "no quorum"},
		{0, "POST", health, "", 200, `"SERVING_STATUS_SERVING"`},
		{1, "POST", health, "", 200, "NOT_SERVING"},
		{0, "GET", "/metrics", "", 401, "Bearer"},
		{0, "GET", "/metrics", apitest.ScopedToken, 403, "site scope"},
		{0, "GET", "/metrics", apitest.ReadToken, 200, `twinsync_stale_streams{priority="high",site="fenmark"} 2`},
		{0, "GET", "/metrics", apitest.ReadToken, 200, `twinsync_readings_total{site="fenmark"} 1`},
		{1, "GET", "/metrics", apitest.ReadToken, 200, `twinsync_replica_ready{site="fenmark"} 0`},
		{0, "GET", "/debug/pprof/goroutine?debug=1", apitest.ControlToken, 403, "needs admin"},
		{0, "GET", "/debug/pprof/goroutine?debug=1", apitest.ScopedToken, 403, "site scope"},
		{0, "GET", "/debug/pprof/goroutine?debug=1", apitest.AdminToken, 200, "goroutine profile"},
		{0, "OPTIONS", twinsyncv1connect.TwinServiceGetValuesProcedure, "", 204, ""},
	} {
		status, body := sendRequest(t, test.method, c.Nodes[test.node].URL+test.path, "", "Authorization",
			"Bearer "+test.token, "Content-Type", "application/json")
		if status != test.status || !strings.Contains(body, test.text) {
			t.Errorf("%+v: status is %d and body %.300q", test, status, body)
		}
	}
}

func TestGRPCWithReflection(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	transport := failover.NewTransport(nil)
	defer transport.CloseIdleConnections()
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetUnencryptedHTTP2(true)

	reflection := grpcreflect.NewClient(transport, c.Nodes[0].URL, connect.WithGRPC()).NewStream(t.Context())
	files, err := reflection.FileContainingSymbol(twinsyncv1connect.TwinServiceName)
	expect.NoError(t, err)
	expect.Equal(t, "file", files[0].GetName(), "twinsync/v1/service.proto")
	_, err = reflection.Close()
	expect.NoError(t, err)

	ctx, _ := c.Nodes[0].NewStub(apitest.ReadToken)
	response, err := twinsyncv1connect.NewTwinServiceClient(transport, c.Nodes[0].URL,
		connect.WithGRPC()).GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{"*/*/speed"}})
	expect.NoError(t, err)
	expect.Equal(t, "streams", listStreams(response.Values), []string{"fenmark/wtg1/speed"})
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	c.Commit(site, twin.Input{Configs: [][]byte{
		(&twin.SiteConfig{Revision: 1, IsSigned: true, Gateways: []string{"gateway"}}).Append(nil),
	}})
	c.Commit(site, twin.Input{Gateways: []protocol.GatewayStatus{
		{Name: "gateway", DeviceCount: 1, Links: []protocol.LinkStatus{{Name: "primary"}}},
	}})
	c.Nodes[0].SetMode(site, apitest.Isolated) // Only a fault has the metrics of missing twins and broken paths.
	_, metrics := sendRequest(t, http.MethodGet, c.Nodes[0].URL+"/metrics", "", "Authorization",
		"Bearer "+apitest.ReadToken)
	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	expect.NoError(t, err)
	for _, name := range regexp.MustCompile(`twinsync_\w+`).FindAllString(string(rules), -1) {
		// Package alertmanager exports those, and has the same test. Package shore exports the others.
		if !strings.HasPrefix(name, "twinsync_alertmanager_") && name != "twinsync_disk_free_bytes" &&
			name != "twinsync_twin_differs_from_plan" && name != "twinsync_backup_age_seconds" &&
			name != "twinsync_twins_lost" && !strings.HasPrefix(name, "twinsync_history_") {
			expect.Equal(t, "presence of "+name, strings.Contains(metrics, "# TYPE "+name+" "), true)
		}
	}
}

func TestLossAgeOutlivesARestart(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	readLossAge := func() float64 {
		_, metrics := sendRequest(t, http.MethodGet, c.Nodes[0].URL+"/metrics", "", "Authorization",
			"Bearer "+apitest.ReadToken)
		match := regexp.MustCompile(`twinsync_last_loss_age_seconds\{site="fenmark"\} (.*)`).FindStringSubmatch(metrics)
		return expect.Must(strconv.ParseFloat(match[1], 64))
	}
	expect.Equal(t, "age without a loss", readLossAge(), math.Inf(1))
	c.Commit(site, twin.Input{Messages: []protocol.Message{{
		Segment: protocol.SegmentID{Device: "a", Incarnation: 1}, Sequence: 2,
		Payload: (&protocol.LostRange{FromMs: 1000, ToMs: 2000}).Append(nil),
	}}})
	c.Advance(time.Hour)
	c.Nodes[0].RestoreSnapshot(site)
	expect.Equal(t, "hours since the loss", math.Floor(readLossAge()/3600), 1)
}

func TestNodeServesUnlessAPeerAnswersForMoreSites(t *testing.T) {
	node := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "holm": {0}}).Nodes[0]
	for _, test := range []struct {
		first, second apitest.Mode
		expected      int
	}{
		{apitest.Healthy, apitest.Isolated, 200},
		{apitest.SlowDisk, apitest.SlowDisk, 200},
		{apitest.Healthy, apitest.Rebuilding, 503},
		{apitest.Isolated, apitest.Isolated, 503},
	} {
		node.SetMode(site, test.first)
		node.SetMode("holm", test.second)
		if status, _ := sendRequest(t, http.MethodGet, node.URL+"/servingz", ""); status != test.expected {
			t.Errorf("%+v: status is %d", test, status)
		}
	}
}

func TestNodeWithoutAReplicaServesOnlyWhileItReachesOne(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0}})
	getStatus := func() int {
		status, _ := sendRequest(t, http.MethodGet, c.Nodes[1].URL+"/servingz", "")
		return status
	}
	expect.Equal(t, "status", getStatus(), http.StatusOK)
	c.Nodes[0].Stop()
	expect.Equal(t, "status without a peer", getStatus(), http.StatusServiceUnavailable)
}
