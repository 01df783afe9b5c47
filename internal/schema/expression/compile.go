package expression

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/parser"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/schema"
)

// maxOperationCount limits an evaluation. "a < b < c" and "b in [a, c]" repeat b, so the text's length does not.
const maxOperationCount = 4096

// ErrUnknownChannel is wrapped if an expression names a channel that its list lacks.
var ErrUnknownChannel = errors.New("the list has no channel")

// operand is a compiled node, and what is known of it.
type operand struct {
	node
	valueType valueType
	// channel is nil unless the operand is just a channel.
	channel *schema.Channel
	// minAgeLimitMs is the shortest time after which a channel in it is stale, or 0 for a constant.
	minAgeLimitMs  int64
	operationCount int
}

var invalidOperand = operand{node: newConstant(invalidNumber)}

// compiler translates the syntax tree of one channel. After an error it returns invalidOperand.
type compiler struct {
	*listCompiler
	output      *Output
	minInterval time.Duration
	err         error
}

func compileChannel(list *listCompiler, index int) (*Output, error) {
	output := &Output{Channel: index, definition: list.channels[index], dependencies: []int{index}}
	c := compiler{listCompiler: list, output: output, minInterval: math.MaxInt64}
	root := c.compileText(output.definition.Expression)
	if root.minAgeLimitMs == 0 {
		c.fail("it reads no channel, so it would never be sampled")
	} else if root.valueType == realType && output.definition.Kind != schema.Float {
		c.fail("its result can have a fraction; give the channel the type float, or use round()")
	}
	if other, isOtherChannel := errors.AsType[*Error](c.err); isOtherChannel {
		return nil, other
	} else if c.err != nil {
		return nil, &Error{index, output.definition.Name, c.err}
	}
	output.root, output.IsWhole = root.node, root.valueType == wholeType
	if err := list.findAmbiguity(output.definition.Expression, output.definition.Name); err != nil {
		list.Ambiguity = errors.Join(list.Ambiguity, &Error{index, output.definition.Name, err})
		output.root = func(Scan, int64) result { return result{quality: schema.SensorFault} }
	}
	output.definition.Interval = cmp.Or(output.definition.Interval, c.minInterval)
	slices.Sort(output.dependencies)
	output.dependencies = slices.Compact(output.dependencies)
	output.Inputs = slices.DeleteFunc(slices.Clone(output.dependencies), func(dependency int) bool {
		return list.channels[dependency].IsComputed()
	})
	return output, nil
}

func (c *compiler) fail(format string, arguments ...any) operand {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
	return invalidOperand
}

func (c *compiler) compileText(text string) operand {
	if len(text) > schema.MaxExpressionLength {
		return c.fail("it has %d bytes, and the limit is %d", len(text), schema.MaxExpressionLength)
	}
	tree, err := parser.Parse(text)
	if err == nil {
		return c.compile(tree.Node)
	}
	message, _, _ := strings.Cut(err.Error(), "\n")
	operators := strings.NewReplacer("&&", "", "||", "", "==", "", "!=", "", "<=", "", ">=", "").Replace(text)
	switch {
	case strings.ContainsAny(operators, "&|"):
		message += "; write bit(word, index), bitand(a, b) or bitor(a, b) for bits"
	case strings.Contains(operators, "="):
		message += "; write == to compare"
	case strings.Contains(text, ","):
		message += "; write numbers with a decimal point"
	case strings.Contains(text, " AND ") || strings.Contains(text, " OR ") || strings.Contains(text, "NOT "):
		message += "; write and, or and not in lower case"
	}
	return c.fail("%s", message)
}

func (c *compiler) compile(tree ast.Node) operand {
	if c.err != nil {
		return invalidOperand
	}
	compiled := c.compileNode(tree)
	if compiled.operationCount > maxOperationCount {
		return c.fail("it needs more than %d operations; move a part to another computed channel", maxOperationCount)
	}
	return compiled
}

func (c *compiler) compileNode(tree ast.Node) operand {
	if name, isName := getDottedName(tree); isName {
		return c.compileInput(name)
	}
	switch tree := tree.(type) {
	case *ast.IntegerNode:
		return operand{node: newConstant(newSigned(int64(tree.Value)))}
	case *ast.FloatNode:
		return operand{node: newConstant(newFloat(tree.Value)), valueType: realType}
	case *ast.BoolNode:
		return operand{node: newConstant(newBoolean(tree.Value))}
	case *ast.StringNode:
		return c.fail("the text %q can only be compared with a channel that has states and no scale", tree.Value)
	case *ast.UnaryNode:
		return c.applyFunction(tree.Operator, unaryOperators, c.compile(tree.Node))
	case *ast.BinaryNode:
		return c.compileBinary(tree)
	case *ast.ConditionalNode:
		condition, ifTrue, ifFalse := c.compileCondition("?", tree.Cond), c.compile(tree.Exp1), c.compile(tree.Exp2)
		return combine(newChoice(condition.node, ifTrue.node, ifFalse.node), max(ifTrue.valueType, ifFalse.valueType),
			condition, ifTrue, ifFalse)
	case *ast.BuiltinNode:
		return c.compileCall(tree.Name, tree.Arguments)
	case *ast.CallNode:
		return c.compileCall(tree.Callee.String(), tree.Arguments)
	}
	return c.fail("%.60q is not a number, a channel or a calculation; write channel('NAME') for an unusual name", tree)
}

// getDottedName recognizes a name such as WTUR.StWord.
func getDottedName(tree ast.Node) (name string, isName bool) {
	switch tree := tree.(type) {
	case *ast.IdentifierNode:
		return tree.Value, true
	case *ast.MemberNode:
		prefix, isName := getDottedName(tree.Node)
		if member, isText := tree.Property.(*ast.StringNode); isName && isText && !tree.Optional {
			return prefix + "." + member.Value, true
		}
	}
	return "", false
}

func combine(combined node, resultType valueType, operands ...operand) operand {
	result := operand{node: combined, valueType: resultType, operationCount: 1}
	for _, part := range operands {
		result.operationCount += part.operationCount
		if part.minAgeLimitMs != 0 {
			result.minAgeLimitMs = min(cmp.Or(result.minAgeLimitMs, part.minAgeLimitMs), part.minAgeLimitMs)
		}
	}
	return result
}

func (c *compiler) compileInput(name string) operand {
	index, isListed := c.indexByName[name]
	if !isListed {
		return c.fail("%w %q; names are case-sensitive, and one with other characters than "+
			"letters, digits, _ and . is written channel('NAME')", ErrUnknownChannel, name)
	}
	channel, dependencies := &c.channels[index], []int{index}
	if channel.IsComputed() {
		source, err := c.compileOutput(index)
		if err != nil {
			return c.fail("%w", err)
		}
		channel, dependencies = &source.definition, source.dependencies
		c.output.Sources = append(c.output.Sources, slices.Index(c.Outputs, source))
	}
	c.output.dependencies = append(c.output.dependencies, dependencies...)
	c.minInterval = min(c.minInterval, channel.Interval)
	c.output.definition.TimeResolution = max(c.output.definition.TimeResolution, channel.TimeResolution)
	input := operand{valueType: realType, channel: channel}
	if input.minAgeLimitMs = channel.StaleAfter(schema.DefaultLagLimits()).Milliseconds(); channel.MaxBound == 0 {
		input.valueType = exactType
	}
	input.node = newInput(index, channel.Kind, input.minAgeLimitMs)
	return input
}

func (c *compiler) compileCondition(operator string, tree ast.Node) operand {
	condition := c.compile(tree)
	if condition.valueType == realType {
		return c.fail("%s needs a comparison or an exact channel, and %.60q is neither", operator, tree)
	}
	return condition
}

func joinConditions(isOr bool, a, b operand) operand {
	return combine(newLogic(isOr, a.node, b.node), wholeType, a, b)
}

func (c *compiler) compileBinary(tree *ast.BinaryNode) operand {
	operator := tree.Operator
	switch left, isUnary := tree.Left.(*ast.UnaryNode); {
	case slices.Contains([]string{"and", "&&", "or", "||"}, operator):
		return joinConditions(operator == "or" || operator == "||",
			c.compileCondition(operator, tree.Left), c.compileCondition(operator, tree.Right))
	case isUnary && (left.Operator == "not" || left.Operator == "!"):
		return c.fail("not would apply before %s; write not (a %[1]s b)", operator)
	case operator == "^":
		return c.fail("write ** for a power, or bitxor(a, b)")
	case operator == "in":
		list, isList := tree.Right.(*ast.ArrayNode)
		if !isList || len(list.Nodes) == 0 {
			return c.fail("in needs a list, such as [1, 2]")
		}
		return c.compileEquality(tree.Left, list.Nodes...)
	case operator == "==":
		return c.compileEquality(tree.Left, tree.Right)
	case operator == "!=":
		return c.applyFunction("not", unaryOperators, c.compileEquality(tree.Left, tree.Right))
	}
	return c.applyFunction(operator, binaryOperators, c.compile(tree.Left), c.compile(tree.Right))
}

// compileEquality holds if subject equals any of candidates, which can name its states.
func (c *compiler) compileEquality(subjectTree ast.Node, candidates ...ast.Node) operand {
	if _, isText := subjectTree.(*ast.StringNode); isText && len(candidates) == 1 {
		subjectTree, candidates = candidates[0], []ast.Node{subjectTree}
	}
	subject, matches := c.compile(subjectTree), operand{node: newConstant(newBoolean(false))}
	for _, candidate := range candidates {
		for _, value := range c.listValues(subject, candidate) {
			matches = joinConditions(true, matches, c.applyFunction("==", binaryOperators, subject, value))
		}
	}
	return matches
}

// listValues returns the codes of a state of subject, or else the value of tree.
func (c *compiler) listValues(subject operand, tree ast.Node) (values []operand) {
	name, isText := tree.(*ast.StringNode)
	if !isText || subject.channel == nil || subject.channel.States == "" {
		return []operand{c.compile(tree)}
	}
	var names []string
	for state, codeText := range schema.SplitStates(subject.channel.States) {
		if names = append(names, state); !strings.EqualFold(state, name.Value) {
			continue
		}
		code, err := strconv.ParseInt(codeText, 10, 64)
		if digits, isHexadecimal := strings.CutPrefix(strings.ToLower(codeText), "0x"); isHexadecimal {
			code, err = strconv.ParseInt(digits, 16, 64)
		}
		if values = append(values, operand{node: newConstant(newSigned(code))}); err != nil {
			c.fail("the state %q of channel %q is %q, and not an integer", state, subject.channel.Name, codeText)
		}
	}
	if values == nil {
		c.fail("channel %q has no state %q, only %.200s", subject.channel.Name, name.Value, strings.Join(names, ", "))
	}
	return values
}

func (c *compiler) applyFunction(name string, functions map[string]function, operands ...operand) operand {
	f, exists := functions[name]
	switch {
	case !exists:
		return c.fail("%.40q is no operator or function of an expression", name)
	case f.operandCount == anyCount && len(operands) < 2:
		return c.fail("%s takes 2 or more arguments, not %d", name, len(operands))
	case f.operandCount != anyCount && len(operands) != f.operandCount:
		return c.fail("%s takes %d arguments, not %d", name, f.operandCount, len(operands))
	}
	widest := slices.MaxFunc(operands, func(a, b operand) int { return cmp.Compare(a.valueType, b.valueType) })
	if widest.valueType > f.operandType {
		return c.fail("%s needs a comparison, an integer or an exact channel, and not a number with a fraction; "+
			"a comparison after it needs parentheses", name)
	}
	if f.resultType == widestType {
		f.resultType = widest.valueType
	}
	if len(operands) == 1 {
		operands = append(operands, operand{node: newConstant(number{})})
	}
	result := operands[0]
	for _, next := range operands[1:] {
		result = combine(newCall(f.apply, result.node, next.node), f.resultType, result, next)
	}
	return result
}

func (c *compiler) compileCall(name string, arguments []ast.Node) operand {
	switch name {
	case "channel":
		if len(arguments) == 1 {
			if text, isText := arguments[0].(*ast.StringNode); isText {
				return c.compileInput(text.Value)
			}
		}
		return c.fail("channel takes one name in quotes")
	case "rate":
		return c.compileStatistic(name, (*window).computeRate, arguments)
	case "mean":
		return c.compileStatistic(name, (*window).computeMean, arguments)
	}
	var operands []operand
	for _, argument := range arguments {
		operands = append(operands, c.compile(argument))
	}
	return c.applyFunction(name, namedFunctions, operands...)
}

func (c *compiler) compileStatistic(name string, compute func(*window) number, arguments []ast.Node) operand {
	var length time.Duration
	if len(arguments) == 2 {
		if text, isText := arguments[1].(*ast.StringNode); isText {
			length, _ = duration.Parse(text.Value) // It returns 0 with an error.
		}
	}
	if length < time.Millisecond || length > MaxWindow {
		return c.fail("%s takes a value and a time of up to %v, as in %[1]s(power, '10m')", name, MaxWindow)
	}
	input := c.compile(arguments[0])
	switch channel := input.channel; {
	case input.minAgeLimitMs == 0:
		return c.fail("the first argument of %s reads no channel", name)
	case channel != nil && channel.GetPeriod() != 0:
		return c.fail("channel %q is circular, so its %s would be wrong where it wraps; set its period to none "+
			"if it never does", channel.Name, name)
	case channel != nil && channel.States != "":
		return c.fail("channel %q holds codes, which have no %s", channel.Name, name)
	}
	w := &window{
		lengthMs: length.Milliseconds(), maxDistanceMs: input.minAgeLimitMs, problem: schema.NoData,
		isCounter: input.channel != nil && input.channel.IsCounter,
	}
	c.output.windows = append(c.output.windows, w)
	return combine(newStatistic(w, compute, input.node), realType, input)
}
