package deterministic

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/shore"
)

// never is later than any virtual time, and can be added to one without overflow.
const never = time.Duration(math.MaxInt64 / 2)

// process holds what every kind of node has: its clocks and whether it gets to run.
type process struct {
	*simulation
	name      string
	isRunning bool
	faults    faults.State
	// hadWrongClock means that faults.ClockOffset was not 0 at some time.
	hadWrongClock bool
	// startedAt is the origin of the monotonic clock, which therefore differs between processes.
	startedAt time.Duration
	release   releaseState
}

func (p *process) GetName() string { return p.name }

func (p *process) IsFaulty() bool { return !p.isScheduled() || p.isIsolated() }

func (p *process) isScheduled() bool { return p.isRunning && !p.isPaused() }

func (p *process) isPaused() bool { return p.faults.PauseCount > 0 }

func (p *process) isIsolated() bool { return p.faults.IsolateCount > 0 }

func (p *process) getNow() time.Duration { return p.now - p.startedAt }

func (p *process) getWallMs() int64 { return p.getTrueTimeMs() + p.faults.ClockOffset.Milliseconds() }

func (p *process) markStarted() {
	p.isRunning, p.startedAt = true, p.now
}

// require ends the run if err is not nil.
func (p *process) require(err error) {
	if err != nil {
		p.recordError(fmt.Errorf("%s at %v: %w", p.name, p.now, err))
	}
}

func (s *simulation) recordError(err error) { s.err = cmp.Or(s.err, err) }

func (p *process) newLogger() *slog.Logger { return p.newProcessLogger(p.name) }

func (s *simulation) newProcessLogger(name string) *slog.Logger {
	return slog.New(virtualTimeHandler{s.Logger.Handler(), s}).With("process", name)
}

// virtualTimeHandler stamps log records with the simulation's time. It ends the run on malformed link data, which no
// simulated fault explains.
type virtualTimeHandler struct {
	slog.Handler
	simulation *simulation
}

func (h virtualTimeHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn || h.Handler.Enabled(ctx, level)
}

func (h virtualTimeHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == shore.MalformedLinkDataMessage {
		h.simulation.recordError(fmt.Errorf("a replica %s at %v", record.Message, h.simulation.now))
	}
	if !h.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	record.Time = time.UnixMilli(h.simulation.getTrueTimeMs()).UTC()
	return h.Handler.Handle(ctx, record)
}

func (h virtualTimeHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return virtualTimeHandler{h.Handler.WithAttrs(attributes), h.simulation}
}

// ticker fires once per interval, and once after a pause, as time.Ticker does.
type ticker struct{ dueAt time.Duration }

func (t *ticker) isDue(now, interval time.Duration) bool {
	if now < t.dueAt {
		return false
	}
	t.dueAt = now + interval
	return true
}

// queue orders items by due time, and then by insertion.
type queue[T any] struct{ entries []queueEntry[T] }

type queueEntry[T any] struct {
	dueAt time.Duration
	item  T
}

func (q *queue[T]) add(dueAt time.Duration, item T) {
	index := sort.Search(len(q.entries), func(index int) bool { return q.entries[index].dueAt > dueAt })
	q.entries = slices.Insert(q.entries, index, queueEntry[T]{dueAt, item})
}

func (q *queue[T]) isEmpty() bool { return len(q.entries) == 0 }

// takeDue removes and yields the items that are due, including those added meanwhile.
func (q *queue[T]) takeDue(now time.Duration) iter.Seq[T] {
	return func(yield func(T) bool) {
		for len(q.entries) > 0 && q.entries[0].dueAt <= now {
			item := q.entries[0].item
			q.entries = q.entries[1:]
			if !yield(item) {
				return
			}
		}
	}
}
