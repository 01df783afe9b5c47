package receive

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestGatewayIsConnectedOnlyWhileBothDirectionsWork(t *testing.T) {
	var receiver Receiver
	expect.Equal(t, "connected before any packet", receiver.IsConnected(0), false)
	for number, isUnanswered := range []bool{false, true, false} {
		header := link.PacketHeader{IsLong: true, Number: uint64(number), IsUnanswered: isUnanswered}
		expect.Must(receiver.HandleDatagram(time.Second, header.Append(nil), NewDemux()))
		expect.Equal(t, "connected", receiver.IsConnected(time.Second), !isUnanswered)
	}
	expect.Equal(t, "connected after silence", receiver.IsConnected(2*time.Second+link.ReceiverIdleTimeout), false)
}

func TestGatewayIsNotConnectedOverAPathThatLosesMostPackets(t *testing.T) {
	for step, expected := range map[uint64]bool{1: true, 2: true, 3: false} {
		var receiver Receiver
		for number := uint64(1000); number < 1100; number += step {
			header := link.PacketHeader{IsLong: true, Number: number}
			expect.Must(receiver.HandleDatagram(0, header.Append(nil), NewDemux()))
		}
		expect.Equal(t, fmt.Sprint("connected with one packet in ", step), receiver.IsConnected(0), expected)
	}
}

func TestNewConnectionIsVerifiedOnlyByEnoughPackets(t *testing.T) {
	for step, expectedCount := range map[uint64]int{1: verificationMargin, 2: lossWindow/2 + 1} {
		var receiver Receiver
		packetCount := 0
		for number := uint64(1000); !receiver.IsVerified(); number += step {
			header := link.PacketHeader{IsLong: true, Number: number}
			expect.Must(receiver.HandleDatagram(0, header.Append(nil), NewDemux()))
			packetCount++
		}
		expect.Equal(t, fmt.Sprint("packet count with one packet in ", step), packetCount, expectedCount)
	}
}
