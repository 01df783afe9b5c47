package allocator

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// BenchmarkAllocate times one allocation for 3,000 devices, of which a gateway runs 20 a second.
func BenchmarkAllocate(b *testing.B) {
	for _, rate := range []float64{3e6, 6e5, 1e5} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			s := newScenario(false)
			s.input.Rate = rate
			for priority := range schema.Priority(schema.PriorityCount) {
				for index, lane := range s.addLanes(priority, 3000) {
					lane.rate, lane.age = float64(50+index*7919%100), time.Duration(index%500)*time.Millisecond
					lane.report(s.now)
				}
			}
			for b.Loop() {
				s.allocator.Allocate(s.now, &s.input)
			}
		})
	}
}
