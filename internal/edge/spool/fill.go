package spool

// GetFillPercent returns how near the spool is to losing rows: the share of Options.MaxBytes that pending rows
// take, or the share of Options.Retention that the oldest has used, whichever is higher.
func (s *Spool) GetFillPercent() uint64 {
	var sizeShare, ageShare float64
	for index, f := range s.files {
		var pendingCount uint64
		for _, pending := range s.pending {
			pendingCount = max(pendingCount, pending.CountWithin(f.rows))
		}
		if pendingCount == 0 {
			continue
		}
		sizeShare += float64(f.size) * float64(pendingCount) / float64(f.rows.Count()) / float64(s.options.MaxBytes)
		if index < len(s.files)-1 && !s.isRefilling() {
			ageShare = max(ageShare, float64(s.uptime-f.sealedAt)/float64(s.options.Retention))
		}
	}
	return uint64(100 * min(max(sizeShare, ageShare), 1))
}
