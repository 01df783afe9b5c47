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
