package console

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWatchPrintsStaleAfterAChannelListChange(t *testing.T) {
	c := apitest.New(t)
	speed := schema.Channel{Name: "speed", Interval: time.Hour}
	device := c.AddDevice(apitest.Site, "wtg1", speed, schema.Channel{Name: "oil", Interval: time.Hour})
	device.Write(apitest.Readings{"speed": 1.0, "oil": 2.0})
	ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
	defer cancel()
	subscription := c.NewClient(apitest.ReadToken).NewSubscription("fenmark/*/*")
	reader, writer := io.Pipe()
	defer func() { expect.NoError(t, reader.Close()) }()
	go func() { writer.CloseWithError(NewPrinter(writer, false).Watch(ctx, subscription)) }()
	lines := bufio.NewScanner(reader)
	waitForLine := func(channel, state string) {
		for lines.Scan() {
			if strings.Contains(lines.Text(), "/"+channel) && strings.Contains(lines.Text(), state) {
				return
			}
		}
		t.Fatalf("no line has %s as %s: %v", channel, state, lines.Err())
	}
	waitForLine("oil", "fresh")
	device.Restart([]schema.Channel{speed})
	waitForLine("oil", "STALE")
	c.Advance(2 * time.Hour)
	waitForLine("speed", "STALE")
}

func TestDecisionsShowOnlyBoundsThatAllDevicesShare(t *testing.T) {
	for _, secondBound := range []float64{1, 3} {
		c := apitest.New(t)
		for name, bound := range map[string]float64{"wtg1": 1, "wtg2": secondBound} {
			device := c.AddDevice(apitest.Site, name, schema.Channel{Name: "x", Bound: bound, MaxBound: 10})
			device.Write(apitest.Readings{"x": 1.0})
			device.SetParameters(schema.High, schema.Parameters{Level: 1})
		}
		var output strings.Builder
		printer := NewPrinter(&output, false)
		expect.NoError(t, printer.PrintDecisions(t.Context(), c.NewClient(apitest.ReadToken), client.Query{}),
			printer.Flush())
		text := output.String()
		expect.Equal(t, "devices and bounds in "+text,
			[]bool{strings.Contains(text, "wtg1, wtg2"), strings.Contains(text, "  x ")},
			[]bool{true, secondBound == 1})
	}
}

func TestWatchPrintsNoValueAheadOfItsUpdate(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "wtg1")
	device.Write(apitest.Readings{"speed": 1.0})
	const stream = "fenmark/wtg1/speed"
	reader := c.NewClient(apitest.ReadToken)
	fresh := map[string]client.Value{stream: expect.Must(reader.GetValues(t.Context(), stream))[0]}
	device.Write(apitest.Readings{"speed": 2.0})
	c.Advance(time.Minute)
	var output strings.Builder
	printer, subscription := NewPrinter(&output, false), reader.NewSubscription(stream)
	expect.Equal(t, "error", subscription.Run(t.Context(), func(update *client.Update) error {
		if !update.Snapshot {
			return nil
		}
		printer.printStaleValues(subscription, fresh)
		return io.EOF
	}), io.EOF)
	expect.NoError(t, printer.Flush())
	expect.Equal(t, "output before the update's rows", output.String(), "")
}
