package python_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"twinsync.example/twinsync/api"
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const scenarioPattern = "*/wtg1/x"

// subscriber describes a site's stream of scenarioPattern: each number and each report of skipped samples so far, and
// whether the held value is fresh, as in "1 2 missed 4 fresh".
type subscriber func(site string) string

// subscriberKinds start a subscription on all nodes of a cluster that has the given sites.
var subscriberKinds = map[string]func(t *testing.T, c *apitest.Cluster, sites []string) subscriber{
	"Go": startGoSubscriber, "Python": startPythonSubscriber, "HTTP": startHTTPSubscriber,
}

// eventLog holds the first part of a subscriber's description, by site.
type eventLog struct {
	sync.Mutex
	events map[string]string
}

func (l *eventLog) describe(site string, isFresh bool) string {
	return l.events[site] + map[bool]string{true: "fresh", false: "stale"}[isFresh]
}

func runUntilCleanup(t *testing.T, run func(ctx context.Context)) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { run(t.Context()) })
}

func startGoSubscriber(t *testing.T, c *apitest.Cluster, _ []string) subscriber {
	log := &eventLog{events: map[string]string{}}
	subscription := c.NewClient(apitest.ReadToken).NewSubscription(scenarioPattern)
	runUntilCleanup(t, func(ctx context.Context) {
		_ = subscription.Run(ctx, func(update *client.Update) error { // An error leaves the description incomplete.
			log.Lock()
			defer log.Unlock()
			if update.Missed != nil {
				log.events[update.Site] += "missed "
			}
			for _, row := range update.Rows {
				log.events[update.Site] += fmt.Sprint(new(row.GetValue(0)).GetFloat(), " ")
			}
			return nil
		})
	})
	return func(site string) string {
		value, found := subscription.FindValue(site + "/wtg1/x")
		log.Lock()
		defer log.Unlock()
		return log.describe(site, found && !value.IsStale())
	}
}

const pythonSubscriberSource = `
import collections, threading
events, held = collections.defaultdict(str), twins.subscribe("` + scenarioPattern + `")
def record():
    for update in held:
        events[update.site] += "missed " * update.has_missed + "".join(f"{value.number:g} " for value in update.values)
def describe(site):
    value = held.values.get(site + "/wtg1/x")
    return events[site] + ("fresh" if value and not value.is_stale() else "stale")
threading.Thread(target=record, daemon=True).start()
`

func startPythonSubscriber(t *testing.T, c *apitest.Cluster, _ []string) subscriber {
	p := startInterpreter(t, "python3", ".", c.ListURLs())
	p.expect(fmt.Sprintf("exec(%q, globals())", pythonSubscriberSource), "None")
	return func(site string) string { return p.evaluate(fmt.Sprintf("describe(%q)", site)) }
}

// httpSubscriber follows one site as docs/api.md tells a program without a client library.
type httpSubscriber struct {
	log    *eventLog
	site   string
	cursor []byte
	// value is nil while it is stale whatever its age. sentAt precedes its creation.
	value  *apiv1.Value
	sentAt time.Time
}

func startHTTPSubscriber(t *testing.T, c *apitest.Cluster, sites []string) subscriber {
	log, bySite := &eventLog{events: map[string]string{}}, map[string]*httpSubscriber{}
	for _, site := range sites {
		s := &httpSubscriber{log: log, site: site}
		bySite[site] = s
		runUntilCleanup(t, func(ctx context.Context) {
			for index := 0; clock.Sleep(ctx, 20*time.Millisecond); index++ {
				s.readStream(ctx, c.Nodes[index%len(c.Nodes)].URL)
			}
		})
	}
	return func(site string) string {
		log.Lock()
		defer log.Unlock()
		s := bySite[site]
		return log.describe(site, s.value != nil && !s.value.Stale &&
			s.value.Age.AsDuration()+time.Since(s.sentAt) < s.value.StaleAfter.AsDuration())
	}
}

// readStream returns after an error or a second of silence.
func (s *httpSubscriber) readStream(ctx context.Context, url string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence, sentAt := time.AfterFunc(time.Second, cancel), time.Now()
	fields := map[string]any{"streams": []string{scenarioPattern}}
	if s.cursor != nil {
		fields["cursors"] = [][]byte{s.cursor}
	}
	request := expect.Must(http.NewRequestWithContext(ctx, http.MethodPost, url+"/twinsync.v1.TwinService/Subscribe",
		bytes.NewReader(expect.Must(json.Marshal(fields)))))
	request.Header = http.Header{
		"Authorization": {"Bearer " + apitest.ReadToken}, "Content-Type": {"application/json"},
		api.SiteHeader: {s.site},
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotFound {
		s.applyMessage(&apiv1.SubscribeResponse{Progress: &apiv1.Progress{Removed: true}}, sentAt)
	}
	for lines := bufio.NewScanner(response.Body); lines.Scan() && silence.Reset(time.Second); {
		var message apiv1.SubscribeResponse
		if protojson.Unmarshal(lines.Bytes(), &message) != nil {
			return
		}
		if s.applyMessage(&message, sentAt); message.Progress.Unavailable != "" {
			return
		}
	}
}

func (s *httpSubscriber) applyMessage(message *apiv1.SubscribeResponse, sentAt time.Time) {
	s.log.Lock()
	defer s.log.Unlock()
	progress := message.Progress
	if progress.Removed {
		s.value, s.cursor = nil, nil
	}
	if progress.Removed || progress.Unavailable != "" {
		return
	}
	if progress.Missed != nil || s.cursor == nil && s.log.events[s.site] != "" {
		s.log.events[s.site] += "missed "
	}
	s.cursor = progress.Cursor
	for _, value := range message.Values {
		s.log.events[s.site] += fmt.Sprint(value.GetValue(), " ")
		s.value, s.sentAt = value, sentAt.Add(time.Duration(progress.ElapsedUs)*time.Microsecond)
	}
	if len(message.StaleLimits) > 0 && s.value != nil {
		s.value.StaleAfter = message.StaleLimits[0].StaleAfter
	} else if slices.Contains(message.ExpiredStreams, s.site+"/wtg1/x") {
		s.value = nil
	}
}
