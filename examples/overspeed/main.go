// Command overspeed is a supervisory protection job. It prints what it would do about each
// turbine whose rotor is, or might be, too fast. It finds a running demo by itself, and otherwise
// reads TWINSYNC_API, TWINSYNC_TOKEN_FILE and TWINSYNC_CA. The token needs the control role.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"

	"twinsync.example/twinsync/client"
)

func main() {
	streams := flag.String("streams", "fenmark/*/rotor_speed", "the streams to supervise")
	limit := flag.Float64("limit", 13.2, "the highest permitted speed")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := superviseSpeed(ctx, *streams, *limit)
	isInterrupted := ctx.Err() != nil
	stop()
	if !isInterrupted {
		log.Fatal(err)
	}
}

func superviseSpeed(ctx context.Context, streams string, limit float64) error {
	options, err := client.Discovery{}.FindOptions()
	if err != nil {
		return err
	}
	twins, err := client.New(options)
	if err != nil {
		return err
	}
	defer twins.Close()

	// With a guard, no fresh value's bound straddles the limit, even while it is widened, and a
	// decimated lane sends every crossing. Until a device has applied it, such a lane gives CAUSE_DECIMATED.
	if _, err := twins.AddGuard(ctx, limit, streams); err != nil {
		return err
	}
	isOffline := map[string]bool{}
	condition := fmt.Sprintf("%s > %v", streams, limit)
	return twins.WatchCondition(ctx, condition, func(update *client.ConditionUpdate) error {
		hasNoCurrentData := update.Unavailable != nil
		if hasNoCurrentData != isOffline[update.Site] {
			isOffline[update.Site] = hasNoCurrentData
			if hasNoCurrentData {
				fmt.Println("OFFLINE", update.Site)
			} else {
				fmt.Println("ONLINE", update.Site)
			}
		}
		if update.Missed != nil {
			fmt.Println("MISSED", update.Site)
		}
		for _, event := range update.Events {
			// A snapshot after a gap can end a curtailment, so only the first leaves out CLEAR.
			printAction(&event, update.Snapshot && update.Missed == nil)
		}
		return nil
	})
}

func printAction(event *client.ConditionResult, isInitial bool) {
	switch {
	case event.Truth == client.True:
		fmt.Printf("CURTAIL %s %.3f ± %.3f\n", event.Stream, event.Value.GetFloat(), event.Value.Bound)
	case event.Truth == client.Undetermined:
		// Undetermined is not false: the turbine may be over the limit.
		fmt.Println("UNKNOWN", event.Stream, event.Cause)
	case !isInitial:
		fmt.Println("CLEAR", event.Stream)
	}
}
