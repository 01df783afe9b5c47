package workload

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// The ways in which readings reach a device.
const (
	// DeliveryRows writes each row at its time.
	DeliveryRows = "rows"
	// DeliveryOnChange passes only the changed readings, tag by tag, through the production assembler.
	DeliveryOnChange = "on-change"
)

// Delivery says how readings reach the devices. It does not change the readings.
type Delivery struct {
	// Mode is DeliveryRows, the default, or DeliveryOnChange.
	Mode string
	// TimeResolution is the source's time_resolution. It needs DeliveryOnChange.
	TimeResolution time.Duration
}

func (d *Delivery) complete() error {
	d.Mode = cmp.Or(d.Mode, DeliveryRows)
	switch {
	case d.Mode != DeliveryRows && d.Mode != DeliveryOnChange:
		return fmt.Errorf("delivery %q is not %s or %s", d.Mode, DeliveryRows, DeliveryOnChange)
	case d.TimeResolution != 0 && d.Mode != DeliveryOnChange:
		return fmt.Errorf("a time resolution needs the delivery %s", DeliveryOnChange)
	}
	return schema.ValidateTimeResolution(d.TimeResolution)
}

// setTimeResolution gives every channel of devices the resolution.
func setTimeResolution(devices []Device, resolution time.Duration) {
	for index := range devices {
		device := &devices[index]
		device.Channels = slices.Clone(device.Channels)
		for channel := range device.Channels {
			device.Channels[channel].TimeResolution = resolution
		}
	}
}

// DeliveryReport is the part of a result that says how its readings arrived.
type DeliveryReport struct {
	Delivery         string `json:"delivery"`
	TimeResolutionMs int64  `json:"time_resolution_ms"`
}

// GetReport returns d for a result.
func (d Delivery) GetReport() DeliveryReport {
	return DeliveryReport{d.Mode, d.TimeResolution.Milliseconds()}
}

// Describe returns a phrase for a person.
func (r DeliveryReport) Describe() string {
	switch {
	case r.TimeResolutionMs != 0:
		return fmt.Sprintf("on change with a time resolution of %d ms", r.TimeResolutionMs)
	case r.Delivery == DeliveryOnChange:
		return "on change"
	}
	return "as rows"
}
