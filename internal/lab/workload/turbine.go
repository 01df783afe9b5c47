package workload

import (
	"math"
	"math/rand/v2"
)

// The turbine is a variable-speed, pitch-regulated 5 MW machine on a monopile. Units are m, s,
// rad, kN, kNm and kW. One blade element at elementRadius stands for each blade.
const (
	bladeCount       = 3
	degreesPerRadian = 180 / math.Pi
	rpmPerRadianRate = 30 / math.Pi

	ratedRotorSpeed = 12.1 / rpmPerRadianRate
	ratedTorque     = 4180.0
	rotorInertia    = 43_800.0
	gearRatio       = 97.0
	efficiency      = 0.944
	hubHeight       = 90.0
	elementRadius   = 45.0
	inductionFactor = 0.75
	liftSlope       = 0.49
	dragFactor      = 0.066
	bladeWeightLoad = 3500.0

	pitchProportionalGain = 1.0
	pitchIntegralGain     = 0.4
	maxPitchRate          = 8 / degreesPerRadian
	featheredPitch        = 88 / degreesPerRadian
	// yawRate and yawDeadband are in degrees.
	yawRate     = 0.5
	yawDeadband = 8.0
)

// The uneven farm: the share of turbines in each group, and its factor.
const (
	parkedShare = 0.03
	// A worn turbine has failing sensors and bearings, and stands in a wake.
	wornShare            = 0.02
	wornNoiseFactor      = 5.0
	wornTurbulenceFactor = 3.0
)

type blade struct {
	pitch, pitchRate float64
	// thrust and torque are aerodynamic loads; flap, edge and torsion are root moments.
	thrust, torque      float64
	flap, edge, torsion resonator
}

// turbine is the physical state of one machine, without sensor noise.
type turbine struct {
	random *rand.Rand
	// position is 0 at the farm's upwind edge and 1 at the other.
	position    float64
	parked      bool
	noiseFactor float64
	intensity   float64
	wind        wind

	rotorSpeed, azimuth, pitchIntegral, generatorTorque, power  float64
	blades                                                      [bladeCount]blade
	thrust, tiltMoment, yawMoment, shaftBendingY, shaftBendingZ float64
	drivetrain                                                  resonator
	// The tower's first and second modes in each direction, its torsion, and the nacelle's nodding.
	foreAft, sideSide, foreAftSecond, sideSideSecond, towerTorsion, nodding resonator
	wave, ripple                                                            resonator

	// gridRandom is seeded alike on all turbines of a farm, because they share one grid.
	gridRandom                   *rand.Rand
	gridFlicker, frequencyOffset gaussMarkov
	phaseFlicker                 [3]gaussMarkov
	// roughness is the short-term variation of the drivetrain's vibration.
	roughness [4]gaussMarkov

	yawPosition, meanYawError float64
	yawDirection              int64
	// fastHeat and slowHeat are the load, from 0 to 1, as seen by small and large thermal masses.
	fastHeat, slowHeat, ambientTemperature, temperatureOffset float64
	energy                                                    float64
	revolutionCount                                           uint64
}

func newTurbine(seed uint64, deviceIndex int) *turbine {
	random := rand.New(rand.NewPCG(mixSeed(seed, 0), mixSeed(seed, uint64(deviceIndex)+2)))
	gridRandom := rand.New(rand.NewPCG(mixSeed(seed, 0), mixSeed(seed, 1)))
	// Low-discrepancy sequences give a farm of any size its share of each group and position.
	_, group := math.Modf(0.5 + float64(deviceIndex)*(math.Phi-1))
	_, position := math.Modf(float64(deviceIndex) * (math.Sqrt2 - 1))
	vary := func(value float64) float64 { return value * (0.95 + 0.1*random.Float64()) }
	t := &turbine{
		random:             random,
		gridRandom:         gridRandom,
		position:           position,
		parked:             group < parkedShare,
		noiseFactor:        0.7 + 0.6*random.Float64(),
		azimuth:            2 * math.Pi * random.Float64(),
		drivetrain:         newResonator(vary(1.7), 0.02),
		foreAft:            newResonator(vary(0.32), 0.06),
		sideSide:           newResonator(vary(0.31), 0.04),
		foreAftSecond:      newResonator(vary(2.1), 0.04),
		sideSideSecond:     newResonator(vary(2.0), 0.04),
		towerTorsion:       newResonator(vary(1.4), 0.1),
		nodding:            newResonator(vary(1.2), 0.1),
		wave:               newResonator(vary(0.13), 0.15),
		ripple:             newResonator(vary(0.45), 0.3),
		gridFlicker:        newGaussMarkov(0.5, gridRandom),
		frequencyOffset:    newGaussMarkov(20, gridRandom),
		ambientTemperature: 11,
		temperatureOffset:  random.NormFloat64(),
		energy:             4e7 * random.Float64(),
		revolutionCount:    random.Uint64N(2e7),
	}
	turbulenceFactor := 0.7 + 0.6*random.Float64()
	if group > 1-wornShare {
		t.noiseFactor, turbulenceFactor = wornNoiseFactor, wornTurbulenceFactor
	}
	t.wind = newWind(random, turbulenceFactor)
	for index := range bladeCount {
		t.blades[index] = blade{
			flap: newResonator(vary(0.68), 0.3), edge: newResonator(vary(1.08), 0.04),
			torsion: newResonator(vary(2.2), 0.15),
		}
		t.phaseFlicker[index] = newGaussMarkov(0.3, random)
	}
	for index := range t.roughness {
		t.roughness[index] = newGaussMarkov(0.3, random)
	}
	t.reachEquilibrium()
	return t
}

// reachEquilibrium starts the turbine near its equilibrium and lets the remaining transient decay.
func (t *turbine) reachEquilibrium() {
	const settlingTickCount = 200
	if t.parked {
		for index := range t.blades {
			t.blades[index].pitch = featheredPitch
		}
	} else {
		t.rotorSpeed = ratedRotorSpeed * t.wind.fairSpeed / 11.4
	}
	for tick := range settlingTickCount {
		t.advance(0)
		if tick < settlingTickCount/10 {
			t.foreAft.position, t.foreAft.velocity = t.thrust, 0
			t.fastHeat, t.slowHeat = t.power/5000, t.power/5000
		}
	}
}

// advance moves the turbine forward by one tick.
func (t *turbine) advance(intensity float64) {
	t.intensity = intensity
	t.wind.advance(t.random, intensity)
	// buffeting scales the broadband pressure of eddies that are too small to model one by one.
	buffeting := t.wind.meanSpeed * t.wind.sigma
	t.advanceRotor(buffeting)
	t.advanceTower(buffeting)
	t.advanceYaw()

	t.gridFlicker.advance(t.gridRandom)
	t.frequencyOffset.advance(t.gridRandom)
	for index := range t.phaseFlicker {
		t.phaseFlicker[index].advance(t.random)
	}
	for index := range t.roughness {
		t.roughness[index].advance(t.random)
	}
	applyLag(&t.fastHeat, t.power/5000, 60)
	applyLag(&t.slowHeat, t.power/5000, 600)
	applyLag(&t.ambientTemperature, 11-4*intensity, 30)
	t.energy += t.power * (tickSeconds / 3600)
}

func (t *turbine) advanceRotor(buffeting float64) {
	collectivePitch := t.controlPitch()
	t.thrust = 0
	t.tiltMoment = 0
	t.yawMoment = 0
	aerodynamicTorque := 0.0
	sine, cosine := math.Sincos(t.azimuth)
	bladeSine, bladeCosine := sine, cosine
	for index := range t.blades {
		b := &t.blades[index]
		t.advanceBlade(index, collectivePitch, bladeSine, bladeCosine, buffeting)
		t.thrust += b.flap.position / elementRadius
		aerodynamicTorque += b.torque
		t.tiltMoment += b.flap.position * bladeCosine
		t.yawMoment += b.flap.position * bladeSine
		const sine120 = 0.8660254037844386
		bladeSine, bladeCosine = sine120*bladeCosine-0.5*bladeSine, -sine120*bladeSine-0.5*bladeCosine
	}
	t.shaftBendingY = t.tiltMoment*cosine + t.yawMoment*sine
	t.shaftBendingZ = t.yawMoment*cosine - t.tiltMoment*sine

	// Below rated speed the generator tracks the best tip speed ratio. It also damps the drivetrain.
	t.generatorTorque = 0
	if !t.parked {
		speedRatio := min(1, t.rotorSpeed/ratedRotorSpeed)
		t.generatorTorque = max(0, ratedTorque*speedRatio*speedRatio-0.03*t.drivetrain.velocity)
	}
	t.drivetrain.advance(0.12*aerodynamicTorque + 0.88*t.generatorTorque + buffeting*t.random.NormFloat64())
	t.rotorSpeed = max(0, t.rotorSpeed+(aerodynamicTorque-t.generatorTorque)*(tickSeconds/rotorInertia))
	t.power = efficiency * t.generatorTorque * t.getGeneratorSpeed() / gearRatio
	t.azimuth += t.rotorSpeed * tickSeconds
	if t.azimuth >= 2*math.Pi {
		t.azimuth -= 2 * math.Pi
		t.revolutionCount++
	}
}

// getGeneratorSpeed includes the twist rate of the shaft.
func (t *turbine) getGeneratorSpeed() float64 {
	const shaftStiffness = 867_000.0
	return gearRatio * (t.rotorSpeed - t.drivetrain.velocity/shaftStiffness)
}

// controlPitch is a PI controller of rotor speed, with feedforward from the wind so that a front
// does not overspeed the rotor.
func (t *turbine) controlPitch() float64 {
	if t.parked {
		return featheredPitch
	}
	speedError := t.rotorSpeed - ratedRotorSpeed
	feedforward := max(0, 0.018*(t.wind.meanSpeed-11.4))
	t.pitchIntegral = clamp(t.pitchIntegral+pitchIntegralGain*speedError*tickSeconds, -feedforward/2, 0.5)
	return max(0, feedforward+t.pitchIntegral+pitchProportionalGain*speedError)
}

func (t *turbine) advanceBlade(index int, collectivePitch, sine, cosine, buffeting float64) {
	b := &t.blades[index]
	shear := t.wind.getShear(sine, cosine)
	// Individual pitch control relieves the shear load once the turbine leaves fine pitch.
	demand := collectivePitch
	if !t.parked {
		demand += min(1, 20*collectivePitch) * 0.008 * shear
	}
	b.pitchRate = clamp((demand-b.pitch)/0.3, -maxPitchRate, maxPitchRate)
	b.pitch += b.pitchRate * tickSeconds

	inflow := inductionFactor * (t.wind.rotorSpeed + shear + 0.3*t.wind.sigma*t.wind.bladeEddies[index].value)
	elementSpeed := t.rotorSpeed * elementRadius
	pitchSine, pitchCosine := math.Sincos(b.pitch)
	normalSpeed := clamp(inflow*pitchCosine-elementSpeed*pitchSine, -10, 12) // The limits are stall.
	b.thrust = liftSlope * normalSpeed * (elementSpeed + 0.1*inflow)
	b.torque = liftSlope*elementRadius*normalSpeed*inflow - dragFactor*elementSpeed*elementSpeed
	b.flap.advance(b.thrust*elementRadius + 4*buffeting*t.random.NormFloat64())
	b.edge.advance(b.torque + bladeWeightLoad*sine + buffeting*t.random.NormFloat64())
	b.torsion.advance(-0.2*b.thrust + 0.1*buffeting*t.random.NormFloat64())
}

func (t *turbine) advanceTower(buffeting float64) {
	seaState := 1 + 3*t.intensity
	t.wave.advance(1.2 * seaState * t.random.NormFloat64())
	t.ripple.advance(0.006 * buffeting * t.random.NormFloat64())
	waveLoad := 8*t.wave.position + 40*t.ripple.position
	drag := 0.1 * t.wind.hubSpeed * t.wind.hubSpeed
	t.foreAft.advance(t.thrust + drag + waveLoad)
	t.sideSide.advance(t.drivetrain.position/hubHeight + 0.3*waveLoad + buffeting*t.random.NormFloat64())
	t.foreAftSecond.advance(0.1 * buffeting * t.random.NormFloat64())
	t.sideSideSecond.advance(0.1 * buffeting * t.random.NormFloat64())
	t.towerTorsion.advance(t.yawMoment + 3*buffeting*t.random.NormFloat64())
	t.nodding.advance(t.tiltMoment + 3*buffeting*t.random.NormFloat64())
}

// advanceYaw turns the nacelle when the mean yaw error leaves the deadband, until it changes sign.
func (t *turbine) advanceYaw() {
	applyLag(&t.meanYawError, t.wind.direction-t.yawPosition, 10)
	switch {
	case math.Abs(t.meanYawError) > yawDeadband:
		t.yawDirection = int64(math.Copysign(1, t.meanYawError))
	case t.meanYawError*float64(t.yawDirection) < 0:
		t.yawDirection = 0
	}
	t.yawPosition += float64(t.yawDirection) * yawRate * tickSeconds
}
