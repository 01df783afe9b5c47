package twin

import (
	"sync"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// A new device sends its keyframes at least a round trip of the link after its acceptance. Its
// decoders are built during that time, because their page faults would otherwise delay the first
// values of a fleet by up to seconds. No result depends on whether a decoder was a spare.

// spareDecoder builds an unused decoder at its first call, on any goroutine.
type spareDecoder func() *codec.Decoder

// addSpareDecoders gives each lane of the device's new channel list a spare.
func (e *entry) addSpareDecoders(device *deviceState) {
	for priority := range device.lanes {
		var spare spareDecoder
		if channels := device.info.Schema.Lanes[priority].Channels; len(channels) > 0 {
			spare = sync.OnceValue(func() *codec.Decoder { return codec.AllocateDecoder(channels) })
			e.spareDecoders = append(e.spareDecoders, spare)
		}
		device.lanes[priority].spareDecoder = spare
	}
}

// buildSpareDecoders builds the entry's spares in the background.
func (i *ingester) buildSpareDecoders() {
	if spares := i.entry.spareDecoders; len(spares) > 0 && len(i.workers) > 1 {
		go func() {
			for _, build := range spares {
				build()
			}
		}()
	}
}

// newDecoder returns the decoder of a new segment, which is the lane's spare if that fits.
func (d *deviceState) newDecoder(channels *schema.Schema, priority schema.Priority, identity uint64) *codec.Decoder {
	getSpare := d.lanes[priority].spareDecoder
	if getSpare == nil || channels != d.info.Schema {
		return codec.NewDecoder(channels.Lanes[priority].Channels, identity)
	}
	d.lanes[priority].spareDecoder = nil
	decoder := getSpare()
	decoder.StartSegment(identity)
	return decoder
}
