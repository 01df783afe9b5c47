package twin

import (
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// rateWindowMs is the length of the windows in which a device's payload is counted.
const rateWindowMs = 10_000

// deviceHealth is the replicated part of a device's health.
type deviceHealth struct {
	protocol.Health
	// gateway is the one that last reported the device as connected, or empty after its disconnection.
	gateway string
	// heardMs is the cluster time of the device's last message, or 0.
	heardMs int64
}

// rateMeter counts bytes in the window with the number window and in the one before. Snapshots omit it.
type rateMeter struct {
	window, byteCount, previousByteCount int64
}

// DeviceHealth is what a site knows of one device's condition.
type DeviceHealth struct {
	Name string
	protocol.Health
	// Gateway is the one that last reported the device as connected, or empty after its disconnection.
	Gateway string
	// HeardMs is the cluster time of its last message, or 0.
	HeardMs       int64
	BitsPerSecond uint64
	// Refusal is why its last registration was refused, unless one was accepted.
	Refusal string
}

func (m *rateMeter) advance(timeMs int64) {
	switch window := timeMs / rateWindowMs; {
	case window == m.window+1:
		*m = rateMeter{window: window, previousByteCount: m.byteCount}
	case window > m.window:
		*m = rateMeter{window: window}
	}
}

// noteMessage accounts for a message with byteCount bytes of payload at cluster time timeMs.
func (d *deviceState) noteMessage(timeMs int64, byteCount int) {
	d.health.heardMs = timeMs
	d.rate.advance(timeMs)
	d.rate.byteCount += int64(byteCount)
}

// applyHealthChanges applies the changes of a gateway's report.
func (c *controller) applyHealthChanges(gateway string, changes []protocol.HealthChange) {
	for _, change := range changes {
		if change.Device == "" {
			for _, device := range c.devices {
				device.health.disconnectFrom(gateway)
			}
			c.entry.changed = append(c.entry.changed, c.devices...)
			continue
		}
		// A report can pass the device's registration.
		if c.deviceByName[change.Device] == nil {
			if schema.ValidateName(change.Device) != nil || len(c.devices) >= maxDeviceCount {
				continue
			}
			c.addDevice(newDeviceState(change.Device))
		}
		device := c.deviceByName[change.Device]
		device.health.applyChange(gateway, &change)
		c.entry.changed = append(c.entry.changed, device)
	}
}

func (h *deviceHealth) applyChange(gateway string, change *protocol.HealthChange) {
	switch {
	case change.Fields == 0:
		h.disconnectFrom(gateway)
	case change.Fields&protocol.FieldConnection != 0:
		h.gateway, h.Health = gateway, protocol.Health{}
		h.Merge(&change.Health, change.Fields)
	case change.Fields == protocol.FieldRowsPending && h.gateway != "" && h.gateway != gateway:
		// This can be the last report of a gateway that the device has left.
	default:
		h.gateway = gateway
		h.Merge(&change.Health, change.Fields)
	}
}

// disconnectFrom has no effect if the device has moved to another gateway.
func (h *deviceHealth) disconnectFrom(gateway string) {
	if h.gateway == gateway {
		h.gateway = ""
	}
}

func (h *deviceHealth) appendState(dst []byte) []byte {
	return appendTimes(wire.AppendString(h.AppendFields(dst, protocol.AllHealthFields), h.gateway), h.heardMs)
}

func (h *deviceHealth) readState(reader *wire.Reader, version uint8) {
	fields := protocol.AllHealthFields
	if version <= secondReleaseVersion {
		fields &^= protocol.FieldSampling
	}
	h.ReadFields(reader, fields)
	h.gateway, h.heardMs = reader.ReadString(), reader.ReadVarint()
}

// ListDeviceHealth returns the health of each device that the site has heard of and has not removed, at cluster
// time nowMs.
func (q *querier) ListDeviceHealth(nowMs int64) []DeviceHealth {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	list := make([]DeviceHealth, 0, len(q.devices))
	for _, device := range q.devices {
		if device.isRemoved {
			continue
		}
		rate := device.rate
		rate.advance(nowMs)
		health := DeviceHealth{
			Name: device.name, Health: device.health.Health, Gateway: device.health.gateway,
			HeardMs: device.health.heardMs, BitsPerSecond: uint64(rate.previousByteCount * 8 * 1000 / rateWindowMs),
		}
		if device.info == nil {
			health.Refusal = device.refusal.Reason
		}
		list = append(list, health)
	}
	return list
}

// CountDevicesConnectedSince counts the devices, removed and refused ones too, that a gateway last reported as
// connected or that sent a message after cluster time timeMs.
func (q *querier) CountDevicesConnectedSince(timeMs int64) (count uint64) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	for _, device := range q.devices {
		if device.health.gateway != "" || device.health.heardMs > timeMs {
			count++
		}
	}
	return count
}
