package source

import (
	"time"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/edge/assembler/advice"
)

// adviceInterval is the time between two measurements of what a time resolution would save.
const adviceInterval = 10 * time.Minute

// advisor is the state of those measurements. Its zero value starts one with the next scan.
type advisor struct {
	// meter is nil between two measurements.
	meter *advice.Meter
	// result receives the advice of the last meter, whose encoding must not delay a scan.
	result    chan advice.Advice
	startedAt time.Time
}

// measureScan adds scan to the current measurement, and passes on a finished one.
func (w *rowWriter) measureScan(scan *assembler.Scan) {
	a := &w.advisor
	select {
	case result := <-a.result:
		w.sink.SetResolutionAdvice(result.Resolution, result.SavingPercent)
	default:
	}
	if time.Since(a.startedAt) >= adviceInterval && a.meter == nil {
		a.startedAt = time.Now()
		if meter, err := advice.NewMeter(w.ListChannels()); err == nil { // The sink reports invalid channels.
			a.meter = meter
		}
	}
	if a.meter == nil || scan.IsLate {
		return
	}
	// A probe evaluates its meter when it ends.
	if a.meter.AddScan(&scan.RowTable); a.meter.IsFull() && w.probe == nil {
		meter, result := a.meter, make(chan advice.Advice, 1)
		a.meter, a.result = nil, result
		go func() { result <- meter.Advise() }()
	}
}
