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
