package python_test

import (
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

var slowChannel = schema.Channel{Name: "x", Interval: time.Hour}

// commitIdleEntries does as a leader, so that the results of conditions stay current.
func commitIdleEntries(t *testing.T, c *apitest.Cluster, sites ...string) {
	var entries sync.WaitGroup
	t.Cleanup(entries.Wait)
	entries.Go(func() {
		for clock.Sleep(t.Context(), 100*time.Millisecond) {
			for _, site := range sites {
				c.Commit(site, twin.Input{})
			}
		}
	})
}

func TestValuesAgeAndCallsFailOver(t *testing.T) {
	t.Parallel()
	c := apitest.New(t)
	p := startInterpreter(t, "python3", ".", c.ListURLs())
	device := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "x", Priority: schema.High},
		schema.Channel{Name: "count", Kind: schema.Uint, Interval: time.Hour}, schema.Channel{Name: "unsampled"})
	c.Nodes[0].SetMode(apitest.Site, apitest.Frozen)
	c.Nodes[1].Stop()
	device.Write(apitest.Readings{"x": 1.5, "count": uint64(math.MaxUint64)})
	p.expect(`len(values := twins.get_values("*/*/*")), [value.number for value in values.values()]`,
		"[1.5, 18446744073709551615, None]")
	p.expect(`time.sleep(2) or [(value.is_stale(), value.get_age() > 2) for value in values.values()]`,
		"[(True, True), (False, True), (True, True)]")
	p.expect(`[(r.truth.name, r.cause) for x in ("x > 1", "count > 1") for r in twins.evaluate_condition(x)]`,
		"[('UNDETERMINED', 'stale'), ('TRUE', None)]")
	p.expect(`bool(twinsync.Truth.FALSE)`, "TypeError")
	p.expect(`twins.add_guard(2, "fenmark/*/x"), twins.remove_guard(2, "fenmark/*/x")`, "(1, 1)")
	p.expect(`twins.get_values("fenmark/*/y")`, "ApiError not_found")
	p.expect(`read_until(twins.subscribe("fenmark/*/y"), lambda u: not u.unavailable)`, "ApiError not_found")
	p.expect(`twinsync.Client(["http://shore1:7401"], "a")`, "unencrypted")
	c.Nodes[0].Stop()
	c.Nodes[2].SetMode(apitest.Site, apitest.Isolated)
	p.expect(`twins.get_values("*/*/*")`, "UnavailableError")
	p.expect(`next(twins.watch_condition("fenmark/*/x > 1"))`, "site='fenmark', unavailable='http")
}

func TestSubscriptionResumesWithEverySampleOnce(t *testing.T) {
	t.Parallel()
	c := apitest.New(t)
	p, device := startInterpreter(t, "python3", ".", c.ListURLs()), c.AddDevice(apitest.Site, "wtg1", slowChannel)
	p.expect(`read_until(updates := iter(held := twins.subscribe("*/*/x")), lambda u: u.is_snapshot).site`, "fenmark")
	p.expect(`(numbers := (value.number for update in updates for value in update.values))`, "generator")
	for index, fail := range []func(){func() { c.Nodes[0].SetMode(apitest.Site, apitest.Frozen) }, c.Nodes[1].Stop} {
		device.Write(apitest.Readings{"x": float64(2 * index)})
		fail()
		device.Write(apitest.Readings{"x": float64(2*index + 1)})
		p.expect(`next(numbers), next(numbers)`, fmt.Sprintf("(%d.0, %d.0)", 2*index, 2*index+1))
	}
	p.expect(`held.values["fenmark/wtg1/x"].is_stale()`, "False")
	c.Nodes[2].SetMode(apitest.Site, apitest.Isolated)
	p.expect(`read_until(updates, lambda u: u.unavailable).site`, "fenmark")
}

func TestOneSiteOfSeveralIsUnavailable(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 2, map[string][]int{apitest.Site: {0}, "holm": {1}})
	for _, site := range []string{apitest.Site, "holm"} {
		c.AddDevice(site, "wtg1", slowChannel).Write(apitest.Readings{"x": 2.0})
	}
	labels := map[string]label.Set{"fenmark/wtg1": {"feeder": "A"}, "holm/wtg1": {"feeder": "A"}}
	c.SetLabels(labels)
	commitIdleEntries(t, c, apitest.Site, "holm")
	p := startInterpreter(t, "python3", ".", c.ListURLs()[:1])
	p.expect(`(updates := twins.watch_condition("*/*{feeder=A}/x > 1"))`, "generator")
	p.expect(`[read_until(updates, lambda u: u.events).events[0].truth.name for _ in range(2)]`, "['TRUE', 'TRUE']")
	labels["fenmark/wtg1"] = label.Set{"feeder": "B"}
	c.SetLabels(labels)
	p.expect(`read_until(updates, lambda u: u.events).events`, "stream='fenmark/wtg1/x', truth=<Truth.UNDETERMINED")
	c.Nodes[1].SetMode("holm", apitest.Frozen)
	p.expect(`read_until(updates, lambda u: u.unavailable and u.site == "holm").site`, "holm")
	p.expect(`read_until(updates, lambda u: not u.unavailable).site`, "fenmark")
	c.Nodes[1].SetMode("holm", apitest.Isolated)
	p.expect(`twins.get_values("*/*/x")`, "PartialError")
	p.expect(`list(error.result), list(error.reasons)`, "(['fenmark/wtg1/x'], ['holm'])")
}

func TestReadLeavesANodeThatLacksASite(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 2, map[string][]int{apitest.Site: {0, 1}, "holm": {0, 1}})
	for _, site := range []string{apitest.Site, "holm"} {
		c.AddDevice(site, "wtg1", slowChannel)
	}
	c.Nodes[0].SetMode("holm", apitest.Isolated)
	p := startInterpreter(t, "python3", ".", c.ListURLs())
	var reply string
	expect.WaitUntil(t, func() bool {
		reply = p.evaluate(`len(twins.get_values("*/*/x"))`)
		return reply == "2"
	}, func() string { return "the last result is " + reply })
}

func TestPartialReplyWaitsForNoOtherNode(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}, "holm": {0}})
	c.AddDevice(apitest.Site, "wtg1", slowChannel)
	c.Nodes[0].SetMode("holm", apitest.Isolated)
	silent := expect.Must(net.Listen("tcp", "127.0.0.1:0")) // The kernel accepts, and nothing responds.
	defer func() { _ = silent.Close() }()
	// A wait for that node would outlast the interpreter.
	startInterpreter(t, "python3", ".", append(c.ListURLs(), "http://"+silent.Addr().String())).
		expect(`setattr(twins._pool, "_timeout_s", 900) or `+
			`len(twins._pool.call("GetValues", {"streams": ["*/*/x"]}, 900)["unavailableSites"])`, "1")
}

func TestStreamThatBreaksBetweenTwoMessagesIsAnError(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, `{"device": "", "progress": 0, "chunks": []}`)
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	startInterpreter(t, "python3", ".", []string{server.URL}).
		expect(`list(twins._pool.nodes[0].read_finite_stream("StreamHistory", {}, "a", 20))`, "IncompleteRead")
}

func TestRevokedTwinIsRefused(t *testing.T) {
	t.Parallel()
	authority, _, err := pki.NewAuthority()
	expect.NoError(t, err)
	credential := expect.Must(pki.Parse(expect.Must(authority.Issue(pki.Name{Role: pki.RoleTwin, Node: "a"},
		"127.0.0.1"))))
	c := apitest.New(t)
	c.AddDevice(apitest.Site, "wtg1", slowChannel)
	server := httptest.NewUnstartedServer(c.Nodes[0].Server)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{credential.Certificate}}
	server.StartTLS()
	defer server.Close()
	for expected, revoked := range map[string][]string{"['fenmark/wtg1/x']": nil, "is revoked": {credential.Serial}} {
		path := peertest.WriteFile(t, string(append(pki.EncodeRevoked(revoked), authority.EncodeCertificate()...)))
		startInterpreter(t, "python3", ".", []string{server.URL}, "TWINSYNC_CA="+path).
			expect(`list(twins.get_values("*/*/*"))`, expected)
	}
}

func TestExactlyTheCommandsGetARequestID(t *testing.T) {
	t.Parallel()
	p := startInterpreter(t, "python3", ".", []string{"http://127.0.0.1:1"})
	methods := apiv1.File_twinsync_v1_service_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		if method := methods.Get(index); !method.IsStreamingServer() {
			isRead := p.evaluate(fmt.Sprintf("%q.startswith(twinsync.client.READ_PREFIXES)", method.Name())) == "True"
			expect.Equal(t, string(method.Name()), isRead, method.Input().Fields().ByName("request_id") == nil)
		}
	}
}
