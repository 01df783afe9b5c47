package sitemetrics

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

func (e emitter) emitFleetHealth(health *apiv1.GetFleetHealthResponse, alarms *alarm.View) {
	for _, gateway := range health.Gateways {
		e.withLabel("gateway", gateway.Gateway).emitFlag("gateway_reporting",
			"Whether a planned or known gateway has reported in the last 15 s.", gateway.Reporting)
		e.withLabel("node", gateway.Gateway).emitRevision(gateway.Revision)
	}
	for _, device := range health.Devices {
		e.withLabel("device", device.Device).emitDevice(device)
		e.withLabel("device", device.Device).emitFlag("device_out_of_service", "Whether the device is out of service.",
			alarms.FindOutOfService(device.Device).UntilMs != 0)
		e.withLabel("node", device.Device).emitRevision(device.Revision)
	}
}

func (e emitter) emitDevice(device *apiv1.DeviceHealth) {
	e.emitFlag("device_connected", "Whether a planned or known device is connected.",
		device.State == apiv1.ConnectionState_CONNECTION_STATE_CONNECTED)
	if device.State == apiv1.ConnectionState_CONNECTION_STATE_PLANNED {
		return
	}
	e.withLabel("version", device.Version).withLabel("channel_list", device.ChannelList).emitGauge("device_info",
		"The device's version and the hash of its channel list.", 1)
	if device.LastHeard != nil {
		e.emitGauge("device_last_heard_age_seconds", "Time since shore saved a message of the device.",
			device.LastHeard.AsDuration().Seconds())
	}
	e.emitFlag("device_source_error", "Whether the device cannot read its source.", device.SourceError != "")
	e.emitGauge("device_channels_without_data", "Channels that the source does not deliver.",
		float64(device.ChannelsWithoutDataCount))
	e.emitGauge("device_clock_skew_seconds", "The device's wall clock minus cluster time.",
		device.ClockSkew.AsDuration().Seconds())
	e.emitGauge("device_spool_fill_ratio", "The share of the spool's size or retention that unsaved rows take.",
		float64(device.SpoolFillPercent)/100)
	e.emitGauge("device_pending_rows", "Rows that wait for backfill.", float64(device.RowsPending))
	e.emitGauge("device_lost_rows", "Unsaved rows that the spool has lost.", float64(device.RowsLost))
	e.emitGauge("device_source_losses", "Lost or invalid messages, and queue overflows, of the device's source.",
		float64(device.SourceLosses))
	e.emitGauge("device_corrected_samples", "Late changes that have disputed held samples.",
		float64(device.CorrectedSamples))
	e.emitGauge("device_resolution_saving_ratio",
		"The share of the device's payload that a time resolution would save, or 0 unless that is most of it.",
		float64(device.ResolutionSavingPercent)/100)
	e.emitGauge("device_payload_bytes_per_second", "The device's saved payload.", float64(device.BitsPerSecond)/8)
}

func (e emitter) emitRevision(revision *apiv1.NodeRevision) {
	if revision != nil {
		e.emitFlag("node_differs_from_plan",
			"Whether a gateway or a device runs other settings than those of its site's revision.",
			revision.Difference != "")
		e.emitFlag("node_duplicate_key", "Whether two machines have used a credential of the node.",
			revision.GetRotation().GetDuplicate() || revision.RevokedCopy)
	}
}
