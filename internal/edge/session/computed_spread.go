package session

// A spread is steady from minSteadyScore on. maxSteadyScore limits how many other scans it outlasts.
const minSteadyScore, maxSteadyScore = 2, 8

// steadySpread is the time between the first and the last sample of most recent scans. An extra sample disturbs the
// spacings and the presence of the inputs, but not that.
type steadySpread struct {
	spreadMs int64
	// score rises with each scan that has spreadMs, within a quarter, and falls with each other one.
	score int
}

func (s *steadySpread) addScan(spreadMs int64) {
	if s.score == 0 {
		s.spreadMs = spreadMs
	}
	if spreadMs > 0 && 4*getMagnitude(spreadMs-s.spreadMs) <= s.spreadMs {
		s.score = min(s.score+1, maxSteadyScore)
	} else {
		s.score = max(s.score-1, 0)
	}
}

// covers reports whether two samples that are distanceMs apart fit in one such scan.
func (s *steadySpread) covers(distanceMs int64) bool {
	return s.score >= minSteadyScore && distanceMs < maxScanSpreadMs && 4*distanceMs <= 5*s.spreadMs
}
