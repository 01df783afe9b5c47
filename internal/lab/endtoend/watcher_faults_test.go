//go:build faults

package endtoend_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// watchMessage is the part of a WatchConditionResponse that must not depend on the replica.
type watchMessage struct {
	Index      uint64
	Cursor     []byte
	IsSnapshot bool
	Missed     *apiv1.Missed
	Events     []string
}

// recordWatch watches condition until ctx ends. It resumes on the next of urls after each failure,
// and after streamDuration.
func recordWatch(
	ctx context.Context, urls []string, streamDuration time.Duration, condition string,
) (messages []watchMessage) {
	transport, request := failover.NewTransport(nil), &apiv1.WatchConditionRequest{Condition: condition}
	defer transport.CloseIdleConnections()
	for attempt := 0; clock.Sleep(ctx, 10*time.Millisecond); attempt++ {
		streamContext, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(streamDuration, cancel)
		stream, err := twinsyncv1connect.NewTwinServiceClient(transport,
			urls[attempt%len(urls)]).WatchCondition(streamContext, request)
		for err == nil && stream.Receive() {
			progress := stream.Msg().Progress
			message := watchMessage{
				Index: progress.Index, Cursor: progress.Cursor, IsSnapshot: progress.Snapshot, Missed: progress.Missed,
			}
			for _, event := range stream.Msg().Events {
				message.Events = append(message.Events, fmt.Sprintln(event.Stream, event.Truth, event.Cause,
					event.Value.GetAsOf().AsTime().UnixMilli(), event.Value.GetValue(), event.Value.GetBound()))
			}
			messages, request.Cursors = append(messages, message), [][]byte{progress.Cursor}
		}
		timer.Stop()
		cancel()
	}
	return messages
}

// checkGaps requires that each snapshot after the first names exactly the entries that it skips, and
// that none skips pauseTime, when all replicas were paused.
func checkGaps(t *testing.T, name string, messages []watchMessage, pauseTime time.Time) (eventCount int) {
	t.Helper()
	for index, message := range messages[1:] {
		previous, missed := messages[index], message.Missed
		if !message.IsSnapshot {
			eventCount += len(message.Events)
			continue
		}
		t.Logf("%s missed the entries after %d through %d, %v", name, previous.Index, message.Index,
			missed.GetTo().AsTime().Sub(missed.GetFrom().AsTime()))
		if missed.GetAfterIndex() != previous.Index || missed.GetThroughIndex() != message.Index {
			t.Errorf("%s got a snapshot at index %d after index %d with missed {%v}", name, message.Index,
				previous.Index, missed)
		}
		if missed.GetFrom().AsTime().Before(pauseTime) && missed.GetTo().AsTime().After(pauseTime) {
			t.Errorf("%s missed {%v}, although no replica lost anything in the pause", name, missed)
		}
	}
	return eventCount
}

// compareWatches requires equal cursors at each log index at which both watchers got a message, and
// equal events between two such indexes, unless either got a snapshot there.
func compareWatches(t *testing.T, name string, first, second []watchMessage) (comparedCount int) {
	t.Helper()
	var firstEvents, secondEvents []string
	hasSnapshot := false
	takeThrough := func(index uint64, messages *[]watchMessage, events *[]string) (cursor []byte) {
		for ; len(*messages) > 0 && (*messages)[0].Index == index; *messages = (*messages)[1:] {
			message := (*messages)[0]
			cursor = message.Cursor
			*events = append(*events, message.Events...)
			hasSnapshot = hasSnapshot || message.IsSnapshot
		}
		return cursor
	}
	for len(first) > 0 && len(second) > 0 {
		index := min(first[0].Index, second[0].Index)
		firstCursor := takeThrough(index, &first, &firstEvents)
		secondCursor := takeThrough(index, &second, &secondEvents)
		if firstCursor == nil || secondCursor == nil {
			continue
		}
		if !bytes.Equal(firstCursor, secondCursor) {
			t.Errorf("%s: the cursors at index %d differ", name, index)
		}
		if !hasSnapshot {
			comparedCount += len(firstEvents)
			if !slices.Equal(firstEvents, secondEvents) {
				t.Errorf("%s: the events through index %d are %q and %q", name, index, firstEvents, secondEvents)
			}
		}
		firstEvents = nil
		secondEvents = nil
		hasSnapshot = false
	}
	return comparedCount
}

// TestWatchersAgreeOutsideAnnouncedGaps compares a watcher that changes its replica every 700 ms with
// one that stays on each replica. With -artifacts it keeps their messages.
func TestWatchersAgreeOutsideAnnouncedGaps(t *testing.T) {
	t.Parallel()
	const duration = 100 * time.Second
	demo, run := startDemo(t, t.TempDir(), "--devices", "90", "--trace", writeTrace(t, `{"events": [
		{"at_s": 3, "action": "kill", "target": "replica:active", "for_s": 2},
		{"at_s": 8, "action": "set_link", "link": {"rate_kbps": 20}, "for_s": 12},
		{"at_s": 14, "action": "clock_step", "target": "devices:100", "offset_s": -6.1, "for_s": 10},
		{"at_s": 26, "action": "wipe", "target": "replica:standby", "for_s": 1},
		{"at_s": 35, "action": "kill", "target": "replica:all", "for_s": 1},
		{"at_s": 43, "action": "pause", "target": "replica:all", "for_s": 12},
		{"at_s": 61, "action": "kill", "target": "replica:all", "for_s": 11},
		{"at_s": 80, "action": "isolate", "target": "replica:active", "for_s": 12}]}`))
	defer func() { expect.NoError(t, errors.Join(demo.Process.Signal(os.Interrupt), demo.Wait())) }()
	ctx, cancel := context.WithTimeout(failover.WithHeader(t.Context(),
		http.Header{"Authorization": {"Bearer " + run.Token}}), duration)
	defer cancel()
	conditions := []string{"fenmark/*/speed > 4", "fenmark/*/oil > 65"}
	rotating, fixed := make([][]watchMessage, len(conditions)), make([][3][]watchMessage, len(conditions))
	var group sync.WaitGroup
	for index, condition := range conditions {
		group.Go(func() { rotating[index] = recordWatch(ctx, run.API, 700*time.Millisecond, condition) })
		for replica, url := range run.API {
			group.Go(func() { fixed[index][replica] = recordWatch(ctx, []string{url}, duration, condition) })
		}
	}
	group.Wait()
	record := expect.Must(json.Marshal(map[string]any{"conditions": conditions, "rotating": rotating, "fixed": fixed}))
	expect.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "watches.json"), record, 0o600))

	pauseTime := expect.Must(time.Parse(time.RFC3339, run.StartTime)).Add(49 * time.Second)
	for index, condition := range conditions {
		eventCount := checkGaps(t, condition+" on all replicas", rotating[index], pauseTime)
		for replica, messages := range fixed[index] {
			name := fmt.Sprint(condition, " on replica ", replica+1)
			checkGaps(t, name, messages, pauseTime)
			comparedCount := compareWatches(t, name, rotating[index], messages)
			t.Logf("%s: compared %d of %d events", name, comparedCount, eventCount)
			if comparedCount <= eventCount/2 {
				t.Errorf("%s: expected more than half of the events outside gaps", name)
			}
		}
	}
}
