package slow

import (
	"math"
	"math/rand/v2"

	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// firstReviewAge counts scans. The settlingLength ones before a window start the deviation series.
const firstReviewAge, settlingLength = 8, 24

// policy holds the settings of a search.
type policy struct {
	// windowLength is the number of scans that it looks at, and changeCost the bits that a change of a filter must
	// save.
	windowLength int
	changeCost   float32
}

// A trainer has the memory for longer windows, and its changes are never sent.
var devicePolicy, trainerPolicy = policy{256, 30}, policy{1024, 5}

// selector chooses inputs on the device. Its choices affect cost only, never correctness. It reviews the lane at ages
// that double, because the evidence for a new input grows slowly, and then once per window.
type selector struct {
	policy
	// scans holds the recent ones, oldest first.
	scans        [][]recordedSample
	channelCount int
	// untilReview is the number of scans before the next review.
	untilReview int
	// jitter keeps the devices of a site from reviewing at the same time.
	jitter *rand.PCG
}

// recordedSample holds the numbers of one sample. variance is 0 if the scan has none, or a jump.
type recordedSample struct{ change, innovation, target, common, variance shortFloat }

// shortFloat holds the high 16 bits of a float32.
type shortFloat uint16

func newShortFloat(number float32) shortFloat {
	return shortFloat((math.Float32bits(number) + 1<<15) >> 16)
}

func (s shortFloat) expand() float32 { return math.Float32frombits(uint32(s) << 16) }

func newSelector(channelCount int, identity uint64, settings policy) *selector {
	return &selector{
		policy: settings, channelCount: channelCount, untilReview: firstReviewAge, jitter: rand.NewPCG(identity, 0),
	}
}

// recordSample takes the predicted change of the channel at index, the factors' part of that, and the actual one.
func (s *selector) recordSample(index int, o *observation, predicted, common, actual float32) {
	// The actual change shows relations that the decoded one still hides inside its bound. But it includes the error
	// of the last estimate, which lasts for many scans and so correlates with anything.
	target := float32((actual + predicted + o.innovation) * 0.5)
	s.scans[len(s.scans)-1][index] = recordedSample{
		innovation: newShortFloat(limitChange(o.innovation)), target: newShortFloat(limitChange(target)),
		common: newShortFloat(common), variance: newShortFloat(o.variance),
	}
}

// recordChange follows recordSample, at the end of the scan.
func (s *selector) recordChange(index int, change float32) {
	s.scans[len(s.scans)-1][index].change = newShortFloat(change)
}

// startScan returns one change per channel of p, or nil if nothing should change.
func (s *selector) startScan(p *Predictor, quantizers []residual.Quantizer) (changes []inputChange) {
	if s.untilReview == 0 {
		interval := min(len(s.scans), s.windowLength)
		s.untilReview = interval - int(s.jitter.Uint64()%uint64(interval/4))
		search := searches.Get().(*search)
		search.policy = s.policy
		changes = search.reviewLane(s.scans, p, quantizers)
		searches.Put(search)
	}
	s.untilReview--
	var scan []recordedSample
	if len(s.scans) < s.windowLength+settlingLength {
		scan = make([]recordedSample, s.channelCount)
	} else {
		scan, s.scans = s.scans[0], s.scans[1:]
		clear(scan)
	}
	s.scans = append(s.scans, scan)
	return changes
}
