package live

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// GetSnapshot is GetValues in the packed form.
func GetSnapshot(
	s *Site, t *selection.Target, getElapsed func() time.Duration,
) (*apiv1.GetSnapshotResponse, error) {
	state, err := s.CopySnapshot(t, false)
	if err != nil {
		return nil, err
	}
	message := &apiv1.SubscribeResponse{
		Progress: &apiv1.Progress{
			Site: s.Name, Index: state.Index, EntryTimeMs: state.TimeMs, ClusterTimeMs: state.NowMs, Snapshot: true,
			Epoch: state.Epoch.String(),
		},
	}
	message.Rows = s.PackSnapshot(message, packed.AppendPrefix(nil), state)
	positions, err := s.ListPositions(state.Position, getElapsed)
	return &apiv1.GetSnapshotResponse{Sites: []*apiv1.SubscribeResponse{message}, Positions: positions}, err
}

// PackSnapshot adds the layouts and devices of state to message, and appends its rows to dst.
func (s *Site) PackSnapshot(message *apiv1.SubscribeResponse, dst []byte, state *Snapshot) []byte {
	const typicalSampleSize = 20
	dst, isLayoutSent := slices.Grow(dst, typicalSampleSize*len(state.Values)), map[uint32]bool{}
	for index, values := range state.IterateMembers() {
		s.DescribeDevice(message, isLayoutSent, state.Members[index])
		dst = appendSnapshotRows(dst, state.Members[index], values)
	}
	return dst
}

// DescribeDevice adds m to message, and its layout unless that is in isLayoutSent.
func (s *Site) DescribeDevice(message *apiv1.SubscribeResponse, isLayoutSent map[uint32]bool, m selection.Member) {
	if !isLayoutSent[m.LayoutID] {
		isLayoutSent[m.LayoutID] = true
		layout := &apiv1.Layout{Id: m.LayoutID}
		for _, index := range m.Channels {
			channel := &m.Schema.Channels[index]
			layout.Channels = append(layout.Channels, &apiv1.Channel{
				Name:           channel.Name,
				Unit:           channel.Unit,
				NominalBound:   channel.Bound,
				MaxBound:       channel.MaxBound,
				Priority:       convert.Priority(channel.Priority),
				Kind:           convert.Kind(channel.Kind),
				Interval:       durationpb.New(channel.Interval),
				StaleAfter:     durationpb.New(s.getStaleAfter(channel)),
				TimeResolution: convert.TimeResolution(channel),
			})
		}
		message.Layouts = append(message.Layouts, layout)
	}
	message.Devices = append(message.Devices, &apiv1.Device{Id: m.ID, Name: m.Name, LayoutId: m.LayoutID})
}

// appendSnapshotRows appends a member's values: in each lane, one row per as-of time.
func appendSnapshotRows(dst []byte, m selection.Member, values []twin.Value) []byte {
	for priority, positions := range m.Positions {
		if len(positions) == 0 {
			continue
		}
		samples := make([]packed.Sample, 0, len(positions))
		for column, position := range positions {
			if value := &values[position]; value.Quality != schema.Absent {
				samples = append(samples, packed.Sample{
					Column: column, Quality: value.Quality, Value: value.Value, Bound: value.Bound,
				})
			}
		}
		compareTimes := func(a, b packed.Sample) int {
			first, second := &values[positions[a.Column]], &values[positions[b.Column]]
			return cmp.Or(cmp.Compare(first.AsOfMs, second.AsOfMs), cmp.Compare(first.OriginMs, second.OriginMs))
		}
		slices.SortStableFunc(samples, compareTimes)
		header := packed.Header{
			DeviceID: m.ID, Priority: schema.Priority(priority), Shed: values[positions[0]].Shed,
			Decimated: values[positions[0]].Decimated,
		}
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
