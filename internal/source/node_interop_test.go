//go:build interop

package source_test

import (
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/peertest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/source"
)

func TestOPCUAValuesReachTheTwinWithinTheirBounds(t *testing.T) {
	t.Parallel()
	port := peertest.ReservePort(t)
	server := source.StartOPCUAServer(t, port, t.TempDir())
	site := startSite(t, "opc.tcp://127.0.0.1:"+port)
	site.startNode(nil)
	// The server computes the speed from the source timestamp. The first value, and a confirmation
	// while the server stalls, repeat an earlier speed, so a few samples may differ from the formula.
	matchingTimes, otherTimes := map[int64]bool{}, map[int64]bool{}
	site.waitForTwin("rotor_speed", func(v *client.Value) bool {
		if asOfMs := v.AsOf.UnixMilli(); math.Abs(v.GetFloat()-11-math.Sin(float64(asOfMs)/5000)) <= v.Bound {
			matchingTimes[asOfMs] = true
		} else if v.Quality == schema.Good {
			otherTimes[asOfMs] = true
		}
		return len(matchingTimes) == 30
	})
	if len(otherTimes) > 10 {
		t.Errorf("%d samples are not within their bound of the speed at their as-of time", len(otherTimes))
	}
	t.Logf("%d samples repeat an earlier speed", len(otherTimes))
	site.waitForTwin("gearbox_oil_temperature", func(v *client.Value) bool { return math.Abs(v.GetFloat()-61.4) <= v.Bound && v.GetAge() < time.Second })
	server.Kill()
	site.waitForTwin("rotor_speed", (*client.Value).IsStale)
}
