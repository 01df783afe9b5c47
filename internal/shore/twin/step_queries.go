package twin

import (
	"context"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// ReadSteps evaluates query for a device's channels; see history.Reader.ReadSteps.
func (s *Site) ReadSteps(
	ctx context.Context, device string, channels []string, query history.StepQuery,
) (steps history.Steps, err error) {
	err = s.useReader(device, channels, func(reader *history.Reader) (err error) {
		steps, err = reader.ReadSteps(ctx, query)
		return err
	})
	return steps, err
}

// ListDefinitions returns the channel called name once for each unit and time resolution that it has
// in the device's channel lists, the newest first.
func (d *RecordedDevice) ListDefinitions(name string) (definitions []*schema.Channel) {
	add := func(channels *schema.Schema) {
		index, found := channels.FindChannel(name)
		if found && !slices.ContainsFunc(definitions, func(other *schema.Channel) bool {
			return history.SharesStepSeries(other, &channels.Channels[index])
		}) {
			definitions = append(definitions, &channels.Channels[index])
		}
	}
	add(d.Schema)
	for _, channels := range slices.Backward(d.schemas) {
		if channels != d.Schema {
			add(channels)
		}
	}
	return definitions
}
