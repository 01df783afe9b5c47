package workload

import (
	"fmt"
	"math"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// sensor defines one channel of the simulated turbine.
type sensor struct {
	schema.Channel
	// noise is the standard deviation of white sensor noise on an average turbine.
	noise float64
	// stepsPerUnit is the inverse of the resolution: a power of ten, at least 10 steps per bound.
	stepsPerUnit float64
	// measure returns the true value. An integer is exact, because it stays below 2^53.
	measure func(t *turbine) float64
}

// quantize rounds number to the resolution of a Float sensor.
func (s *sensor) quantize(number float64) schema.Value {
	return schema.FloatValue(math.Floor(number*s.stepsPerUnit+0.5) / s.stepsPerUnit)
}

// newSensor returns a Float channel whose noise is noiseRatio times its bound.
func newSensor(
	name, unit string, priority schema.Priority, bound, noiseRatio float64, measure func(*turbine) float64,
) sensor {
	s := sensor{noise: noiseRatio * bound, stepsPerUnit: 1, measure: measure}
	s.Channel = schema.Channel{
		Name: name, Unit: unit, Bound: bound, MaxBound: 16 * bound, Priority: priority,
		Interval: tickMs * time.Millisecond,
	}
	if priority == schema.High {
		s.MaxBound = 4 * bound
	}
	for s.stepsPerUnit*bound < 10 {
		s.stepsPerUnit *= 10
	}
	return s
}

func newExactSensor(
	name, unit string, priority schema.Priority, kind schema.Kind, measure func(*turbine) float64,
) sensor {
	return sensor{
		Channel: schema.Channel{
			Name: name, Unit: unit, Priority: priority, Kind: kind, Interval: tickMs * time.Millisecond,
		}, measure: measure,
	}
}

func newCounter(name, unit string, measure func(*turbine) float64) sensor {
	counter := newExactSensor(name, unit, schema.Low, schema.Uint, measure)
	counter.IsCounter = true
	return counter
}

// The values of turbine_state and alarm_code.
const (
	stateParked      = 1
	statePartialLoad = 3
	stateFullLoad    = 4
	alarmHighWind    = 310
	alarmOverspeed   = 520
)

// sensors is the channel list of every simulated turbine. Accelerometers and strain gauges are
// noisier relative to their bounds than encoders and thermometers.
var sensors = listSensors()

func listSensors() []sensor {
	list := append(listWindSensors(), listDrivetrainSensors()...)
	for index := range bladeCount {
		list = append(list, listBladeSensors(index)...)
	}
	list = append(list, listTowerSensors()...)
	list = append(list, listGridSensors()...)
	list = append(list, listConditionSensors()...)
	return append(list, listStatusSensors()...)
}

func listWindSensors() []sensor {
	const prevailingDirection = 240
	return []sensor{
		newSensor("wind_speed", "m/s", schema.High, 0.2, 0.2, func(t *turbine) float64 { return t.wind.hubSpeed }),
		newSensor("wind_speed_backup", "m/s", schema.Normal, 0.2, 0.25, func(t *turbine) float64 {
			return t.wind.backupSpeed
		}),
		newSensor("wind_speed_vertical", "m/s", schema.Low, 0.2, 0.2, func(t *turbine) float64 {
			return t.wind.verticalSpeed
		}),
		newSensor("wind_direction", "deg", schema.Normal, 1, 0.2, func(t *turbine) float64 {
			return prevailingDirection + t.wind.direction
		}),
		newSensor("yaw_error", "deg", schema.Normal, 1, 0.2, func(t *turbine) float64 {
			return t.wind.direction - t.yawPosition
		}),
		newSensor("yaw_position", "deg", schema.Normal, 0.2, 0.1, func(t *turbine) float64 {
			return prevailingDirection + t.yawPosition
		}),
		newSensor("wave_elevation", "m", schema.Low, 0.05, 0.2, func(t *turbine) float64 {
			return t.wave.position + t.ripple.position
		}),
	}
}

func listDrivetrainSensors() []sensor {
	return []sensor{
		newSensor("rotor_speed", "rpm", schema.High, 0.02, 0.2, func(t *turbine) float64 {
			return t.rotorSpeed * rpmPerRadianRate
		}),
		newSensor("generator_speed", "rpm", schema.High, 1, 0.2, func(t *turbine) float64 {
			return t.getGeneratorSpeed() * rpmPerRadianRate
		}),
		newSensor("generator_torque", "kNm", schema.High, 0.1, 0.2, func(t *turbine) float64 {
			return t.generatorTorque / gearRatio
		}),
		newSensor("active_power", "kW", schema.High, 10, 0.2, func(t *turbine) float64 { return t.power }),
		newSensor("rotor_azimuth", "deg", schema.Normal, 1, 0.1, func(t *turbine) float64 {
			return t.azimuth * degreesPerRadian
		}),
		newSensor("rotor_thrust", "kN", schema.Normal, 5, 0.25, func(t *turbine) float64 { return t.thrust }),
		newSensor("shaft_torque", "kNm", schema.Normal, 20, 0.25, func(t *turbine) float64 {
			return t.drivetrain.position
		}),
		newSensor("shaft_bending_y", "kNm", schema.Normal, 50, 0.25, func(t *turbine) float64 {
			return t.shaftBendingY
		}),
		newSensor("shaft_bending_z", "kNm", schema.Normal, 50, 0.25, func(t *turbine) float64 {
			return t.shaftBendingZ
		}),
	}
}

func listBladeSensors(index int) []sensor {
	name := func(quantity string) string { return fmt.Sprintf("blade%d_%s", index+1, quantity) }
	return []sensor{
		newSensor(name("pitch_angle"), "deg", schema.High, 0.05, 0.1, func(t *turbine) float64 {
			return t.blades[index].pitch * degreesPerRadian
		}),
		newSensor(name("pitch_rate"), "deg/s", schema.Normal, 0.05, 0.2, func(t *turbine) float64 {
			return t.blades[index].pitchRate * degreesPerRadian
		}),
		newSensor(name("pitch_motor_current"), "A", schema.Low, 0.5, 0.25, func(t *turbine) float64 {
			return 300*t.blades[index].pitchRate - 0.25*t.blades[index].torsion.position
		}),
		newSensor(name("flap_moment"), "kNm", schema.Normal, 50, 0.25, func(t *turbine) float64 {
			return t.blades[index].flap.position
		}),
		newSensor(name("edge_moment"), "kNm", schema.Normal, 50, 0.25, func(t *turbine) float64 {
			return t.blades[index].edge.position
		}),
		newSensor(name("torsion_moment"), "kNm", schema.Normal, 2, 0.25, func(t *turbine) float64 {
			return t.blades[index].torsion.position
		}),
		newSensor(name("tip_acceleration"), "m/s2", schema.Normal, 0.5, 0.3, func(t *turbine) float64 {
			return t.blades[index].flap.acceleration/2000 + t.blades[index].torsion.acceleration/1500
		}),
	}
}

func listTowerSensors() []sensor {
	// The tower's stiffness at hub height, in kN/m, for the first and the second mode.
	const first, second = 1800.0, 18_000.0
	return []sensor{
		newSensor("tower_acceleration_fore_aft", "m/s2", schema.High, 0.02, 0.3, func(t *turbine) float64 {
			return t.foreAft.acceleration/first + t.foreAftSecond.acceleration/second
		}),
		newSensor("tower_acceleration_side_side", "m/s2", schema.High, 0.02, 0.3, func(t *turbine) float64 {
			return t.sideSide.acceleration/first + t.sideSideSecond.acceleration/second
		}),
		newSensor("nacelle_acceleration_vertical", "m/s2", schema.Normal, 0.02, 0.3, func(t *turbine) float64 {
			return t.nodding.acceleration / 2e5
		}),
		newSensor("tower_top_tilt_moment", "kNm", schema.Normal, 100, 0.25, func(t *turbine) float64 {
			return t.nodding.position
		}),
		newSensor("tower_top_roll_moment", "kNm", schema.Normal, 20, 0.25, func(t *turbine) float64 {
			return t.drivetrain.position + 5*t.sideSideSecond.position
		}),
		newSensor("tower_top_yaw_moment", "kNm", schema.Normal, 100, 0.25, func(t *turbine) float64 {
			return t.towerTorsion.position
		}),
		newSensor("tower_mid_moment_fore_aft", "kNm", schema.Normal, 200, 0.25, func(t *turbine) float64 {
			return 45*(t.foreAft.position+t.foreAftSecond.position) + t.nodding.position
		}),
		newSensor("tower_mid_moment_side_side", "kNm", schema.Normal, 100, 0.25, func(t *turbine) float64 {
			return 45 * (t.sideSide.position + t.sideSideSecond.position)
		}),
		newSensor("tower_base_moment_fore_aft", "kNm", schema.Normal, 400, 0.25, func(t *turbine) float64 {
			return hubHeight*(t.foreAft.position-t.foreAftSecond.position) + t.nodding.position
		}),
		newSensor("tower_base_moment_side_side", "kNm", schema.Normal, 200, 0.25, func(t *turbine) float64 {
			return hubHeight * (t.sideSide.position - t.sideSideSecond.position)
		}),
		newSensor("tower_inclination_fore_aft", "deg", schema.Low, 0.005, 0.25, func(t *turbine) float64 {
			return 0.9*t.foreAft.position/first + 5*t.foreAftSecond.position/second + t.nodding.position/2e5
		}),
		newSensor("foundation_shear_side_side", "kN", schema.Low, 10, 0.25, func(t *turbine) float64 {
			return t.sideSide.position - 3*t.sideSideSecond.position + 18*t.wave.velocity + 12*t.ripple.velocity
		}),
		newSensor("foundation_shear_fore_aft", "kN", schema.Low, 10, 0.25, func(t *turbine) float64 {
			return t.foreAft.position - 3*t.foreAftSecond.position + 60*t.wave.velocity + 40*t.ripple.velocity
		}),
	}
}

// getPhaseVoltage returns a line-to-line voltage at the converter. It rises with the turbine's own
// export, and flickers with the fluctuating output of the whole farm.
func (t *turbine) getPhaseVoltage(phase int) float64 {
	return 690 + 0.002*t.power + t.wind.sigma*(0.8*t.gridFlicker.value+0.3*t.phaseFlicker[phase].value)
}

// getReactivePower follows the converter's voltage droop.
func (t *turbine) getReactivePower() float64 {
	if t.parked {
		return 0
	}
	return -20 * ((t.getPhaseVoltage(0)+t.getPhaseVoltage(1)+t.getPhaseVoltage(2))/3 - 695)
}

func listGridSensors() []sensor {
	const sqrt3 = 1.7320508075688772
	list := []sensor{
		newSensor("reactive_power", "kvar", schema.Normal, 10, 0.2, (*turbine).getReactivePower),
		newSensor("generator_current", "A", schema.Normal, 10, 0.25, func(t *turbine) float64 {
			return math.Sqrt(t.generatorTorque*t.generatorTorque + 6e5*t.rotorSpeed*t.rotorSpeed)
		}),
		newSensor("grid_frequency", "Hz", schema.Normal, 0.005, 0.2, func(t *turbine) float64 {
			return 50 + 0.02*t.frequencyOffset.value
		}),
		newSensor("dc_link_voltage", "V", schema.Normal, 1, 0.25, func(t *turbine) float64 {
			return 1100 + 0.01*t.drivetrain.velocity + 1.5*t.wind.sigma*t.gridFlicker.value
		}),
	}
	for phase := range 3 {
		list = append(list,
			newSensor(fmt.Sprintf("grid_voltage_l%d", phase+1), "V", schema.Normal, 0.5, 0.2, func(t *turbine) float64 {
				return t.getPhaseVoltage(phase)
			}),
			newSensor(fmt.Sprintf("grid_current_l%d", phase+1), "A", schema.Normal, 10, 0.2, func(t *turbine) float64 {
				reactive := t.getReactivePower()
				return 1000 * math.Sqrt(t.power*t.power+reactive*reactive) / (sqrt3 * t.getPhaseVoltage(phase))
			}))
	}
	return list
}

func listConditionSensors() []sensor {
	var list []sensor
	// A vibration channel is the RMS velocity over one tick. It grows with speed and shock loads.
	for index, part := range []string{"main_bearing", "gearbox_input", "gearbox_output", "generator"} {
		list = append(list, newSensor(part+"_vibration", "mm/s", schema.Normal, 0.1, 0.25, func(t *turbine) float64 {
			shock := math.Abs(t.drivetrain.velocity)/1500 + 0.25*t.wind.sigma*math.Abs(1.5+t.roughness[index].value)
			return (0.5+0.3*float64(index))*t.noiseFactor*t.rotorSpeed + shock
		}))
	}
	// Each temperature rises above ambient with the load on a fast and on a slow thermal mass.
	for _, part := range []struct {
		name             string
		idle, fast, slow float64
	}{
		{"ambient", 0, 0, 0}, {"nacelle", 10, 0, 12}, {"main_bearing", 18, 0, 20}, {"gearbox_oil", 35, 2, 25},
		{"gearbox_bearing", 38, 14, 22}, {"generator_winding", 30, 30, 50}, {"converter", 20, 25, 10},
		{"transformer", 30, 3, 45},
	} {
		list = append(list,
			newSensor(part.name+"_temperature", "degC", schema.Low, 0.2, 0.15, func(t *turbine) float64 {
				return t.ambientTemperature + part.idle*(1+0.05*t.temperatureOffset) + part.fast*t.fastHeat +
					part.slow*t.slowHeat
			}))
	}
	return append(list,
		newSensor("gearbox_oil_pressure", "bar", schema.Low, 0.02, 0.25, func(t *turbine) float64 {
			return 1 + t.getGeneratorSpeed()/50 + 0.03*t.wind.sigma*t.roughness[1].value
		}),
		newSensor("yaw_gear_torque", "kNm", schema.Low, 10, 0.25, func(t *turbine) float64 {
			return 60*float64(t.yawDirection) + t.towerTorsion.position/12 + t.towerTorsion.velocity/150
		}),
		newSensor("yaw_brake_pressure", "bar", schema.Low, 0.5, 0.2, func(t *turbine) float64 {
			return 170 - 140*math.Abs(float64(t.yawDirection)) + t.towerTorsion.position/400
		}))
}

func listStatusSensors() []sensor {
	return []sensor{
		newExactSensor("turbine_state", "", schema.High, schema.Int, (*turbine).getState),
		newExactSensor("alarm_code", "", schema.High, schema.Int, (*turbine).getAlarmCode),
		newExactSensor("yaw_state", "", schema.Low, schema.Int, func(t *turbine) float64 {
			return float64(t.yawDirection)
		}),
		newCounter("energy_counter", "kWh", func(t *turbine) float64 { return t.energy }),
		newCounter("revolution_counter", "", func(t *turbine) float64 { return float64(t.revolutionCount) }),
	}
}

func (t *turbine) getState() float64 {
	switch {
	case t.parked:
		return stateParked
	case t.blades[0].pitch > 1/degreesPerRadian:
		return stateFullLoad
	}
	return statePartialLoad
}

func (t *turbine) getAlarmCode() float64 {
	switch {
	case t.rotorSpeed*rpmPerRadianRate > 13.2:
		return alarmOverspeed
	case t.wind.hubSpeed > 32:
		return alarmHighWind
	}
	return 0
}
