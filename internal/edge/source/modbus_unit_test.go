package source

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestInvalidUnitIDIsRefused(t *testing.T) {
	for _, unitID := range []string{"256", "-1", "1.5", "1 2", "meter"} {
		_, _, err := buildSource(Options{Settings: config.Source{URL: "modbus://127.0.0.1"}},
			",address,unit_id\na,0,0,low,coil:0,"+unitID)
		checkRefusal(t, err, "unit_id")
	}
}

func TestColumnThatSelectsAnotherServerIsRefused(t *testing.T) {
	for _, url := range []string{"modbus://127.0.0.1", "opc.tcp://127.0.0.1"} {
		_, _, err := buildSource(Options{Settings: config.Source{URL: url}},
			",address,IP address\na,0,0,low,coil:0,10.0.0.1\nb,0,0,low,coil:0,10.0.0.2")
		checkRefusal(t, err, "a device reads one server")
	}
}

// Unit 1 has 20 requests and does not answer for a minute. Each register holds the ID of its unit.
func TestEachChannelReadsItsUnitAndADeadUnitSparesTheOthers(t *testing.T) {
	for column, failure := range map[string]error{
		"unit_id": modbus.ErrRequestTimedOut, "Slave ID": modbus.ErrGWTargetFailedToRespond,
	} {
		synctest.Test(t, func(t *testing.T) {
			channels :=
				",address,data_type," + column + "\nmeter,0,0,low,holding:0,int16,2\nplc,0,0,low,holding:1,int16"
			for index := range 20 {
				channels += fmt.Sprintf("\nc%d,0,0,low,holding:%d,int16,1", index, 2*index)
			}
			s, r := newSource(t, Options{Settings: config.Source{URL: "modbus://127.0.0.1", UnitID: new(uint8(3))}},
				channels)
			poller, start := s.adapter.(*modbusAdapter).poller, time.Now()
			poller.writer = newRowWriter(s, r)
			poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
				if time.Sleep(time.Millisecond); request.unitID == 1 && time.Since(start) < time.Minute {
					time.Sleep(min(timeout, time.Second))
					return nil, failure
				}
				return []uint16{uint16(request.unitID)}, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			for ctx.Err() == nil {
				if err := poller.run(ctx); !errors.Is(err, modbus.ErrRequestTimedOut) {
					expect.NoError(t, err)
				}
			}
			for name, expected := range map[string]string{"meter": "2", "plc": "3", "c0": "1", "c19": "1"} {
				expect.Equal(t, name, r.getLatest(name).text, expected)
			}
			previousMs := start.UnixMilli()
			for _, sample := range r.getSamples("meter") {
				if sample.timeMs-previousMs > 2000 {
					t.Errorf("%v: meter has no sample for %d ms", failure, sample.timeMs-previousMs)
				}
				previousMs = sample.timeMs
			}
		})
	}
}

func TestServerThatIgnoresLargeRequestsKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newModbusFixture(t)
		read := f.poller.read
		f.poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
			if request.end-request.start > 16 {
				time.Sleep(timeout)
				return nil, modbus.ErrRequestTimedOut
			}
			return read(request, timeout)
		}
		f.run(t, time.Minute, nil, -1)
		if sampleCount := f.run(t, time.Minute, nil, -1); sampleCount < 590 {
			t.Errorf("a channel has %d of 600 samples", sampleCount)
		}
	})
}

func TestDeadUnitRarelyHoldsAnotherForATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		channels := ",address,data_type,unit_id\nmeter,0,0,low,holding:0,int16,2"
		for index := range 20 {
			channels += fmt.Sprintf("\nc%d,0,0,low,holding:%[1]d,int16,1", index)
		}
		s, r := newSource(t, Options{Settings: config.Source{URL: "modbus://127.0.0.1"}}, channels)
		poller, start := s.adapter.(*modbusAdapter).poller, time.Now()
		poller.writer = newRowWriter(s, r)
		longWaitCount := 0
		poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
			if time.Sleep(time.Millisecond); request.unitID == 2 || time.Since(start) < time.Second {
				return make([]uint16, request.end-request.start), nil
			} else if timeout >= maxResponseDelay {
				longWaitCount++
			}
			time.Sleep(timeout)
			return nil, modbus.ErrRequestTimedOut
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		expect.NoError(t, poller.run(ctx))
		if longWaitCount > 3 {
			t.Errorf("the dead unit has held the other for a second %d times", longWaitCount)
		}
	})
}

// The unit has a status word and a block. A timeout of the block says nothing about the status word's size.
func TestTimeoutOfABlockDoesNotLimitRequestsToAnotherRequestsSize(t *testing.T) {
	for name, test := range map[string]struct {
		isIgnored      func(request *modbusRequest, blockRequestCount int, elapsed time.Duration) bool
		minSampleCount int
	}{
		"one lost response": {func(_ *modbusRequest, blockRequestCount int, _ time.Duration) bool {
			return blockRequestCount == 1
		}, 590},
		"one silent address": {func(request *modbusRequest, _ int, _ time.Duration) bool {
			return request.start <= 150 && 150 < request.end
		}, 500},
		"a size limit after an outage": {func(r *modbusRequest, _ int, elapsed time.Duration) bool {
			return elapsed < 40*time.Second || r.end-r.start > 64
		}, 590},
	} {
		synctest.Test(t, func(t *testing.T) {
			channels := ",address,data_type\nstatus,0,0,low,holding:0,int16"
			for index := range 120 {
				channels += fmt.Sprintf("\nc%d,0,0,low,holding:%d,int16", index, 100+index)
			}
			s, r := newSource(t, Options{Settings: config.Source{URL: "modbus://127.0.0.1"}}, channels)
			f := &modbusFixture{Recorder: r, poller: s.adapter.(*modbusAdapter).poller}
			f.poller.writer = newRowWriter(s, r)
			start, blockRequestCount := time.Now(), 0
			f.poller.read = func(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
				if time.Sleep(20 * time.Millisecond); request.start > 0 {
					if blockRequestCount++; test.isIgnored(request, blockRequestCount, time.Since(start)) {
						time.Sleep(timeout)
						return nil, modbus.ErrRequestTimedOut
					}
				}
				return make([]uint16, request.end-request.start), nil
			}
			f.run(t, 3*time.Minute, nil, -1)
			if sampleCount := f.run(t, time.Minute, nil, -1); sampleCount < test.minSampleCount {
				t.Errorf("%s: c0 has %d of 600 samples, expected %d", name, sampleCount, test.minSampleCount)
			}
		})
	}
}
