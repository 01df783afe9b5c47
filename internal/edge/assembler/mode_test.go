package assembler

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStoppedControllerGoesStaleWithoutAnyRepeatedValue(t *testing.T) {
	options := Options{Stampings: make([]Stamping, 3)}
	s := startScriptedSource(options)
	s.runUntil(3000, func(timeMs int64) {
		s.addChange(0, timeMs, timeMs)
		s.addChange(1, timeMs, timeMs)
	})
	s.runUntil(60_000, nil)
	later := startScriptedSource(options)
	later.runUntil(60_000, nil)
	for channel := range 3 {
		expect.Equal(t, "the age", s.getAgeMs(channel), 57_000)
		expect.Equal(t, "the samples of a later session", later.sampleTimesMs[channel], nil)
	}
	s.runUntil(62_000, func(timeMs int64) { s.addChange(0, timeMs, timeMs) })
	s.checkFresh(t, 2)
	expect.Equal(t, "the number of samples in the stop", s.countSamples(2, 3001, 60_000), 0)
}

func TestTagThatMovesAtConnectionIsHeldOnceItRests(t *testing.T) {
	options := Options{Stampings: make([]Stamping, 3)}
	s := startScriptedSource(options)
	s.runUntil(20_000, func(timeMs int64) {
		s.addChange(0, timeMs, 0)
		if s.addChange(1, timeMs, 0); timeMs < 8000 {
			s.addChange(2, timeMs, timeMs)
		}
		s.checkFresh(t, 2)
	})
	expect.Equal(t, "the modes", []schema.Mode{options.Stampings[0].Mode, options.Stampings[2].Mode},
		[]schema.Mode{schema.ModeCyclic, schema.ModeOnChange})
}

func TestNoEvidenceChangesADeclaredMode(t *testing.T) {
	s := startScriptedSource(Options{Stampings: []Stamping{
		{Mode: schema.ModeCyclic, IsDeclared: true, Period: 100 * time.Millisecond},
		{Mode: schema.ModeOnChange, IsDeclared: true}, {},
	}})
	s.runUntil(20_000, func(timeMs int64) {
		if s.addChange(2, timeMs, timeMs); timeMs < 5000 {
			s.addChange(1, timeMs, 0)
		} else if timeMs == 10_000 {
			s.addChange(0, timeMs, 1)
		}
	})
	expect.Equal(t, "the samples of the cyclic channel", s.sampleTimesMs[0], []int64{10_000})
	s.checkFresh(t, 1)
}

func TestNothingIsHeldWhileTheHeartbeatKeepsItsValue(t *testing.T) {
	s := startScriptedSource(Options{HeartbeatChannel: 1, HeartbeatTimeout: 1500 * time.Millisecond})
	s.runUntil(30_000, func(timeMs int64) {
		// The server restamps the heartbeat, and another tag changes, also while the controller is stopped.
		if s.addChange(0, timeMs, timeMs); timeMs > 10_000 && timeMs < 20_000 {
			s.addChange(1, timeMs, 10)
		} else {
			s.addChange(1, timeMs, timeMs/1000)
		}
		s.checkFresh(t, 0)
	})
	expect.Equal(t, "the numbers of samples before the first beat, before the stop, in it and after it",
		[]int{
			s.countSamples(2, 0, 1000), s.countSamples(2, 1000, 11_501), s.countSamples(2, 11_501, 20_000),
			s.countSamples(2, 20_000, 29_000),
		}, []int{0, 106, 0, 90})
}
