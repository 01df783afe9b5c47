package failover

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// modelState is what a replica has applied. version orders all states, and index only those of one epoch.
type modelState struct {
	epoch   string
	index   uint64
	version int
}

type modelReply struct {
	read  Read
	state modelState
	// floor is the newest version that the client had seen when the read began.
	floor int
}

// Any replica that has reached the presented position answers, also one of a former epoch, and replies overtake each
// other.
func TestP4ConcurrentReadsNeverPrecedeWhatTheClientHasSeen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var session Session
		var inFlight []modelReply
		states, seenVersion := []modelState{{epoch: "0", index: 5}}, 0
		getNewest := func() modelState { return states[len(states)-1] }
		drawState := func(t *rapid.T) modelState { return rapid.SampledFrom(states).Draw(t, "state") }
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(*rapid.T) {
				states = append(states, modelState{getNewest().epoch, getNewest().index + 1, len(states)})
			},
			"restore": func(t *rapid.T) {
				states = append(states, modelState{getNewest().epoch + "'", drawState(t).index, len(states)})
			},
			"begin": func(t *rapid.T) {
				reply := modelReply{read: session.BeginRead(0, "a"), state: drawState(t), floor: seenVersion}
				if !slices.ContainsFunc(reply.read.Positions, func(p *apiv1.ReadPosition) bool {
					return p.Epoch == reply.state.epoch && p.Index <= reply.state.index
				}) {
					reply.state = getNewest()
				}
				inFlight = append(inFlight, reply)
			},
			"finish": func(t *rapid.T) {
				if len(inFlight) == 0 {
					t.Skip()
				}
				index := rapid.IntRange(0, len(inFlight)-1).Draw(t, "reply")
				reply := inFlight[index]
				inFlight = slices.Delete(inFlight, index, index+1)
				session.FinishRead(reply.read,
					[]*apiv1.ReadPosition{{Site: "a", Epoch: reply.state.epoch, Index: reply.state.index}})
				if reply.state.version < reply.floor {
					t.Fatalf("a read returned %+v after version %d", reply.state, reply.floor)
				}
				seenVersion = max(seenVersion, reply.state.version)
			},
			"stream": func(t *rapid.T) {
				state := drawState(t)
				session.Observe(&apiv1.Progress{Site: "a", Epoch: state.epoch, Index: state.index})
				seenVersion = max(seenVersion, state.version)
			},
			"other call": func(t *rapid.T) {
				session.Invalidate(rapid.SampledFrom([][]string{nil, {"a"}}).Draw(t, "sites")...)
				seenVersion = getNewest().version
			},
		})
	})
}

func TestPresentedTimeAdvancesWithTheClientsClock(t *testing.T) {
	var session Session
	session.FinishRead(session.BeginRead(time.Second), []*apiv1.ReadPosition{{Site: "a", Epoch: "e", ClusterTimeUs: 7}})
	session.Invalidate("b")
	expect.Equal(t, "time", session.BeginRead(3 * time.Second).Positions[0].ClusterTimeUs, 7+2_002_001)
}
