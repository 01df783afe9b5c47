package trained

import (
	"os"
	"strconv"
)

// Tune is temporary.
var Tune = struct {
	ChangeBudget, PathCount, Horizon                                                     int
	Lambda, Decay, Threshold, Margin, BiasRate, RateMix, Near, CellVariance, WeightDecay float32
	NoDrive                                                                              bool
}{ChangeBudget: int(Env("CB", 160)), PathCount: int(Env("M", 8)), Horizon: int(Env("F", 6)), Lambda: Env("LAMBDA", 1.6), Decay: Env("DECAY", 0.7),
	Threshold: Env("THR", 0.75), Margin: Env("MARGIN", 10), BiasRate: Env("BIAS", 0.005), Near: Env("NEAR", 1), NoDrive: Env("NODRIVE", 0) > 0, CellVariance: Env("CELL", 0.05), WeightDecay: Env("WD", 0.1), RateMix: Env("MIX", 0.3)}

// Env is temporary.
func Env(name string, value float32) float32 {
	if number, err := strconv.ParseFloat(os.Getenv("T_"+name), 32); err == nil {
		return float32(number)
	}
	return value
}
