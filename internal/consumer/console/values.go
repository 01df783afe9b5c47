package console

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// stalenessInterval is how often Watch looks for streams that have turned stale.
const stalenessInterval = 200 * time.Millisecond

func formatValue(value *apiv1.Value) string {
	switch number := value.GetNumber().(type) {
	case *apiv1.Value_Value:
		return formatEstimate(number.Value, value.GetBound())
	case *apiv1.Value_IntValue:
		return number.IntValue
	}
	return "-"
}

func formatState(value *apiv1.Value) string {
	states := []string{"fresh"}
	if value.GetStale() {
		states[0] = "STALE"
	}
	if value.GetShed() {
		states = append(states, "shed")
	} else if value.GetDecimated() {
		states = append(states, "decimated")
	}
	if value.GetQuality() != apiv1.Quality_QUALITY_GOOD {
		states = append(states, formatEnum(value.GetQuality(), "QUALITY_"))
	} else if value.GetBound() > value.GetNominalBound() {
		states = append(states, "widened")
	}
	return strings.Join(states, ", ")
}

// formatTimeResolution returns the suffix of a time that has a resolution.
func formatTimeResolution(resolution *durationpb.Duration) string {
	if resolution == nil {
		return ""
	}
	return " ± " + resolution.AsDuration().String()
}

func (p *Printer) printValue(value *client.Value) {
	message := value.GetProto()
	p.printRow(message, message.Stream, formatValue(message), message.Unit,
		formatTime(message.AsOf)+formatTimeResolution(message.TimeResolution), formatDuration(message.Age),
		formatState(message))
}

// PrintValues prints a table of values.
func (p *Printer) PrintValues(values []client.Value) {
	if len(values) > 0 {
		p.printText("STREAM", "VALUE", "UNIT", "AS OF", "AGE", "STATE")
	}
	for index := range values {
		p.printValue(&values[index])
	}
}

// printInterruption prints an outage, a new epoch or a missed range, if there is one.
func (p *Printer) printInterruption(site string, unavailable error, missed *apiv1.Missed, hasNewEpoch bool) {
	if unavailable != nil {
		reason := failover.GetMessage(unavailable)
		p.printRow(&apiv1.Progress{Site: site, Unavailable: reason},
			fmt.Sprintf("# site %s is unavailable: %s", site, reason))
	}
	if hasNewEpoch {
		p.printRow(&apiv1.Progress{Site: site, Missed: missed, EpochChanged: true},
			fmt.Sprintf("# site %s was restored or recovered; its devices send again what history lacks", site))
	} else if missed != nil {
		p.printRow(&apiv1.Progress{Site: site, Missed: missed},
			fmt.Sprintf("# missed what site %s saved from %s to %s; history holds it", site, formatTime(missed.From),
				formatTime(missed.To)))
	}
}

// Watch prints every sample and announcement until ctx ends, and a stream's last value once more
// when it turns stale.
func (p *Printer) Watch(ctx context.Context, subscription *client.Subscription) error {
	type stream struct {
		device  *client.Device
		channel int
	}
	// fresh holds the streams whose last line said so. All is printed from this goroutine.
	fresh := map[stream]bool{}
	updates := make(chan *client.Update)
	handled := make(chan error)
	finished := make(chan error, 1)
	go func() {
		finished <- subscription.Run(ctx, func(update *client.Update) error { updates <- update; return <-handled })
	}()
	for ticks := time.Tick(stalenessInterval); ; {
		select {
		case err := <-finished:
			return err
		case update := <-updates:
			p.printInterruption(update.Site, update.Unavailable, update.Missed, update.EpochChanged)
			for _, announcement := range update.Announcements {
				p.printRow(announcement, "# "+strings.Join(formatAnnouncement(announcement, announcement.Device), " "))
			}
			for _, row := range update.Rows {
				for index := range row.Len() {
					value := row.GetValue(index)
					fresh[stream{row.Device, row.At(index).Channel}] = !value.IsStale()
					p.printValue(&value)
				}
			}
			handled <- p.Flush()
		case <-ticks:
			for _, device := range subscription.ListDevices() {
				for channel := range device.Channels {
					if value := subscription.GetValue(device, channel); fresh[stream{device, channel}] &&
						value.IsStale() {
						delete(fresh, stream{device, channel})
						p.printValue(&value)
					}
				}
			}
			_ = p.Flush() // The error is sticky, so the next update returns it.
		}
	}
}
