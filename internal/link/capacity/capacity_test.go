package capacity

import (
	"testing"
	"time"
)

func TestLossBurstInTheFirstMeasurementIsCorrected(t *testing.T) {
	// 150 kB/s are sent into a link of 100 kB/s, so 15 kB arrive per sample and its queue grows by 50 ms.
	const sendRate, linkRate, sampleBytes = 150_000, 100_000, 15_000
	estimator := NewEstimator(sendRate)
	for index := 2; index <= 12; index++ {
		sample := Sample{
			SendTime: time.Duration(index) * 100 * time.Millisecond, SentTotal: int64(index) * sampleBytes,
			QueueDelay: time.Duration(index) * 50 * time.Millisecond, ReceivedBytes: sampleBytes,
		}
		if index == 3 || index == 4 {
			sample.ReceivedBytes, sample.LostBytes = 1000, sampleBytes-1000
		}
		estimator.AddSample(sample.SendTime+sample.QueueDelay+600*time.Millisecond, sample, sample.SentTotal+sendRate)
		if index == 4 && estimator.Capacity > 0.2*linkRate {
			t.Fatalf("capacity = %v after the burst, expected it to be taken for an overflow", estimator.Capacity)
		}
	}
	if estimator.Capacity < 0.75*linkRate || estimator.Capacity > linkRate {
		t.Errorf("capacity = %v, expected a little below %v", estimator.Capacity, linkRate)
	}
}

func TestUnreportedOverflowDoesNotRaiseTheEstimate(t *testing.T) {
	// 150 kB/s are sent into a link of 30 kB/s, so 3 kB arrive in each 100 ms.
	const sendRate, linkRate, sampleBytes = 150_000, 30_000, 3000
	estimator := NewEstimator(sendRate)
	for arrival := 100 * time.Millisecond; arrival <= time.Second; arrival += 100 * time.Millisecond {
		// From 600 ms on the queue drops packets, of a path that has not reported them yet.
		queueDelay := min(arrival*4/5, 600*time.Millisecond)
		sample := Sample{SendTime: arrival - queueDelay, QueueDelay: queueDelay, ReceivedBytes: sampleBytes}
		sample.SentTotal = int64(sample.SendTime.Seconds() * sendRate)
		estimator.AddSample(arrival+600*time.Millisecond, sample, sample.SentTotal+sendRate)
	}
	if estimator.Capacity < 0.9*linkRate || estimator.Capacity > linkRate {
		t.Errorf("capacity = %v, expected a little below %v", estimator.Capacity, linkRate)
	}
}

func TestFirstFullPacketsOnASlowLinkAreNoFade(t *testing.T) {
	// At 366 kbps a packet and the pacer's burst take 52 ms, and a late handshake adds 25 ms.
	const linkRate, sampleBytes = 45_750, 4575
	estimator := NewEstimator(linkRate)
	for index, delayMs := range []time.Duration{52, 54, 77, 77, 75, 76} {
		sample := Sample{
			SendTime: time.Duration(index+1) * 100 * time.Millisecond, SentTotal: int64(index) * sampleBytes,
			QueueDelay: delayMs * time.Millisecond, ReceivedBytes: sampleBytes,
		}
		estimator.AddSample(sample.SendTime+700*time.Millisecond, sample, sample.SentTotal+7*sampleBytes)
	}
	if estimator.Capacity != linkRate {
		t.Errorf("capacity = %v, expected %v", estimator.Capacity, linkRate)
	}
}
