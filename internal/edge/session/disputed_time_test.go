package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWriteMarksItsTimesWhileClusterTimeIsBehind(t *testing.T) {
	testMarksOfDisputedTimes(t, 24_000)
}

func TestWriteMarksItsTimesWhileClusterTimeIsAhead(t *testing.T) {
	testMarksOfDisputedTimes(t, -24_000)
}

// testMarksOfDisputedTimes starts an era whose cluster time is lagMs behind, and then one with the right time.
func testMarksOfDisputedTimes(t *testing.T, lagMs int64) {
	for name, duringLag := range map[string]func(h *harness){
		"running": func(*harness) {},
		"restarted early": func(h *harness) {
			h.start(testChannels)
			h.connect()
		},
		"restarted once cluster time has passed the device's rows": func(h *harness) {
			h.run(40 * time.Second)
			h.start(testChannels)
			h.connect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			// The value of speed is the true time, so that each sample tells the error of its timestamp.
			h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
				values[0] = schema.FloatValue(h.now.Seconds())
				timeMs, err := h.writeOnTimeline(qualities, values)
				if errors.Is(err, ErrTimestampBackward) {
					err = nil
				}
				return timeMs, err
			}
			h.heartbeat.Era = 1
			h.connect()
			h.run(5 * time.Second)
			h.heartbeat.Era, h.clusterLagMs = 2, lagMs
			h.run(2 * time.Second)
			duringLag(h)
			h.run(30 * time.Second)
			expect.Equal(t, "whether the live value is fresh",
				h.now.Seconds()-h.shore.Live["speed"].Value.Float() < 1, true)
			if h.clusterLagMs = 0; lagMs < 0 {
				h.heartbeat.Era++ // Cluster time returns only by a restore.
			}
			h.run(20 * time.Second)
			var countsByMark [2]int
			for _, frame := range h.shore.Frames {
				for row := 0; row < len(frame.Times) && frame.Priority == schema.High; row++ {
					errorMs := frame.Times[row] - epochMs - int64(1000*frame.FirstColumn[row].Float())
					if isWrong := getMagnitude(errorMs) > 10_000; isWrong != frame.IsTimeEstimated {
						t.Fatalf("a row is %d ms from true time, and its mark is %v", errorMs, frame.IsTimeEstimated)
					} else if isWrong {
						countsByMark[1]++
					} else {
						countsByMark[0]++
					}
				}
			}
			expect.Equal(t, "whether rows of both kinds arrived", slices.Min(countsByMark[:]) > 100, true)
		})
	}
}

func TestCallersTimestampsAreNotMarkedWhileClusterTimeIsBehind(t *testing.T) {
	h := newLiveHarness(t)
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		timeMs, _ := h.writeAtTrueTime(qualities, values)
		return timeMs, nil
	}
	h.heartbeat.Era, h.clusterLagMs = 2, 24_000
	h.run(5 * time.Second)
	h.expectComplete()
	for _, frame := range h.shore.Frames {
		expect.Equal(t, "mark", frame.IsTimeEstimated, false)
	}
}

func TestEveryEpisodeOfSlowClusterTimeIsMarkedWhateverItsFirstUncertainty(t *testing.T) {
	h := newHarness(t, 1)
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		timeMs, _ := h.writeOnTimeline(qualities, values)
		errorMs, isMarked := getMagnitude(timeMs-h.getTrueMs()), h.sender.AreTimesDisputed()
		if errorMs > 2500 && !isMarked || errorMs < 1000 && isMarked {
			t.Fatalf("at %v a row is %d ms from true time, and its mark is %v", h.now, errorMs, isMarked)
		}
		return timeMs, nil
	}
	h.connect()
	for range 3 {
		h.run(10 * time.Second)
		// A gateway's first round trips to restarted twins are long, and the twins make up the lag in two steps.
		for _, phase := range [][2]int64{{6000, 8000}, {6000, 600}, {3300, 8000}, {3300, 600}, {0, 600}} {
			if phase[1] == 8000 {
				h.heartbeat.Era++
			}
			h.clusterLagMs, h.heartbeat.UncertaintyMs = phase[0], uint32(phase[1])
			h.run(3 * time.Second)
		}
	}
}
