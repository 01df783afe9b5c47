package query

import (
	"context"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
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
	devices, err := s.listHistoryDevices(t)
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
		writer.send = func(chunks []*apiv1.Chunk, share float64) error {
			return send(&apiv1.StreamHistoryResponse{
				Device: device.name, Chunks: chunks, Progress: (float64(index) + share) / float64(len(devices)),
			})
		}
		if err := s.streamDevice(ctx, &writer); err != nil {
			return err
		}
		if err := writer.send(writer.chunks, 1); err != nil {
			return err
		}
	}
	return nil
}

// streamDevice sends all of a device's history but the last message. While the client is stalled and
// another stream waits, the scan gives up its slot and its decoded samples.
func (s *Site) streamDevice(ctx context.Context, writer *chunkWriter) error {
	slots := s.Admission.StreamScans
	// release is nil after a failed acquire.
	release, err := slots.Acquire(ctx, s.Name, 1, admission.RequestTimeout)
	if err != nil {
		return err
	}
	defer func() {
		if release != nil {
			release()
		}
	}()
	return s.Twin.ReadHistory(s.Admission.NewScanContext(ctx), writer.device.newQuery(writer.span),
		func(page history.Page) error {
			if writer.addPage(page); writer.sampleCount < historyMessageSize &&
				clock.Now()-writer.sentAt < historyFlushInterval {
				return nil
			}
			result, isStalled := slots.StartWrite(s.Name, scanStallTimeout, writer.flush)
			if !isStalled {
				return <-result
			}
			return &history.Pause{Wait: func() (err error) {
				release()
				if release, err = nil, <-result; err == nil {
					release, err = slots.Acquire(ctx, s.Name, 1, admission.RequestTimeout)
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
	for samples, isFirst := page.Samples, true; isFirst || len(samples) > 0; isFirst = false {
		chunk := &apiv1.Chunk{
			Channel: w.device.channels[page.Channel], Unit: w.device.units[page.Channel], Kind: apiv1.Kind_KIND_FLOAT,
		}
		count := fillChunk(chunk, samples)
		if count > 0 {
			w.reachedMs[page.Channel] = samples[count-1].TimeMs - w.span.FromMs
		}
		// A gap travels with the sample that follows it, so that a reader can merge them by time.
		for samples = samples[count:]; len(page.Gaps) > 0 &&
			(len(samples) == 0 || page.Gaps[0].ToMs-w.span.FromMs <= w.reachedMs[page.Channel]); {
			chunk.Gaps, page.Gaps = append(chunk.Gaps, convert.Gap(page.Gaps[0])), page.Gaps[1:]
		}
		w.chunks, w.sampleCount = append(w.chunks, chunk), w.sampleCount+count+len(chunk.Gaps)
	}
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

// fillChunk takes the leading samples that have one Kind and returns their number.
func fillChunk(chunk *apiv1.Chunk, samples []history.Sample) int {
	if len(samples) == 0 {
		return 0
	}
	first := samples[0]
	if index := slices.IndexFunc(samples, func(sample history.Sample) bool {
		return sample.Kind != first.Kind
	}); index >= 0 {
		samples = samples[:index]
	}
	chunk.Kind, chunk.Bounds = convert.Kind(first.Kind), []float64{first.Bound}
	chunk.TimeDeltas = make([]int64, len(samples))
	chunk.Qualities = make([]byte, len(samples))
	chunk.Values = make([]uint64, len(samples))
	previousMs, hasOneBound := int64(0), true
	for index, sample := range samples {
		chunk.TimeDeltas[index] = sample.TimeMs - previousMs
		chunk.Qualities[index] = byte(sample.Quality)
		chunk.Values[index] = uint64(sample.Value)
		previousMs, hasOneBound = sample.TimeMs, hasOneBound && sample.Bound == first.Bound
	}
	for index := 1; !hasOneBound && index < len(samples); index++ {
		chunk.Bounds = append(chunk.Bounds, samples[index].Bound)
	}
	return len(samples)
}
