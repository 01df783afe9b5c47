package link

import (
	"testing"
	"time"
)

func TestLossBurstInTheFirstMeasurementIsCorrected(t *testing.T) {
	// 150 kB/s are sent into a link of 100 kB/s, so 15 kB arrive per sample and its queue grows by 50 ms.
	const sendRate, linkRate, sampleBytes = 150_000, 100_000, 15_000
	estimator := newCapacityEstimator(sendRate)
	for index := 2; index <= 12; index++ {
		sample := deliverySample{
			sendTime: time.Duration(index) * 100 * time.Millisecond, sentTotal: int64(index) * sampleBytes,
			queueDelay: time.Duration(index) * 50 * time.Millisecond, receivedBytes: sampleBytes,
		}
		if index == 3 || index == 4 {
			sample.receivedBytes, sample.lostBytes = 1000, sampleBytes-1000
		}
		estimator.addSample(sample.sendTime+sample.queueDelay+600*time.Millisecond, sample, sample.sentTotal+sendRate)
		if index == 4 && estimator.capacity > 0.2*linkRate {
			t.Fatalf("capacity = %v after the burst, expected it to be taken for an overflow", estimator.capacity)
		}
	}
	if estimator.capacity < 0.75*linkRate || estimator.capacity > linkRate {
		t.Errorf("capacity = %v, expected a little below %v", estimator.capacity, linkRate)
	}
}

func TestUnreportedOverflowDoesNotRaiseTheEstimate(t *testing.T) {
	// 150 kB/s are sent into a link of 30 kB/s, so 3 kB arrive in each 100 ms.
	const sendRate, linkRate, sampleBytes = 150_000, 30_000, 3000
	estimator := newCapacityEstimator(sendRate)
	for arrival := 100 * time.Millisecond; arrival <= time.Second; arrival += 100 * time.Millisecond {
		// From 600 ms on the queue drops packets, of a path that has not reported them yet.
		queueDelay := min(arrival*4/5, 600*time.Millisecond)
		sample := deliverySample{sendTime: arrival - queueDelay, queueDelay: queueDelay, receivedBytes: sampleBytes}
		sample.sentTotal = int64(sample.sendTime.Seconds() * sendRate)
		estimator.addSample(arrival+600*time.Millisecond, sample, sample.sentTotal+sendRate)
	}
	if estimator.capacity < 0.9*linkRate || estimator.capacity > linkRate {
		t.Errorf("capacity = %v, expected a little below %v", estimator.capacity, linkRate)
	}
}

func TestFirstFullPacketsOnASlowLinkAreNoFade(t *testing.T) {
	// At 366 kbps a packet and the pacer's burst take 52 ms, and a late handshake adds 25 ms.
	const linkRate, sampleBytes = 45_750, 4575
	estimator := newCapacityEstimator(linkRate)
	for index, delayMs := range []time.Duration{52, 54, 77, 77, 75, 76} {
		sample := deliverySample{
			sendTime: time.Duration(index+1) * 100 * time.Millisecond, sentTotal: int64(index) * sampleBytes,
			queueDelay: delayMs * time.Millisecond, receivedBytes: sampleBytes,
		}
		estimator.addSample(sample.sendTime+700*time.Millisecond, sample, sample.sentTotal+7*sampleBytes)
	}
	if estimator.capacity != linkRate {
		t.Errorf("capacity = %v, expected %v", estimator.capacity, linkRate)
	}
}
