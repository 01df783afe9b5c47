//go:build faults

package endtoend_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// dialWithSmallBuffer lets a subscriber that stops reading block the node's writes soon.
func dialWithSmallBuffer(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return connection, connection.(*net.TCPConn).SetReadBuffer(256 << 10)
}

func TestSubscriberThatStopsReadingIsToldWhatItMissed(t *testing.T) {
	t.Parallel()
	// stallTime exceeds the time to fill the socket buffers plus the 10 s that a replica holds.
	const stallTime, pattern = 22 * time.Second, "fenmark/*/*"
	demo, run := startDemo(t, t.TempDir(), "--devices", "20")
	defer func() { expect.NoError(t, errors.Join(demo.Process.Signal(os.Interrupt), demo.Wait())) }()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stub := twinsyncv1connect.NewTwinServiceClient(&http.Client{
		Transport: &http.Transport{DialContext: dialWithSmallBuffer},
	}, run.API[0],
		connect.WithAcceptCompression("gzip", nil, nil))
	callContext, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+run.Token)
	stalled := expect.Must(stub.Subscribe(callContext, &apiv1.SubscribeRequest{Streams: []string{pattern}}))

	other := expect.Must(client.New(client.Options{URLs: run.API[:1], Token: run.Token}))
	defer other.Close()
	end, errStallEnded := time.Now().Add(stallTime), errors.New("the stall has ended")
	otherContext, cancelOther := context.WithTimeout(ctx, stallTime+time.Minute)
	defer cancelOther()
	err := other.NewSubscription(pattern).Run(otherContext, func(update *client.Update) error {
		if update.Missed != nil {
			t.Errorf("the subscriber that reads has missed {%v}", update.Missed)
		}
		if len(update.Rows) > 0 && update.Rows[0].AsOfMs > end.UnixMilli() {
			return errStallEnded
		}
		return nil
	})
	if !errors.Is(err, errStallEnded) {
		t.Fatalf("the subscriber that reads ended with %v before a value from after the stall", err)
	}

	for index := uint64(0); stalled.Receive(); {
		progress := stalled.Msg().GetProgress()
		if missed := progress.GetMissed(); missed != nil {
			expect.Equal(t, "the missed range", []uint64{missed.GetAfterIndex(), missed.GetThroughIndex()},
				[]uint64{index, progress.GetIndex()})
			expect.Equal(t, "values in the snapshot", len(stalled.Msg().GetValues()), 20*80)
			return
		}
		index = progress.GetIndex()
		if progress.GetEntryTimeMs() > end.UnixMilli() {
			t.Fatalf("the node held all messages of a stall of %v", stallTime)
		}
	}
	t.Fatalf("the stalled subscription ended with %v", stalled.Err())
}
