package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
)

// siteWatch turns one site's messages of WatchCondition, and their absence, into updates.
type siteWatch struct {
	site    string
	deliver func(*ConditionUpdate) error
	// fail ends the watch with an error that deliver has returned to the timer.
	fail context.CancelCauseFunc

	// mutex guards the rest, and keeps the site's updates in order.
	mutex         sync.Mutex
	streams       watchedStreams
	isUnavailable bool
	// timer, unless it is nil, fires when the results stop being current, however long a search for a node takes.
	timer *time.Timer
}

func (w *siteWatch) handleMessage(message *apiv1.WatchConditionResponse, createdAt time.Duration) error {
	w.stopTimer()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	progress := message.GetProgress()
	entryAt := createdAt - time.Duration(max(progress.GetClusterTimeMs()-progress.GetEntryTimeMs(), 0))*time.Millisecond
	update := &ConditionUpdate{
		Site:         w.site,
		Delay:        clock.GetElapsed() - entryAt,
		Snapshot:     progress.GetSnapshot(),
		Missed:       progress.GetMissed(),
		EpochChanged: progress.GetEpochChanged(),
		Events:       convertResults(message.GetEvents(), createdAt),
	}
	w.streams.completeUpdate(update)
	delay := update.Delay
	if delay <= maxConditionDelay || update.Snapshot || len(update.Events) > 0 {
		w.isUnavailable = false
		if err := w.deliver(update); err != nil {
			return err
		}
	}
	if delay > maxConditionDelay {
		return w.reportOutage(connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("site %q: its results arrive %v late", w.site, delay.Round(time.Millisecond))))
	}
	// A handler that has taken long can have left the next message waiting, so the time counts from its return.
	w.startTimer(maxConditionDelay - delay)
	return nil
}

func (w *siteWatch) startTimer(timeout time.Duration) {
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.timer != timer {
			return
		}
		if err := w.reportOutage(connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("site %q: its results are more than %v old", w.site, maxConditionDelay))); err != nil {
			w.fail(err)
		}
	})
	w.timer = timer
}

// stopTimer returns once the timer can deliver no update.
func (w *siteWatch) stopTimer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}

func (w *siteWatch) handleOutage(cause error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.reportOutage(cause)
}

func (w *siteWatch) reportOutage(cause error) error {
	if w.isUnavailable {
		return nil
	}
	w.isUnavailable = true
	return w.deliver(&ConditionUpdate{Site: w.site, Unavailable: cause})
}
