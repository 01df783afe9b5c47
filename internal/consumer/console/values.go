package console

import (
	"context"
	"fmt"
	"slices"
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
	if value.GetHeld() {
		states = []string{"held", states[0]}
	}
	if value.GetUnverified() {
		states = append(states, "UNVERIFIED")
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

func (p *Printer) printValue(message *apiv1.Value) {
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
		p.printValue(values[index].GetProto())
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
// when it turns stale or the stream is removed.
func (p *Printer) Watch(ctx context.Context, subscription *client.Subscription) error {
	// fresh holds the last line of each stream for which that said so. All is printed from this goroutine.
	fresh := map[string]client.Value{}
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
					if value.IsStale() {
						delete(fresh, value.Stream)
					} else {
						fresh[value.Stream] = value
					}
					p.printValue(value.GetProto())
				}
			}
			handled <- p.Flush()
		case <-ticks:
			p.printStaleValues(subscription, fresh)
			_ = p.Flush() // The error is sticky, so the next update returns it.
		}
	}
}

// printStaleValues prints the streams of fresh that are stale or removed, and deletes them from it.
func (p *Printer) printStaleValues(subscription *client.Subscription, fresh map[string]client.Value) {
	var messages []*apiv1.Value
	for stream, printed := range fresh {
		value, isListed := subscription.FindValue(stream)
		if !isListed {
			value = printed
		} else if !value.IsStale() || !value.AsOf.Equal(printed.AsOf) {
			// The subscription can be one update ahead, whose earlier samples are not printed yet.
			continue
		}
		message := value.GetProto()
		message.Stale = true
		messages = append(messages, message)
		delete(fresh, stream)
	}
	slices.SortFunc(messages, func(a, b *apiv1.Value) int { return strings.Compare(a.Stream, b.Stream) })
	for _, message := range messages {
		p.printValue(message)
	}
}
