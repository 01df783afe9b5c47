package expression

import "twinsync.example/twinsync/internal/schema"

// result is the value of a node.
type result struct {
	number number
	// quality is Good, Held, SensorFault or NoData.
	quality schema.Quality
	// timeMs is that of the newest sample in it, or 0 for a constant.
	timeMs int64
}

// node is a compiled part of an expression. It evaluates all of its operands, so that no window misses a sample.
type node func(scan Scan, timeMs int64) result

// merge returns a with the later time and the worse quality of the two.
func (a result) merge(b result) result {
	if a.timeMs = max(a.timeMs, b.timeMs); a.quality == schema.Good || b.quality == schema.SensorFault ||
		a.quality == schema.Held && b.quality == schema.NoData {
		a.quality = b.quality
	}
	return a
}

func (a result) withNumber(value number) result {
	if a.number = value; !value.isFinite() {
		a.quality = schema.SensorFault
	}
	return a
}

func newConstant(value number) node {
	return func(Scan, int64) result { return result{number: value, quality: schema.Good} }
}

// newInput reads the channel at index. A sample that a client would take as stale is missing.
func newInput(index int, kind schema.Kind, maxAgeMs int64) node {
	return func(scan Scan, timeMs int64) result {
		sample := scan.GetSample(index)
		input := result{quality: sample.Quality, timeMs: sample.TimeMs}
		if timeMs-sample.TimeMs > maxAgeMs || !sample.Quality.IsGood() && sample.Quality != schema.SensorFault {
			input.quality = schema.NoData
		} else if sample.Quality.IsGood() {
			input.number = convertSample(sample.Value, kind)
		}
		return input
	}
}

func newCall(apply func(a, b number) number, first, second node) node {
	return func(scan Scan, timeMs int64) result {
		a, b := first(scan, timeMs), second(scan, timeMs)
		if a = a.merge(b); !a.quality.IsGood() {
			return a
		}
		return a.withNumber(apply(a.number, b.number))
	}
}

// newLogic returns "or" if decidingValue is true, and otherwise "and". An operand with that value decides alone.
func newLogic(decidingValue bool, first, second node) node {
	decides := func(operand result) bool {
		return operand.quality.IsGood() && (operand.number.float != 0) == decidingValue
	}
	return func(scan Scan, timeMs int64) result {
		a, b := first(scan, timeMs), second(scan, timeMs)
		merged := a.merge(b)
		switch merged.number = newBoolean(decidingValue); {
		case decides(a) && (a.quality == schema.Good || !decides(b)):
			merged.quality = a.quality
		case decides(b):
			merged.quality = b.quality
		default:
			merged.number = newBoolean(!decidingValue)
		}
		return merged
	}
}

func newChoice(condition, ifTrue, ifFalse node) node {
	return func(scan Scan, timeMs int64) result {
		test, chosen, other := condition(scan, timeMs), ifTrue(scan, timeMs), ifFalse(scan, timeMs)
		if test.number.float == 0 {
			chosen, other = other, chosen
		}
		if chosen.timeMs = max(chosen.timeMs, other.timeMs); !test.quality.IsGood() {
			chosen.quality = schema.Good
		}
		return chosen.merge(test)
	}
}
