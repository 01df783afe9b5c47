package api_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestChannelCostsRankNoiseFirst(t *testing.T) {
	t.Parallel()
	cluster := apitest.New(t)
	device, from := cluster.AddDevice(apitest.Site, "wtg1"), time.UnixMilli(cluster.NowMs())
	random := rand.New(rand.NewPCG(1, 1))
	for range 600 {
		device.Write(apitest.Readings{"speed": random.NormFloat64(), "code": int64(3)})
	}
	ctx, stub := cluster.Nodes[0].NewStub(apitest.ReadToken)
	response, err := stub.GetChannelCosts(ctx,
		&apiv1.GetChannelCostsRequest{Streams: []string{"fenmark/*/*"}, From: timestamppb.New(from)})
	expect.NoError(t, err)
	expect.Equal(t, "the number of channels", len(response.Channels), 2)
	// At ±0.02, unit normal noise has 6.7 bits per sample, and one less at twice that bound.
	speed, code := response.Channels[0], response.Channels[1]
	savedBits := speed.DoublingSaving / speed.Share * speed.BitsPerSecond
	if speed.Channel != "speed" || speed.BitsPerSecond < 65 || speed.BitsPerSecond > 80 || savedBits < 8 ||
		savedBits > 12 || code.DoublingSaving != 0 || response.DeviceCount != 1 {
		t.Errorf("the costs are %v; expected speed at about 70 bit/s, of which doubling saves 10", response)
	}
}
