package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func parsePoints(t *testing.T, rows string) []modbusPoint {
	t.Helper()
	s, _ := newSource(t, Options{Settings: config.Source{URL: "modbus://127.0.0.1"}},
		",address,data_type,word_order\n"+rows)
	return s.adapter.(*modbusAdapter).points
}

func TestEveryWordOrderGivesTheSameValue(t *testing.T) {
	for order, registers := range map[string][]uint16{
		"ABCD": {0x0102, 0x0304, 0x0506, 0x0708}, "cdab": {0x0708, 0x0506, 0x0304, 0x0102},
		"BADC": {0x0201, 0x0403, 0x0605, 0x0807}, "DCBA": {0x0807, 0x0605, 0x0403, 0x0201},
	} {
		if actual := parsePoints(t, "a,0,0,low,holding:0,uint64,"+order)[0].decode(registers,
			&record.Channel{}).Number; actual.Value != 0x0102030405060708 {
			t.Errorf("%s: value = %#x", order, uint64(actual.Value))
		}
	}
}

func TestRequestsSpanNoGapAndSplitNoValue(t *testing.T) {
	var rows strings.Builder
	for index := range 63 {
		fmt.Fprintf(&rows, "f%d,1,1,low,holding:%d,float32\n", index, 2*index)
	}
	rows.WriteString(
		"gap,1,1,low,400128,int16\nbit,0,0,low,holding:127.2\n" +
			"in,1,1,low,30001,int32\nc0,0,0,low,00001\nc1,0,0,low,coil:1")
	var actual []string
	for _, request := range planRequests(parsePoints(t, rows.String()), healthy) {
		actual = append(actual, fmt.Sprint(modbusTableNames[request.table], request.start, request.end))
	}
	if expected := []string{
		"coil0 2", "input0 2", "holding0 124", "holding124 126", "holding127 128",
	}; !slices.Equal(actual, expected) {
		t.Errorf("requests = %q, expected %q", actual, expected)
	}
}

// modbusFixture polls 80 adjacent registers every 100 ms in virtual time. A request takes 10 ms, and a
// timeout or an exception from a gateway 1 s.
type modbusFixture struct {
	*Recorder
	// getException returns the response to a request, or nil. requestCount counts the requests.
	getException func(request *modbusRequest) error
	requestCount int
	poller       *modbusPoller
}

func newModbusFixture(t *testing.T) *modbusFixture {
	channels := ",address,data_type"
	for index := range 80 {
		channels += fmt.Sprintf("\nc%d,0,0,low,holding:%[1]d,int16", index)
	}
	s, r := newSource(t, Options{Settings: config.Source{URL: "modbus://127.0.0.1"}}, channels)
	f := &modbusFixture{Recorder: r}
	f.poller = &modbusPoller{
		writer: newRowWriter(s, r), interval: 100 * time.Millisecond, timeout: time.Second,
		requests: planRequests(s.adapter.(*modbusAdapter).points, healthy),
		read: func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
			f.requestCount++
			err := f.getException(request)
			time.Sleep(10 * time.Millisecond)
			if errors.Is(err, modbus.ErrGWTargetFailedToRespond) || errors.Is(err, modbus.ErrRequestTimedOut) {
				time.Sleep(timeout)
			}
			return make([]uint16, request.end-request.start), err
		},
	}
	return f
}

// run answers with exception to every request that includes address, or to all if it is negative.
// It returns the number of samples that the first channel has gained.
func (f *modbusFixture) run(t *testing.T, length time.Duration, exception error, address int) int {
	f.requestCount = 0
	f.getException = func(request *modbusRequest) error {
		if address < 0 || request.start <= address && address < request.end {
			return exception
		}
		return nil
	}
	sampleCount := len(f.getSamples("c0"))
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	for ctx.Err() == nil {
		// A timeout ends the session, and the next one uses the same poller.
		if err := f.poller.run(ctx); !errors.Is(err, modbus.ErrRequestTimedOut) {
			expect.NoError(t, err)
		}
	}
	return len(f.getSamples("c0")) - sampleCount
}

func TestRequestsAreMergedAgainAfterExceptions(t *testing.T) {
	for _, exception := range []error{
		modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrServerDeviceBusy,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newModbusFixture(t)
			f.run(t, 20*time.Second, exception, -1)
			f.run(t, 2*time.Second, nil, -1)
			sampleCount := f.run(t, 950*time.Millisecond, nil, -1)
			if sampleCount != 10 || f.requestCount != 10 || f.getLatest("c79").text != "0" {
				t.Errorf("after %v: %d samples from %d requests, expected 10 from 10", exception, sampleCount,
					f.requestCount)
			}
		})
	}
}

func TestExceptionOfOneAddressSparesItsNeighbours(t *testing.T) {
	for exception, expected := range map[error]string{
		modbus.ErrGWTargetFailedToRespond: "no_data", modbus.ErrServerDeviceFailure: "sensor_fault",
		modbus.ErrIllegalFunction: "no_data", modbus.ErrServerDeviceBusy: "", modbus.ErrAcknowledge: "",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newModbusFixture(t)
			f.run(t, time.Minute, exception, 40)
			if sampleCount := f.run(t, time.Minute, exception, 40); sampleCount < 450 {
				t.Errorf("%v: a neighbour has %d of 600 samples", exception, sampleCount)
			}
			expect.Equal(t, "the address's quality", f.getLatest("c40").text, expected)
			for _, name := range []string{"c39", "c41"} {
				samples := f.getSamples(name)
				if len(samples) < 450 || slices.ContainsFunc(samples, func(s sample) bool { return s.text != "0" }) {
					t.Errorf("%v: %s has the samples %v", exception, name, samples)
				}
			}
		})
	}
}

func TestTimeoutOfOneAddressSparesItsNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		f.run(t, time.Minute, modbus.ErrRequestTimedOut, 40)
		if sampleCount := f.run(t, time.Minute, modbus.ErrRequestTimedOut, 40); sampleCount < 450 {
			t.Errorf("a neighbour has %d of 600 samples", sampleCount)
		}
		expect.Equal(t, "the address's sample count", len(f.getSamples("c40")), 0)
		expect.Equal(t, "the next address's value", f.getLatest("c41").text, "0")
	})
}

func TestDeadAddressRarelyHoldsItsNeighboursForATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		f.run(t, time.Minute, modbus.ErrRequestTimedOut, 40)
		sampleCount := f.run(t, 30*time.Minute, modbus.ErrRequestTimedOut, 40)
		samples, holeCount := f.getSamples("c0"), 0
		for index := len(samples) - sampleCount; index < len(samples); index++ {
			if samples[index].timeMs-samples[index-1].timeMs > 300 {
				holeCount++
			}
		}
		if holeCount > 5 || sampleCount < 17_500 {
			t.Errorf("a neighbour has %d of 18,000 samples, and %d holes above 300 ms", sampleCount, holeCount)
		}
		f.run(t, 11*time.Second, nil, -1)
		expect.Equal(t, "the value once the address answers", f.getLatest("c40").text, "0")
	})
}

func TestEveryChannelReturnsAtOnceAfterTheServerTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		f.run(t, time.Minute, modbus.ErrRequestTimedOut, -1)
		f.run(t, time.Second, nil, -1)
		for index := range 80 {
			if len(f.getSamples(fmt.Sprint("c", index))) == 0 {
				t.Errorf("channel %d has no sample", index)
			}
		}
	})
}

func TestLateResponseGivesNoSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		read := f.poller.read
		f.poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
			if f.requestCount == 3 {
				time.Sleep(2500 * time.Millisecond)
			}
			return read(request, timeout)
		}
		sampleCount := f.run(t, 5*time.Second, nil, -1)
		expect.Equal(t, "the number of samples", sampleCount, f.requestCount-1)
	})
}

func TestSilentAddressMakesNoOtherChannelStale(t *testing.T) {
	var maxPauseMs int64
	for _, address := range []int{0, 40, 79} {
		synctest.Test(t, func(t *testing.T) {
			f := newModbusFixture(t)
			f.poller.timeout = 5 * time.Second
			f.run(t, time.Second, nil, -1)
			f.run(t, 5*time.Minute, modbus.ErrRequestTimedOut, address)
			for index := range 80 {
				samples := append(f.getSamples(fmt.Sprint("c", index)), sample{timeMs: time.Now().UnixMilli()})
				for position := 1; position < len(samples) && index != address; position++ {
					pauseMs := samples[position].timeMs - samples[position-1].timeMs
					if maxPauseMs = max(maxPauseMs, pauseMs); pauseMs >= 1900 {
						t.Fatalf("address %d holds channel %d for %d ms", address, index, pauseMs)
					}
				}
			}
		})
	}
	// The link's delay takes the rest of the lag limit.
	if maxPauseMs > 1600 {
		t.Errorf("a neighbour pauses for %d ms, expected at most 1600", maxPauseMs)
	}
}

// A serial gateway executes one request at a time, and finishes one that its client has abandoned.
func TestGatewayThatWaitsForOneAddressServesTheOthers(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newModbusFixture(t)
			var idleAt time.Time
			f.poller.timeout = 5 * time.Second
			f.poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
				wait, err := max(time.Until(idleAt), 0)+10*time.Millisecond, f.getException(request)
				if err != nil {
					wait += delay
				}
				idleAt = time.Now().Add(wait)
				if time.Sleep(min(wait, timeout)); wait > timeout {
					err = modbus.ErrRequestTimedOut
				}
				return make([]uint16, request.end-request.start), err
			}
			f.run(t, time.Second, nil, -1)
			f.run(t, 3*time.Minute, modbus.ErrGWTargetFailedToRespond, 40)
			sampleCount := f.run(t, 10*time.Minute, modbus.ErrGWTargetFailedToRespond, 40)
			if sampleCount < 4500 || len(f.getSamples("c41")) < 4500 {
				t.Errorf("with a delay of %v, a neighbour has %d of 6,000 samples", delay, sampleCount)
			}
			expect.Equal(t, "the address's quality", f.getLatest("c40").text, "no_data")
		})
	}
}

func TestEveryChannelReturnsAtOnceAfterAShortStall(t *testing.T) {
	for _, groupSize := range []int{1, 2, 80} {
		for stall := 600 * time.Millisecond; stall < 7*time.Second; stall += 430 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				f := newModbusFixture(t)
				points := f.poller.requests[0].points[:min(8*groupSize, 80)]
				for index := range points {
					points[index].address += index / groupSize
				}
				f.poller.timeout, f.poller.requests = 5*time.Second, planRequests(points, healthy)
				start := time.Now().Add(time.Second + stall%(100*time.Millisecond))
				end := start.Add(stall)
				f.poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
					wait := 10 * time.Millisecond
					if time.Now().After(start) {
						wait += max(time.Until(end), 0)
					}
					if time.Sleep(min(wait, timeout)); wait > timeout {
						return nil, modbus.ErrRequestTimedOut
					}
					return make([]uint16, request.end-request.start), nil
				}
				f.run(t, time.Until(end)+500*time.Millisecond, nil, -1)
				for index := range points {
					if f.getLatest(fmt.Sprint("c", index)).timeMs < end.UnixMilli() {
						t.Fatalf("groups of %d: channel %d is unread after %v", groupSize, index, stall)
					}
				}
			})
		}
	}
}

func TestServerThatSlowsDownWithinTheLimitLosesNoPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		f.poller.timeout = 5 * time.Second
		f.run(t, time.Second, nil, -1)
		const responseTime = 900 * time.Millisecond
		f.poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
			if timeout < responseTime {
				t.Fatalf("the timeout of %v abandons a response that is usable", timeout)
			}
			time.Sleep(responseTime)
			return make([]uint16, request.end-request.start), nil
		}
		f.run(t, time.Minute, nil, -1)
	})
}

func TestRequestIsWholeAgainRightAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		f.poller.timeout = 5 * time.Second
		f.run(t, time.Second, nil, -1)
		f.run(t, 1150*time.Millisecond, modbus.ErrRequestTimedOut, -1)
		f.run(t, time.Second, nil, -1)
		expect.Equal(t, "the number of requests in a poll", len(f.poller.requests), 1)
	})
}

func TestSessionWithASampleCountsAsConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		f.poller.requests = f.poller.requests[0].split()
		f.poller.read = func(request *modbusRequest, _ time.Duration) ([]uint16, error) {
			if request.start > 0 {
				return nil, syscall.ECONNREFUSED
			}
			return make([]uint16, request.end), nil
		}
		expect.Equal(t, "whether the session has failed", f.poller.run(t.Context()) != nil, true)
		expect.Equal(t, "the number of samples", len(f.getSamples("c0")), 1)
		expect.Equal(t, "isConnected", f.poller.writer.isConnected, true)
	})
}
