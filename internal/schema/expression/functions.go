package expression

import "math"

// valueType orders what is known of a value before any reading. Each includes those before it.
type valueType uint8

const (
	// wholeType is always an integer. A truth value is 0 or 1.
	wholeType valueType = iota
	// exactType is an integer as long as the exact channels in it are.
	exactType
	realType
	// widestType, as a function's result, is the type of its widest operand.
	widestType
)

// function is an operator or a named function that needs all of its operands. One with a single operand ignores b.
type function struct {
	operandCount int
	// operandType is the widest type that it takes.
	operandType, resultType valueType
	apply                   func(a, b number) number
}

// anyCount is the operandCount of a function that folds two or more.
const anyCount = 0

var unaryOperators = map[string]function{
	"-":   {1, realType, widestType, func(a, _ number) number { return negate(a) }},
	"+":   {1, realType, widestType, func(a, _ number) number { return a }},
	"not": logicalNot,
	"!":   logicalNot,
}

var logicalNot = function{1, exactType, wholeType, func(a, _ number) number { return newBoolean(a.float == 0) }}

var binaryOperators = map[string]function{
	"+":  {2, realType, widestType, add},
	"-":  {2, realType, widestType, func(a, b number) number { return add(a, negate(b)) }},
	"*":  {2, realType, widestType, multiply},
	"/":  {2, realType, realType, func(a, b number) number { return newFloat(a.float / b.float) }},
	"%":  {2, realType, widestType, computeModulo},
	"**": {2, realType, realType, func(a, b number) number { return newFloat(math.Pow(a.float, b.float)) }},
	"==": newComparison(func(order int) bool { return order == 0 }),
	"<":  newComparison(func(order int) bool { return order < 0 }),
	"<=": newComparison(func(order int) bool { return order <= 0 }),
	">":  newComparison(func(order int) bool { return order > 0 }),
	">=": newComparison(func(order int) bool { return order >= 0 }),
}

var namedFunctions = map[string]function{
	"abs": {1, realType, widestType, func(a, _ number) number {
		if a.float < 0 {
			return negate(a)
		}
		return a
	}},
	"sqrt":   {1, realType, realType, func(a, _ number) number { return newFloat(math.Sqrt(a.float)) }},
	"round":  newRounding(math.Round),
	"floor":  newRounding(math.Floor),
	"ceil":   newRounding(math.Ceil),
	"min":    newExtremum(-1),
	"max":    newExtremum(1),
	"bit":    newBitFunction(true, func(a, b uint64) uint64 { return a >> b & 1 }),
	"bitshr": newBitFunction(true, func(a, b uint64) uint64 { return a >> b }),
	"bitshl": newBitFunction(true, func(a, b uint64) uint64 { return a << b }),
	"bitand": newBitFunction(false, func(a, b uint64) uint64 { return a & b }),
	"bitor":  newBitFunction(false, func(a, b uint64) uint64 { return a | b }),
	"bitxor": newBitFunction(false, func(a, b uint64) uint64 { return a ^ b }),
}

func newComparison(holds func(order int) bool) function {
	return function{2, realType, wholeType, func(a, b number) number { return newBoolean(holds(compare(a, b))) }}
}

func newRounding(round func(float64) float64) function {
	return function{1, realType, wholeType, func(a, _ number) number {
		if a.isInteger {
			return a
		}
		return newFloat(round(a.float))
	}}
}

func newExtremum(order int) function {
	return function{anyCount, realType, widestType, func(a, b number) number {
		if compare(b, a) == order {
			return b
		}
		return a
	}}
}

// newBitFunction works on 64 bits. takesPosition means that b is the index of one.
func newBitFunction(takesPosition bool, apply func(a, b uint64) uint64) function {
	return function{2, exactType, wholeType, func(a, b number) number {
		if !a.isInteger || !b.isInteger || takesPosition && b.getBits() >= 64 {
			return invalidNumber
		}
		return newInteger(apply(a.getBits(), b.getBits()), false)
	}}
}
