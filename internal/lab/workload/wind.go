package workload

import "math/rand/v2"

// Fair weather is a stable marine boundary layer; the storm is a convective squall. Speeds are in m/s.
const (
	fairWindSpeed   = 8.0
	fairTurbulence  = 0.30
	stormWindSpeed  = 22.0
	stormTurbulence = 2.8
	// stormVeer is the change of wind direction behind the front, in degrees.
	stormVeer = 15.0
)

// wind is the air flow at one turbine. Three Gauss-Markov processes, a decade apart, approximate
// the spectrum of atmospheric turbulence. Each blade also meets eddies of its own.
type wind struct {
	fairSpeed, turbulenceFactor float64

	large, medium, small, backup, lateral, lateralSmall, vertical gaussMarkov
	verticalShear, horizontalShear                                gaussMarkov
	bladeEddies                                                   [bladeCount]gaussMarkov

	// sigma is the standard deviation of the speed. rotorSpeed is the average over the rotor disc,
	// which filters out small eddies; hubSpeed is what an anemometer sees.
	meanSpeed, sigma, rotorSpeed, hubSpeed, backupSpeed, verticalSpeed float64
	// direction is in degrees from the prevailing wind.
	direction float64
}

func newWind(random *rand.Rand, turbulenceFactor float64) wind {
	w := wind{
		// Wakes slow the wind by up to 20%.
		fairSpeed: fairWindSpeed * (1.1 - 0.2*random.Float64()), turbulenceFactor: turbulenceFactor,
		large: newGaussMarkov(30, random), medium: newGaussMarkov(3, random), small: newGaussMarkov(0.3, random),
		backup: newGaussMarkov(0.3, random), vertical: newGaussMarkov(1, random),
		lateral: newGaussMarkov(8, random), lateralSmall: newGaussMarkov(0.5, random),
		verticalShear: newGaussMarkov(5, random), horizontalShear: newGaussMarkov(5, random),
	}
	for index := range w.bladeEddies {
		w.bladeEddies[index] = newGaussMarkov(0.5, random)
	}
	w.rotorSpeed = w.fairSpeed
	return w
}

func (w *wind) advance(random *rand.Rand, intensity float64) {
	w.meanSpeed = w.fairSpeed + intensity*(stormWindSpeed-fairWindSpeed)
	fairSigma := fairTurbulence * w.turbulenceFactor
	w.sigma = fairSigma + intensity*(stormTurbulence-fairSigma)
	coherent := max(1, w.meanSpeed+w.sigma*(0.7*w.large.advance(random)+0.6*w.medium.advance(random)))
	applyLag(&w.rotorSpeed, coherent, 0.4)
	small := w.small.advance(random)
	w.hubSpeed = max(0, coherent+0.35*w.sigma*small)
	w.backupSpeed = max(0, coherent+0.35*w.sigma*(0.8*small+0.6*w.backup.advance(random)))
	w.verticalSpeed = 0.5 * w.sigma * w.vertical.advance(random)
	lateralSpeed := w.sigma * (0.7*w.lateral.advance(random) + 0.35*w.lateralSmall.advance(random))
	w.direction = intensity*stormVeer + degreesPerRadian*lateralSpeed/w.meanSpeed
	w.verticalShear.advance(random)
	w.horizontalShear.advance(random)
	for index := range w.bladeEddies {
		w.bladeEddies[index].advance(random)
	}
}

// getShear returns the speed difference that a blade meets at an azimuth, measured from the top.
func (w *wind) getShear(sine, cosine float64) float64 {
	return (0.01*w.meanSpeed+0.4*w.sigma*w.verticalShear.value)*cosine + 0.4*w.sigma*w.horizontalShear.value*sine
}
