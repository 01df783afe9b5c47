package api

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

// GetSnapshot implements TwinService.
func (s *Server) GetSnapshot(ctx context.Context, request *apiv1.GetValuesRequest) (*apiv1.GetSnapshotResponse, error) {
	targets, err := s.findValueTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetValuesRequest, apiv1.GetSnapshotResponse]{
		request: request, method: failover.Stub.GetSnapshot, answer: getSnapshot,
	}.gather(ctx, s, targets)
	if err != nil {
		return nil, err
	}
	response, deviceCount := &apiv1.GetSnapshotResponse{Sites: concatenate(responses, (*apiv1.GetSnapshotResponse).GetSites), UnavailableSites: unavailable}, 0
	for _, message := range response.Sites {
		deviceCount += len(message.Devices)
	}
	return response, checkMatched(deviceCount, targets, unavailable)
}

func getSnapshot(_ context.Context, s *site, t *target) (*apiv1.GetSnapshotResponse, error) {
	state, err := s.copySnapshot(t, false)
	if err != nil {
		return nil, err
	}
	message := &apiv1.SubscribeResponse{
		Progress: &apiv1.Progress{Site: s.name, Index: state.index, EntryTimeMs: state.timeMs, ClusterTimeMs: state.nowMs, Snapshot: true},
	}
	message.Rows = s.packSnapshot(message, packed.AppendPrefix(nil), state)
	return &apiv1.GetSnapshotResponse{Sites: []*apiv1.SubscribeResponse{message}}, nil
}

// packSnapshot adds the layouts and devices of state to message, and appends its rows to dst.
func (s *site) packSnapshot(message *apiv1.SubscribeResponse, dst []byte, state *snapshot) []byte {
	const typicalSampleSize = 20
	dst, isLayoutSent := slices.Grow(dst, typicalSampleSize*len(state.values)), map[uint32]bool{}
	for index, values := range state.iterateMembers() {
		s.describeDevice(message, isLayoutSent, state.members[index])
		dst = appendSnapshotRows(dst, state.members[index], values)
	}
	return dst
}

// describeDevice adds m to message, and its layout unless that is in isLayoutSent.
func (s *site) describeDevice(message *apiv1.SubscribeResponse, isLayoutSent map[uint32]bool, m member) {
	if !isLayoutSent[m.layoutID] {
		isLayoutSent[m.layoutID] = true
		layout := &apiv1.Layout{Id: m.layoutID}
		for _, index := range m.channels {
			channel := &m.Schema.Channels[index]
			layout.Channels = append(layout.Channels, &apiv1.Channel{
				Name: channel.Name, Unit: channel.Unit, NominalBound: channel.Bound, MaxBound: channel.MaxBound,
				Priority: convertPriority(channel.Priority), Kind: convertKind(channel.Kind),
				Interval: durationpb.New(channel.Interval), StaleAfter: durationpb.New(channel.StaleAfter(s.lagLimits)),
			})
		}
		message.Layouts = append(message.Layouts, layout)
	}
	message.Devices = append(message.Devices, &apiv1.Device{Id: m.ID, Name: m.Name, LayoutId: m.layoutID})
}

// appendSnapshotRows appends a member's values: in each lane, one row per as-of time.
func appendSnapshotRows(dst []byte, m member, values []twin.Value) []byte {
	for priority, positions := range m.positions {
		if len(positions) == 0 {
			continue
		}
		samples := make([]packed.Sample, 0, len(positions))
		for column, position := range positions {
			if value := &values[position]; value.Quality != schema.Absent {
				samples = append(samples, packed.Sample{Column: column, Quality: value.Quality, Value: value.Value, Bound: value.Bound})
			}
		}
		compareTimes := func(a, b packed.Sample) int {
			first, second := &values[positions[a.Column]], &values[positions[b.Column]]
			return cmp.Or(cmp.Compare(first.AsOfMs, second.AsOfMs), cmp.Compare(first.OriginMs, second.OriginMs))
		}
		slices.SortStableFunc(samples, compareTimes)
		header := packed.Header{DeviceID: m.ID, Priority: schema.Priority(priority), Shed: values[positions[0]].Shed}
		if len(samples) == 0 {
			dst = packed.AppendSparse(dst, &header, nil)
		}
		for len(samples) > 0 {
			count := 1
			for count < len(samples) && compareTimes(samples[0], samples[count]) == 0 {
				count++
			}
			first := &values[positions[samples[0].Column]]
			header.AsOfMs, header.OriginMs = first.AsOfMs, first.OriginMs
			dst, samples = packed.AppendSparse(dst, &header, samples[:count]), samples[count:]
		}
	}
	return dst
}
