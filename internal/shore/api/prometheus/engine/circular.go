package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
)

// PromQL takes 359 and 1 degrees for 358 apart. Its statistics of a circular channel are right, as those of a window,
// while the values span at most half a period. So for each such statistic, a second query looks for a wider span.
// Codes are checked in the same way, with the period 0: they have a statistic only where all are equal.

const codePeriod = 0

var (
	// safeFunctions and safeAggregations select or count values. Any other range function or aggregation is checked.
	safeFunctions = []string{
		"min_over_time", "max_over_time", "first_over_time", "last_over_time", "count_over_time", "present_over_time",
		"absent_over_time", "changes", "resets",
	}
	safeAggregations = []parser.ItemType{
		parser.MIN, parser.MAX, parser.TOPK, parser.BOTTOMK, parser.COUNT, parser.COUNT_VALUES, parser.GROUP,
	}
	// periodlessFunctions and periodlessAggregations turn a circular operand into a result that is not. Any other
	// result is taken to be circular.
	periodlessFunctions = []string{
		"sin", "cos", "tan", "sgn", "timestamp", "absent", "absent_over_time", "present_over_time", "count_over_time",
		"changes", "resets", "stddev_over_time", "stdvar_over_time", "delta", "idelta", "deriv", "rate", "irate",
		"increase",
	}
	periodlessAggregations = []parser.ItemType{
		parser.COUNT, parser.COUNT_VALUES, parser.GROUP, parser.STDDEV, parser.STDVAR,
	}
	functionScales = map[string]float64{"rad": math.Pi / 180, "deg": 180 / math.Pi}
)

// circularChannels holds the names of the channels with one period, by the position of their selector in the query.
type circularChannels map[posrange.Pos][]string

// recordCircularChannels notes those of the selector's channels that have a period or are codes.
func (r *selectorRead) recordCircularChannels() {
	if !slices.Contains(r.metrics, valueMetric) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, device := range r.devices {
		for _, channel := range device.Channels {
			period := channel.Period
			if channel.Code {
				period = codePeriod
			} else if period == 0 {
				continue
			}
			if r.circular[period] == nil {
				r.circular[period] = circularChannels{}
			}
			if names := r.circular[period]; !slices.Contains(names[r.position], channel.Name) {
				names[r.position] = append(names[r.position], channel.Name)
			}
		}
	}
}

// checkCircularStatistics fails if a statistic in the query, which q has read, combines values of a circular channel
// that span more than half of its period.
func (q *querier) checkCircularStatistics(ctx context.Context, newQuery queryFactory) error {
	for _, period := range slices.Sorted(maps.Keys(q.circular)) {
		// The engine has changed its own copy, and has parsed the same text without an error.
		expression, _ := q.parser.ParseExpr(q.Form.Get("query"))
		for _, check := range q.circular[period].listSpanChecks(expression, period) {
			_, err := q.evaluate(ctx, newQuery, check.query, func(result *promql.Result) error {
				return check.interpretResult(result.Value, period)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// spanCheck is a query with a result wherever the operand of statistic spans more than half a period.
type spanCheck struct {
	statistic, query string
	// alternative is the right way to a mean.
	alternative string
}

func (c *spanCheck) interpretResult(result parser.Value, period float64) error {
	var series labels.Labels
	switch result := result.(type) {
	case promql.Vector:
		if len(result) == 0 {
			return nil
		}
		series = result[0].Metric
	case promql.Matrix:
		if len(result) == 0 {
			return nil
		}
		series = result[0].Metric
	}
	if period == codePeriod {
		return fmt.Errorf("%s would be wrong for %v: the channel has states, so its numbers are codes. For the "+
			"share of the code 3 in X, use avg(X == bool 3) or avg_over_time((X == bool 3)[10m:])", c.statistic, series)
	}
	return fmt.Errorf("%s would be wrong for %v: the channel is circular, and its values span more than half of the "+
		"period %v. For the mean of a direction X in degrees, use %s. If the channel does not wrap, give it the "+
		"period none", c.statistic, series, period, c.alternative)
}

// listSpanChecks returns the checks of all statistics in expression.
func (c circularChannels) listSpanChecks(expression parser.Expr, period float64) (checks []spanCheck) {
	parser.Inspect(expression, func(node parser.Node, path []parser.Node) error {
		var check spanCheck
		var operand parser.Expr
		var span string
		switch node := node.(type) {
		case *parser.Call:
			index := slices.Index(node.Func.ArgTypes, parser.ValueTypeMatrix)
			if check.statistic = node.Func.Name; index >= 0 && !slices.Contains(safeFunctions, check.statistic) {
				operand, span = node.Args[index], "max_over_time(%[1]v) - min_over_time(%[1]v)"
				check.alternative = "`twinsync history --window`, or " +
					"deg(avg_over_time(sin(rad(X))[10m:]) atan2 avg_over_time(cos(rad(X))[10m:]))"
			}
		case *parser.AggregateExpr:
			if check.statistic = node.Op.String(); !slices.Contains(safeAggregations, node.Op) {
				grouping := strings.ReplaceAll(strings.TrimPrefix(node.ShortString(), check.statistic), "%", "%%")
				operand, span = node.Expr, "max"+grouping+"(%[1]v) - min"+grouping+"(%[1]v)"
				check.alternative = "`twinsync aggregate`, or deg(avg(sin(rad(X))) atan2 avg(cos(rad(X))))"
			}
		}
		if operand, scale := c.isolateCircular(operand); scale != 0 {
			check.query = fmt.Sprintf(span+" > %[2]v", operand, scale*period/2)
			// A subquery evaluates the statistic at its own steps.
			for _, ancestor := range slices.Backward(path) {
				if subquery, isSubquery := ancestor.(*parser.SubqueryExpr); isSubquery {
					steps := strings.TrimPrefix(subquery.String(), subquery.Expr.String())
					check.query = "max_over_time((" + check.query + ")" + steps + ")"
				}
			}
			checks = append(checks, check)
		}
		return nil
	})
	return checks
}

// isolateCircular returns a copy of expression that has only the channels of c, and the factor by which it multiplies
// their period. That is 0 if expression is not circular. The copy has means for sums, and lacks varying factors.
func (c circularChannels) isolateCircular(expression parser.Expr) (isolated parser.Expr, scale float64) {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		if names := c[node.PosRange.Start]; len(names) > 0 {
			return restrictSelector(*node, names), 1
		}
	case *parser.MatrixSelector:
		copied := *node
		copied.VectorSelector, scale = c.isolateCircular(node.VectorSelector)
		return &copied, scale
	case *parser.SubqueryExpr:
		copied := *node
		copied.Expr, scale = c.isolateCircular(node.Expr)
		return &copied, scale
	case *parser.ParenExpr:
		isolated, scale = c.isolateCircular(node.Expr)
		return &parser.ParenExpr{Expr: isolated}, scale
	case *parser.UnaryExpr:
		copied := *node
		copied.Expr, scale = c.isolateCircular(node.Expr)
		return &copied, scale
	case *parser.AggregateExpr:
		if copied := *node; !slices.Contains(periodlessAggregations, node.Op) {
			if copied.Expr, scale = c.isolateCircular(node.Expr); node.Op == parser.SUM {
				copied.Op = parser.AVG
			}
			return &copied, scale
		}
	case *parser.Call:
		return c.isolateArgument(*node)
	case *parser.BinaryExpr:
		return c.isolateOperands(node)
	}
	return expression, 0
}

func restrictSelector(selector parser.VectorSelector, channels []string) *parser.VectorSelector {
	alternatives := make([]string, len(channels))
	for index, name := range channels {
		alternatives[index] = regexp.QuoteMeta(name)
	}
	selector.LabelMatchers = append(slices.Clone(selector.LabelMatchers),
		labels.MustNewMatcher(labels.MatchRegexp, "channel", strings.Join(alternatives, "|")))
	if selector.Name == "" {
		selector.LabelMatchers = append(selector.LabelMatchers,
			labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, valueMetric))
	}
	return &selector
}

func (c circularChannels) isolateArgument(call parser.Call) (parser.Expr, float64) {
	for index := 0; index < len(call.Args) && !slices.Contains(periodlessFunctions, call.Func.Name); index++ {
		if isolated, scale := c.isolateCircular(call.Args[index]); scale != 0 {
			call.Args = slices.Clone(call.Args)
			if call.Args[index] = isolated; call.Func.Name == "sum_over_time" {
				call.Func = parser.Functions["avg_over_time"]
			}
			return &call, scale * cmp.Or(functionScales[call.Func.Name], 1)
		}
	}
	return &call, 0
}

func (c circularChannels) isolateOperands(node *parser.BinaryExpr) (parser.Expr, float64) {
	left, leftScale := c.isolateCircular(node.LHS)
	right, rightScale := c.isolateCircular(node.RHS)
	leftConstant, rightConstant := math.Abs(foldConstant(node.LHS)), math.Abs(foldConstant(node.RHS))
	copied := *node
	copied.LHS, copied.RHS = left, right
	switch {
	case node.ReturnBool || leftScale == 0 && rightScale == 0:
		return node, 0
	case node.Op == parser.MUL && leftConstant > 0:
		return &copied, leftConstant * rightScale
	case node.Op == parser.MUL && rightConstant > 0:
		return &copied, leftScale * rightConstant
	case node.Op == parser.DIV && rightConstant > 0:
		return &copied, leftScale / rightConstant
	case node.Op == parser.ADD || node.Op == parser.SUB || node.Op == parser.LOR:
		return &copied, cmp.Or(min(leftScale, rightScale), leftScale, rightScale)
	case node.Op.IsComparisonOperator() && node.LHS.Type() == parser.ValueTypeScalar:
		copied.LHS = node.LHS
		return &copied, rightScale
	case node.Op.IsComparisonOperator() || node.Op.IsSetOperator() || node.Op == parser.MOD:
		copied.RHS = node.RHS
		return &copied, leftScale
	}
	if leftScale == 0 {
		left, leftScale = right, rightScale
	}
	if left.Type() != node.Type() {
		left = &parser.Call{Func: parser.Functions["vector"], Args: parser.Expressions{left}}
	}
	return &parser.ParenExpr{Expr: left}, leftScale
}

// foldConstant returns the value of expression if that has only numbers, pi(), * and /, or else NaN.
func foldConstant(expression parser.Expr) float64 {
	switch node := expression.(type) {
	case *parser.NumberLiteral:
		return node.Val
	case *parser.ParenExpr:
		return foldConstant(node.Expr)
	case *parser.Call:
		if node.Func.Name == "pi" {
			return math.Pi
		}
	case *parser.BinaryExpr:
		switch left, right := foldConstant(node.LHS), foldConstant(node.RHS); node.Op {
		case parser.MUL:
			return left * right
		case parser.DIV:
			return left / right
		}
	}
	return math.NaN()
}
