// Package sitemetrics exports the state of a node's replicas to Prometheus.
package sitemetrics

import (
	"maps"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// Prefix starts the name of every metric of a twin node.
const Prefix = "twinsync_"

// Collector reports this node's replicas at each scrape, without a barrier.
type Collector struct {
	ListSites func() []*live.Site
	GetHealth func(*live.Site) (*apiv1.GetFleetHealthResponse, error)
}

// Describe leaves the collector unchecked, because its sites change.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(output chan<- prometheus.Metric) {
	for _, local := range c.ListSites() {
		e, status := emitter{output, prometheus.Labels{"site": local.Name}}, local.GetStatus()
		e.emitStatus(status)
		e.emitLossAge(local.Twin.GetStatus())
		for _, gateway := range status.Gateways {
			e.withLabel("gateway", gateway.Name).emitGateway(gateway)
		}
		if status.GatewayTotals != nil {
			e.emitGatewayTotals(status.GatewayTotals)
		}
		for _, link := range status.Links {
			e.withLabel("link", link.Name).emitLink(link)
		}
		for _, model := range status.Models {
			e.withLabel("channel_list", model.ChannelList).emitModel(model)
		}
		alarms := local.Twin.GetAlarms()
		if summaries, err := local.SummarizeDevices(); err == nil {
			e.emitStreams(summaries, alarms)
		}
		if health, err := c.GetHealth(local); err == nil {
			e.emitFleetHealth(health, alarms)
		}
	}
}

// emitter sends metrics with a fixed set of labels.
type emitter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (e emitter) withLabel(name, value string) emitter {
	labels := maps.Clone(e.labels)
	labels[name] = value
	return emitter{e.output, labels}
}

func (e emitter) emit(kind prometheus.ValueType, name, help string, value float64) {
	description := prometheus.NewDesc(Prefix+name, help, nil, e.labels)
	metric, err := prometheus.NewConstMetric(description, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	e.output <- metric
}

func (e emitter) emitGauge(name, help string, value float64) {
	e.emit(prometheus.GaugeValue, name, help, value)
}

func (e emitter) emitFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	e.emitGauge(name, help, value)
}

func (e emitter) emitStatus(status *apiv1.SiteStatus) {
	replica := status.Replica
	e.emitFlag("replica_ready", "Whether this replica serves reads.", replica.GetReady())
	e.emitFlag("replica_leader", "Whether this replica leads its Raft group.",
		replica.GetLeader() != "" && replica.GetLeader() == replica.GetNode())
	e.emitGauge("replica_term", "The Raft term.", float64(replica.GetTerm()))
	e.emitGauge("replica_commit_index", "The highest committed log index.", float64(replica.GetCommitIndex()))
	e.emitGauge("replica_applied_index", "The highest applied log index.", float64(replica.GetAppliedIndex()))
	e.emitGauge("replica_verified_index", "The highest log index that a peer has verified.",
		float64(replica.GetVerifiedIndex()))
	e.emit(prometheus.CounterValue, "replica_outvoted_total", "States that two peers have contradicted.",
		float64(replica.GetOutvotedCount()))
	if offset := replica.GetClockOffset(); offset != nil {
		e.emitGauge("replica_clock_offset_seconds", "This node's wall clock minus cluster time.",
			offset.AsDuration().Seconds())
	}
	for _, twin := range replica.GetMissingTwins() {
		e.withLabel("twin", twin).emitGauge("missing_twin", "1 for a twin whose replica is not a ready voter.", 1)
	}
	for _, path := range replica.GetBrokenPaths() {
		e.withLabel("source", path.Source).withLabel("twin", path.Twin).emitGauge("broken_path",
			"1 for a running twin that a gateway or twin does not reach, although it reaches another.", 1)
	}
	e.emitGauge("incompatible_gateways", "Gateways that this node refuses for their protocol version.",
		float64(len(replica.GetIncompatibleGateways())))
	e.emitGauge("devices", "Registered devices.", float64(status.DeviceCount))
	counters := status.Counters.ProtoReflect()
	for index := range counters.Descriptor().Fields().Len() {
		field := counters.Descriptor().Fields().Get(index)
		e.emit(prometheus.CounterValue, string(field.Name())+"_total", "The counter "+field.JSONName()+" of GetStatus.",
			float64(counters.Get(field).Uint()))
	}
	for priority, lanes := range status.Lanes {
		e := e.withLabel("priority", schema.Priority(priority).String())
		e.emitGauge("widened_lanes", "Lanes above their nominal bounds.", float64(lanes.Widened))
		e.emitGauge("decimated_lanes", "Lanes that leave readings to backfill.", float64(lanes.Decimated))
		e.emitGauge("shed_lanes", "Lanes that send no live readings.", float64(lanes.Shed))
	}
}

// emitLossAge exports an age rather than a count, which a restart, a replay of the log or a restore would change.
func (e emitter) emitLossAge(status twin.Status) {
	seconds := math.Inf(1)
	if status.LastLossMs != 0 {
		seconds = float64(max(status.TimeMs-status.LastLossMs, 0)) / 1000
	}
	e.emitGauge("last_loss_age_seconds", "Time since a device last reported readings as lost.", seconds)
}

const bytesPerKilobit = 125

func (e emitter) emitGatewayTotals(totals *apiv1.GatewayTotals) {
	e.emitGauge("site_report_age_seconds", "Age of the oldest gateway report in the site's totals.",
		totals.Age.AsDuration().Seconds())
	e.emitGauge("site_reported_devices", "Devices in the site's totals.", float64(totals.DeviceCount))
	e.emitGauge("site_backfill_pending_rows", "Their spooled rows that wait for backfill.",
		float64(totals.BackfillPending))
	completionSeconds := 0.0
	if totals.Forecast != nil {
		completionSeconds = getSecondsOrInfinity(totals.Forecast.CompleteIn)
	}
	e.emitGauge("site_history_complete_in_seconds", "Forecast time until backfill ends, or +Inf.",
		completionSeconds)
	e.emitGauge("site_rows_lost_in_seconds", "Forecast time until a full spool drops pending rows, or +Inf.",
		getSecondsOrInfinity(totals.Forecast.GetLossIn()))
	e.emitGauge("site_capacity_bytes_per_second", "The link's estimated capacity.",
		float64(totals.CapacityKbps)*bytesPerKilobit)
	e.emitGauge("site_send_bytes_per_second", "All that the gateways with devices send.",
		float64(totals.SendKbps)*bytesPerKilobit)
}

func getSecondsOrInfinity(duration *durationpb.Duration) float64 {
	if duration == nil {
		return math.Inf(1)
	}
	return duration.AsDuration().Seconds()
}

func (e emitter) emitGateway(gateway *apiv1.Gateway) {
	e.emitGauge("gateway_report_age_seconds", "Time since the gateway's newest report.",
		gateway.Age.AsDuration().Seconds())
	e.emitGauge("gateway_devices", "Connected devices.", float64(gateway.DeviceCount))
	e.emitGauge("gateway_capacity_bytes_per_second", "The gateway's share of the link's estimated capacity.",
		float64(gateway.CapacityKbps)*bytesPerKilobit)
	e.emitGauge("gateway_send_bytes_per_second", "All that the gateway sends.",
		float64(gateway.SendKbps)*bytesPerKilobit)
	e.emitGauge("gateway_live_bytes_per_second", "What it sends without backfill and optional redundancy.",
		float64(gateway.LiveKbps)*bytesPerKilobit)
	e.emitGauge("gateway_backlog_bytes", "Live frames that wait for the link.", float64(gateway.BacklogBytes))
	e.emitGauge("gateway_backfill_pending_rows", "Spooled rows that wait for backfill.",
		float64(gateway.BackfillPending))
	e.emitGauge("gateway_spool_lost_rows", "Rows that the connected devices' spools dropped.",
		float64(gateway.SpoolLost))
	e.emitGauge("gateway_timestamps_refused_rows", "Rows whose timestamps the connected devices refused.",
		float64(gateway.TimestampsRefused))
	e.emitGauge("gateway_claimants_refused", "Connections refused because their name was in use.",
		float64(gateway.ClaimantsRefused))
}

func (e emitter) emitModel(model *apiv1.ModelStatus) {
	if model.Age != nil {
		e.emitGauge("model_age_seconds", "Time since the channel list's model was saved.",
			model.Age.AsDuration().Seconds())
	}
	e.emitGauge("model_live_lanes", "Live lanes with the channel list.", float64(model.LaneCount))
	e.emitGauge("model_used_lanes", "Live lanes whose last frame used the model.", float64(model.ModelLaneCount))
	e.emitGauge("model_training_state", "The number of the channel list's TrainingState.", float64(model.TrainingState))
}

func (e emitter) emitStreams(summaries []live.DeviceSummary, alarms *alarm.View) {
	for priority := range schema.Priority(schema.PriorityCount) {
		var total, outOfService live.StreamCounts
		for index := range summaries {
			summary := &summaries[index]
			if total.Add(summary.Lanes[priority]); alarms.FindOutOfService(summary.GetName()).UntilMs != 0 {
				outOfService.Add(summary.Lanes[priority])
			}
		}
		e := e.withLabel("priority", priority.String())
		e.emitGauge("streams", "Registered streams.", float64(total.Stale+total.Bad+total.Widened+total.Fresh))
		e.emitGauge("stale_streams", "Streams that are stale.", float64(total.Stale))
		e.emitGauge("out_of_service_stale_streams", "Stale streams of devices that are out of service.",
			float64(outOfService.Stale))
		e.emitGauge("bad_streams", "Fresh streams whose quality is not good.", float64(total.Bad))
	}
}
