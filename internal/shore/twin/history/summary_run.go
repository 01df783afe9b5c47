package history

// hasRun reports whether s.run is valid. Summaries from before that field lack it.
func (s *Summary) hasRun() bool { return s.flags&summaryHasRun != 0 }

// getBoundary returns the sample that s.run leaves out, if there is one.
func (s *Summary) getBoundary() (Point, bool) {
	return Point{s.firstMs, s.boundaryValue, s.boundaryBound}, s.flags&summaryHasBoundary != 0
}

// addToRun includes a good sample, before the counts do.
func (s *Summary) addToRun(p Point) {
	if p.TimeMs == s.firstMs {
		if s.getCount() == 0 && p.TimeMs%minuteMs == 0 {
			s.boundaryValue, s.boundaryBound = p.Value, p.Bound
			s.flags |= summaryHasBoundary
			return
		}
		if boundary, found := s.getBoundary(); found {
			// The boundary must be the only good sample of its time.
			s.run.addPoint(boundary)
			s.boundaryValue, s.boundaryBound = 0, 0
			s.flags &^= summaryHasBoundary
		}
	}
	s.run.addPoint(p)
}

// getExtremes returns the extremes of all good samples.
func (s *Summary) getExtremes() (minimum, maximum float64) {
	if s.held.weight == 0 {
		return s.last.minimum, s.last.maximum
	}
	minimum, maximum = s.held.minimum, s.held.maximum
	if s.last.weight != 0 {
		widenInterval(&minimum, &maximum, s.last.minimum, s.last.maximum)
	}
	return minimum, maximum
}

// deriveRun returns what a Summary without a run tells of one: the count and the extremes, and the
// last sample if it is good and alone at its time. The times are those of all samples, good or bad.
func (s *Summary) deriveRun() run {
	derived := run{
		count: s.goodCount, first: Point{TimeMs: s.firstMs}, maxBound: s.maxBound,
		last: Point{s.lastMs, s.last.minimum, s.last.boundSum / sumScale},
	}
	derived.minimum, derived.maximum = s.getExtremes()
	return derived
}

// getFirstGood returns the first good sample of a Summary that has one, and a run.
func (s *Summary) getFirstGood() Point {
	if boundary, found := s.getBoundary(); found {
		return boundary
	}
	return s.run.first
}

// getLastGood returns the last good sample of a Summary that has one, and a run.
func (s *Summary) getLastGood() Point {
	if s.run.count == 0 {
		return s.getFirstGood()
	}
	return s.run.last
}

// getGoodRun returns the run of all good samples of a Summary that has one, and a run.
func (s *Summary) getGoodRun() (all run) {
	if boundary, found := s.getBoundary(); found {
		all = newRun(boundary)
	}
	if s.run.count > 0 {
		all.add(&s.run)
	}
	return all
}
