package device

import "time"

// SetSourceError tells operators on shore why the device gets no readings, until a call with nil clears it.
// The first 160 bytes of the text are sent.
func (d *Device) SetSourceError(err error) {
	text := ""
	if err != nil {
		text = err.Error()
	}
	d.update(func(time.Duration) { d.sender.SetSourceError(text) })
}

// AddCorrectedSamples tells operators on shore of count more samples that repeated a held value, which the source
// has contradicted afterwards.
func (d *Device) AddCorrectedSamples(count uint64) {
	d.update(func(time.Duration) { d.sender.AddCorrectedSamples(count) })
}

// AddSourceLosses tells operators on shore of count more messages or overflows of the source whose readings cannot be
// written.
func (d *Device) AddSourceLosses(count uint64) {
	d.update(func(time.Duration) { d.sender.AddSourceLosses(count) })
}

// SetResolutionAdvice tells operators on shore that timestamps take most of the device's bits, and that resolution
// would save savingPercent of them. A call with zeros clears it.
func (d *Device) SetResolutionAdvice(resolution time.Duration, savingPercent uint64) {
	d.update(func(time.Duration) { d.sender.SetResolutionAdvice(resolution, savingPercent) })
}
