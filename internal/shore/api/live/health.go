package live

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// silenceTimeoutMs is the age from which a message or a gateway's report shows no connection.
	silenceTimeoutMs      = 15_000
	maxListedChannelCount = 20
	channelListHashSize   = 4
	// problemSpoolFillPercent is that of the alert TwinsyncDeviceSpoolFilling.
	problemSpoolFillPercent = 50
)

// GetFleetHealth returns the health of the site's devices and gateways, and of those that are only planned.
func (s *Site) GetFleetHealth() (*apiv1.GetFleetHealthResponse, error) {
	plan := s.Twin.GetConfig()
	summaries, err := s.SummarizeDevices()
	if err != nil {
		return nil, err
	}
	nowMs, err := s.GetNowMs()
	if err != nil {
		return nil, err
	}
	isReporting := map[string]bool{}
	for _, name := range plan.Gateways {
		isReporting[name] = false
	}
	for _, gateway := range s.Twin.GetStatus().Gateways {
		// A silent gateway that is not in the plan has left it.
		if nowMs-gateway.ReceivedMs < silenceTimeoutMs {
			isReporting[gateway.Name] = true
		}
	}
	devices := map[string]*apiv1.DeviceHealth{}
	for _, name := range plan.ListDeviceNames() {
		devices[name] = &apiv1.DeviceHealth{
			Device: name, State: apiv1.ConnectionState_CONNECTION_STATE_PLANNED, Problems: []string{"never connected"},
		}
	}
	summaryByName := map[string]*DeviceSummary{}
	for index := range summaries {
		summaryByName[summaries[index].name] = &summaries[index]
	}
	for _, health := range s.Twin.ListDeviceHealth(nowMs) {
		devices[health.Name] = convertHealth(&health, summaryByName[health.Name], isReporting[health.Gateway], nowMs)
	}
	response := &apiv1.GetFleetHealthResponse{}
	for _, name := range slices.Sorted(maps.Keys(devices)) {
		devices[name].Site, response.Devices = s.Name, append(response.Devices, devices[name])
	}
	for _, name := range slices.Sorted(maps.Keys(isReporting)) {
		response.Gateways = append(response.Gateways,
			&apiv1.GatewayHealth{Site: s.Name, Gateway: name, Reporting: isReporting[name]})
	}
	s.addRevisions(response, plan)
	return response, nil
}

// convertHealth takes a nil summary for a device without a channel list. hasGateway means that a gateway that
// still reports has the device's connection, which is the only evidence for a device whose lanes are all shed.
func convertHealth(
	health *twin.DeviceHealth, summary *DeviceSummary, hasGateway bool, nowMs int64,
) *apiv1.DeviceHealth {
	message := &apiv1.DeviceHealth{
		Device:           health.Name,
		State:            apiv1.ConnectionState_CONNECTION_STATE_DISCONNECTED,
		BitsPerSecond:    health.BitsPerSecond,
		Version:          health.Version,
		SourceError:      health.SourceError,
		ClockSkew:        durationpb.New(time.Duration(health.ClockSkewS) * time.Second),
		SpoolFillPercent: uint32(min(health.SpoolFillPercent, 100)),
		RowsPending:      health.RowsPending,
		RowsLost:         health.RowsLost,
		CorrectedSamples: health.CorrectedSampleCount,
		SourceLosses:     health.SourceLossCount,
	}
	if resolutionMs := min(health.AdvisedResolutionMs, math.MaxInt32); resolutionMs > 0 {
		message.AdvisedTimeResolution = durationpb.New(time.Duration(resolutionMs) * time.Millisecond)
		message.ResolutionSavingPercent = uint32(min(health.ResolutionSavingPercent, 100))
	}
	if health.HeardMs != 0 {
		message.LastHeard = convert.Age(max(nowMs, health.HeardMs), health.HeardMs)
	}
	if hasGateway || nowMs-health.HeardMs < silenceTimeoutMs {
		message.State = apiv1.ConnectionState_CONNECTION_STATE_CONNECTED
	}
	if summary != nil {
		message.ChannelList = hex.EncodeToString(summary.schema.Hash[:channelListHashSize])
		message.ChannelCount = uint32(len(summary.schema.Channels))
	}
	if summary != nil && message.State == apiv1.ConnectionState_CONNECTION_STATE_CONNECTED {
		names := summary.channelsWithoutData
		message.ChannelsWithoutDataCount = uint32(len(names))
		message.ChannelsWithoutData = names[:min(len(names), maxListedChannelCount)]
	}
	message.Problems = listProblems(message, health.Refusal)
	return message
}

func listProblems(health *apiv1.DeviceHealth, refusal string) (problems []string) {
	if health.State == apiv1.ConnectionState_CONNECTION_STATE_DISCONNECTED {
		problems = append(problems, "disconnected")
	}
	if refusal != "" {
		problems = append(problems, "refused: "+refusal)
	}
	if health.SourceError != "" {
		problems = append(problems, "source error: "+health.SourceError)
	}
	if count, names := int(health.ChannelsWithoutDataCount), health.ChannelsWithoutData; count > len(names) {
		problems = append(problems, fmt.Sprintf("no data on %d channels", count))
	} else if count > 0 {
		problems = append(problems, "no data on "+strings.Join(names, ", "))
	}
	if skew := health.ClockSkew.AsDuration(); skew.Abs() > clock.MaxSkew {
		problems = append(problems, fmt.Sprintf("clock skew of %v", skew))
	}
	if health.SpoolFillPercent >= problemSpoolFillPercent {
		problems = append(problems, fmt.Sprintf("spool %d%% full", health.SpoolFillPercent))
	}
	if health.AdvisedTimeResolution != nil {
		problems = append(problems, fmt.Sprintf(
			"timestamps take most of its bits: a time_resolution of %v would save %d%%",
			health.AdvisedTimeResolution.AsDuration(), health.ResolutionSavingPercent))
	}
	return problems
}

// isWithoutData reports whether the source does not deliver a stream. One that a link outage makes stale counts
// only after its device is disconnected.
func (s *Site) isWithoutData(value *StreamValue, nowMs int64) bool {
	return value.Quality == schema.NoData || !value.Shed && s.isStale(value, nowMs-silenceTimeoutMs)
}
