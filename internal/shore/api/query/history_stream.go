package query

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// A history message is sent at historyMessageSize samples, or after historyFlushInterval, which
// is well below the silence at which a client gives up.
const (
	historyMessageSize   = 32_768
	historyFlushInterval = failover.QueryTimeout / 10
)

// scanStallTimeout is how long one message can block before its stream yields its scan to another.
// It exceeds the time to decode the current spans again.
const scanStallTimeout = 100 * time.Millisecond

// StreamHistory sends the history of t's streams, device after device.
func (s *Site) StreamHistory(
	ctx context.Context, t *selection.Target, request *apiv1.StreamHistoryRequest,
	send func(*apiv1.StreamHistoryResponse) error,
) error {
	span, err := s.PrepareQuery(ctx, request.From, request.To)
	if err != nil {
		return err
	}
	sender := startHistorySender(s.Replica, request.FirstDevice, send)
	defer sender.stop()
	devices, err := s.listHistoryDevices(t, span)
	if err != nil {
		return err
	}
	for index, device := range devices {
		if device.name < request.FirstDevice {
			continue
		}
		writer := chunkWriter{
			device: &device, span: span, reachedMs: make([]int64, len(device.channels)), sentAt: clock.Now(),
		}
		sender.position.Store(&apiv1.StreamHistoryResponse{
			Device: device.name, Progress: float64(index) / float64(len(devices)),
		})
		writer.send = func(chunks []*apiv1.Chunk, share float64) error {
			return sender.sendMessage(&apiv1.StreamHistoryResponse{
				Device: device.name, Chunks: chunks, Progress: (float64(index) + share) / float64(len(devices)),
			})
		}
		if err := s.streamDevice(ctx, &writer, sender); err != nil {
			return err
		}
		if err := writer.send(writer.chunks, 1); err != nil {
			return err
		}
	}
	return nil
}

// streamDevice sends all of a device's history but the last message. If another stream waits, the scan gives up
// its slot and its decoded samples when the client is stalled, or its token starves another. It keeps them otherwise,
// because each pause costs a decode of the current spans.
func (s *Site) streamDevice(ctx context.Context, writer *chunkWriter, sender *historySender) error {
	slots := s.Admission.StreamScans
	acquireSlot := func() (func(), error) {
		sender.isQueued.Store(true)
		defer sender.isQueued.Store(false)
		return slots.Acquire(ctx, s.Name, 1, admission.RequestTimeout)
	}
	// release is nil after a failed acquire.
	release, err := acquireSlot()
	if err != nil {
		return err
	}
	defer func() {
		if release != nil {
			release()
		}
	}()
	scanCtx := s.Admission.NewScanContext(ctx, sender.reportProgress)
	return s.Twin.ReadHistory(scanCtx, writer.device.newQuery(writer.span),
		func(page history.Page) error {
			writer.addPage(page)
			if writer.sampleCount < historyMessageSize && clock.Now()-writer.sentAt < historyFlushInterval {
				return nil
			}
			result, isStalled := slots.StartWrite(s.Name, scanStallTimeout, writer.flush)
			if !isStalled && !slots.IsStarvingOtherToken(ctx, s.Name) {
				return <-result
			}
			return &history.Pause{Wait: func() (err error) {
				release()
				release = nil
				err = <-result
				if err == nil {
					release, err = acquireSlot()
				}
				return err
			}}
		})
}

// chunkWriter collects one device's history into messages.
type chunkWriter struct {
	device *historyDevice
	span   TimeRange
	// send takes chunks and the share of the device that is complete with them.
	send func(chunks []*apiv1.Chunk, share float64) error

	chunks      []*apiv1.Chunk
	sampleCount int
	sentAt      time.Duration
	// reachedMs holds how far into span each channel has come.
	reachedMs []int64
}

func (w *chunkWriter) addPage(page history.Page) {
	chunk := &apiv1.Chunk{
		Channel: w.device.channels[page.Channel], Unit: page.Definition.Unit, Kind: convert.Kind(page.Definition.Kind),
		TimeResolution: convert.TimeResolution(page.Definition),
	}
	if count := len(page.Samples); count > 0 {
		fillChunk(chunk, page.Samples)
		w.reachedMs[page.Channel] = page.Samples[count-1].TimeMs - w.span.FromMs
	}
	for _, gap := range page.Gaps {
		chunk.Gaps = append(chunk.Gaps, convert.Gap(gap))
	}
	w.chunks = append(w.chunks, chunk)
	w.sampleCount += len(page.Samples) + len(page.Gaps)
}

func (w *chunkWriter) flush() error {
	share := 0.0
	for _, reachedMs := range w.reachedMs {
		share += float64(reachedMs) / float64(w.span.ToMs-w.span.FromMs) / float64(len(w.reachedMs))
	}
	err := w.send(w.chunks, share)
	w.chunks = nil
	w.sampleCount = 0
	w.sentAt = clock.Now()
	return err
}

func fillChunk(chunk *apiv1.Chunk, samples []history.Sample) {
	first := samples[0]
	chunk.Bounds = []float64{first.Bound}
	chunk.TimeDeltas = make([]int64, len(samples))
	chunk.Qualities = make([]byte, len(samples))
	chunk.Values = make([]uint64, len(samples))
	setFlag := func(flags *[]bool, index int) {
		if *flags == nil {
			*flags = make([]bool, len(samples))
		}
		(*flags)[index] = true
	}
	previousMs, hasOneBound := int64(0), true
	for index, sample := range samples {
		chunk.TimeDeltas[index] = sample.TimeMs - previousMs
		chunk.Qualities[index] = byte(sample.Quality.GetReported())
		chunk.Values[index] = uint64(sample.Value)
		if sample.Quality.GetReported() == schema.Disputed {
			chunk.Qualities[index] = byte(schema.NoData)
			setFlag(&chunk.Disputed, index)
		}
		if sample.Quality.IsHeld() {
			setFlag(&chunk.Held, index)
		}
		if sample.IsTimeEstimated {
			setFlag(&chunk.TimesEstimated, index)
		}
		previousMs, hasOneBound = sample.TimeMs, hasOneBound && sample.Bound == first.Bound
	}
	for index := 1; !hasOneBound && index < len(samples); index++ {
		chunk.Bounds = append(chunk.Bounds, samples[index].Bound)
	}
}
