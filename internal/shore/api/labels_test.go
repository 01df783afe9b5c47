package api_test

import (
	"fmt"
	"path"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newLabeledFleet returns two sites on different nodes. Each device's power is a different power of 10.
func newLabeledFleet(t *testing.T) (*apitest.Cluster, map[string]label.Set) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0}, "holm": {1}})
	for name, power := range map[string]float64{"fenmark/a": 1, "fenmark/b": 10, "fenmark/c": 100, "holm/a": 1000} {
		c.AddDevice(path.Dir(name), path.Base(name), schema.Channel{Name: "power", Interval: time.Hour}).
			Write(readings{"power": power})
	}
	labels := map[string]label.Set{
		"fenmark/a": {"feeder": "A", "model": "V90"}, "fenmark/b": {"feeder": "B", "model": "V112"}, "fenmark/c": {},
		"holm/a": {"feeder": "A", "model": "V112", "region": "south"},
	}
	c.SetLabels(labels)
	return c, labels
}

func TestLabelsSelectDevices(t *testing.T) {
	c, _ := newLabeledFleet(t)
	for _, node := range c.Nodes {
		reader := c.NewClient(apitest.ReadToken, node.URL)
		for pattern, sum := range map[string]float64{
			"*/*{feeder=A}/power": 1001, "fenmark/*{feeder=A|B}/*": 11, "*/*{feeder!=A}/power": 110,
			`*/*{ feeder = "A", model=V1* }/power`: 1000, "*/*{feeder=}/power": 100, "*/*{feeder=*}/power": 1011,
			"*/b*{model=V112}/power": 10,
		} {
			expect.Equal(t, pattern, expect.Must(reader.GetAggregate(t.Context(), pattern)).Sum.Value, sum)
		}
		streams := expect.Must(reader.ListStreams(t.Context(), client.Query{Patterns: []string{"*/*{region=south}/*"}}))
		expect.Equal(t, "streams", len(streams), 1)
		expect.Equal(t, "labels", streams[0].Labels["model"], "V112")
		results := expect.Must(reader.EvaluateCondition(t.Context(), "*/*{feeder!=A}/power >= 50"))
		expect.Equal(t, "results", len(results), 2)
	}
}

func TestWrongLabelSelectorsAreRefused(t *testing.T) {
	c, _ := newLabeledFleet(t)
	reader := c.NewClient(apitest.ReadToken)
	for pattern, text := range map[string]string{
		"*/*{feedr!=A}/power": `label "feedr"`, "*/*{feeder=C}/power": "no device has these labels",
		"holm/*{feeder=B}/power": "no device has these labels", "*/*{feeder=A}/powr": "powr",
		"fenmark/*{feeder=A}/powr": "powr",
	} {
		_, err := reader.GetAggregate(t.Context(), pattern)
		apitest.ExpectError(t, err, connect.CodeNotFound, text)
	}
	for pattern, text := range map[string]string{
		"*/*{feeder}/power": "form", "*/*{feeder=A/power": "form", "*/*{feeder=~A}/power": "form",
		"*{region=south}/*/power": "device segment", "*/*{site=holm}/power": "reserved",
	} {
		_, err := reader.GetAggregate(t.Context(), pattern)
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, text)
	}
	_, err := reader.GetGroupedAggregate(t.Context(), []string{"feedr"}, "*/*/power")
	apitest.ExpectError(t, err, connect.CodeNotFound, `label "feedr"`)
}

func TestSelectorIsRefusedIfOnlyOtherDevicesHaveItsChannel(t *testing.T) {
	c, labels := newLabeledFleet(t)
	c.AddDevice(site, "d", schema.Channel{Name: "gear", Interval: time.Hour}).Write(readings{"gear": 1.0})
	labels["fenmark/d"], labels["holm/uninstalled"] = label.Set{"model": "V112"}, label.Set{"model": "V150"}
	c.SetLabels(labels)
	for _, node := range c.Nodes {
		reader := c.NewClient(apitest.ReadToken, node.URL)
		for _, pattern := range []string{"*/*{model=V90}/gear", "fenmark/*{model=V90}/gear", "*/*{feeder=A}/gear"} {
			_, err := reader.GetValues(t.Context(), pattern)
			apitest.ExpectError(t, err, connect.CodeNotFound, "gear")
			stubContext, stub := node.NewStub(apitest.ReadToken)
			_, err = stub.ListAlarmEvents(stubContext,
				&apiv1.ListAlarmEventsRequest{Streams: []string{"fenmark/*{model=V90}/gear"}})
			apitest.ExpectError(t, err, connect.CodeNotFound, "gear")
			_, err = reader.EvaluateCondition(t.Context(), pattern+" > 1")
			apitest.ExpectError(t, err, connect.CodeNotFound, "gear")
			query := client.Query{Patterns: []string{pattern}, From: time.UnixMilli(c.NowMs() - 1000)}
			err = reader.ReadHistory(t.Context(), query, func(*client.Series) error { return nil })
			apitest.ExpectError(t, err, connect.CodeNotFound, "gear")
		}
		expect.Must(reader.GetValues(t.Context(), "*/*{model=V112}/gear"))
		expect.Must(reader.EvaluateCondition(t.Context(), "*/*{model=V150}/gear > 1"))
	}
}

func TestLabelsStayWithinATokensSites(t *testing.T) {
	c, _ := newLabeledFleet(t)
	scoped := c.NewClient(apitest.ScopedToken)
	expect.Equal(t, "labeled devices", len(expect.Must(scoped.ListLabels(t.Context()))), 2)
	_, err := scoped.GetAggregate(t.Context(), "*/*{region!=south}/power")
	apitest.ExpectError(t, err, connect.CodeNotFound, `label "region"`)
}

func TestAggregateGroups(t *testing.T) {
	c, _ := newLabeledFleet(t)
	describeGroups := func(pattern string, groupBy ...string) (groups []string) {
		reader := c.NewClient(apitest.ReadToken, c.Nodes[0].URL)
		aggregate, _ := reader.GetGroupedAggregate(t.Context(), groupBy, pattern)
		for _, group := range aggregate.GetGroups() {
			groups = append(groups, fmt.Sprint(group.Labels, group.Aggregate.Sum.Value, group.Aggregate.Stale))
		}
		return groups
	}
	expect.Equal(t, "by feeder", describeGroups("*/*/power", "feeder"),
		[]string{"map[feeder:] 100 false", "map[feeder:A] 1001 false", "map[feeder:B] 10 false"})
	c.Nodes[1].SetMode("holm", apitest.Isolated)
	expect.Equal(t, "without holm", describeGroups("*/*{feeder=A}/power", "feeder"), []string{"map[feeder:A] 1 true"})
	expect.Equal(t, "by site", describeGroups("*/*/power", "site"), []string{"map[site:fenmark] 111 false"})
	expect.Equal(t, "holm is not selected", describeGroups("*/*{feeder=B}/power", "model"),
		[]string{"map[model:V112] 10 false"})
}

func TestSubscriptionFollowsAChangeOfLabels(t *testing.T) {
	c, labels := newLabeledFleet(t)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	request := &apiv1.SubscribeRequest{Streams: []string{"*/*{feeder=B}/power"}}
	stream := expect.Must(stub.Subscribe(ctx, request))
	receiveSnapshots := func(stream *connect.ServerStreamForClient[apiv1.SubscribeResponse]) (string, [][]byte) {
		streams, cursors := map[string][]string{}, [][]byte{}
		receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool {
			if progress := message.Progress; progress.Snapshot {
				streams[progress.Site], cursors = nil, append(cursors, progress.Cursor)
				for _, value := range message.Values {
					streams[progress.Site] = append(streams[progress.Site], value.Stream)
				}
			}
			return len(streams) == 2
		})
		return fmt.Sprint(streams), cursors
	}
	before, cursors := receiveSnapshots(stream)
	expect.Equal(t, "before", before, "map[fenmark:[fenmark/b/power] holm:[]]")
	labels["fenmark/b"], labels["holm/a"] = labels["holm/a"], labels["fenmark/b"]
	c.SetLabels(labels)
	after, _ := receiveSnapshots(stream)
	expect.Equal(t, "after", after, "map[fenmark:[] holm:[holm/a/power]]")

	request.Cursors = cursors
	resumed := expect.Must(stub.Subscribe(ctx, request))
	afterResumption, _ := receiveSnapshots(resumed)
	expect.Equal(t, "from the earlier cursors", afterResumption, after)
}

func TestCommandsApplyToLabeledDevices(t *testing.T) {
	c, _ := newLabeledFleet(t)
	control := c.NewClient(apitest.ControlToken)
	expect.Equal(t, "guarded streams", expect.Must(control.AddGuard(t.Context(), 5, "*/*{feeder=B}/power")), 1)
	expect.Equal(t, "guards of feeder A", len(expect.Must(control.ListGuards(t.Context(), "*/*{feeder=A}/*"))), 0)
	ctx, stub := c.Nodes[0].NewStub(apitest.ControlToken)
	_, err := stub.SetAlarmRules(ctx, &apiv1.SetAlarmRulesRequest{
		Rules: []*apiv1.AlarmRule{{Name: "high", Condition: "fenmark/*{feeder=A}/power > 0"}},
	})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "not by labels")
}
