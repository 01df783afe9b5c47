package engine

import (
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

var (
	// linearFunctions and linearAggregations combine values by their sum, their differences or their order.
	linearFunctions = []string{
		"avg_over_time", "sum_over_time", "stddev_over_time", "stdvar_over_time", "quantile_over_time",
		"delta", "idelta", "deriv", "predict_linear", "rate", "irate", "increase",
	}
	linearAggregations = []parser.ItemType{parser.AVG, parser.SUM, parser.STDDEV, parser.STDVAR, parser.QUANTILE}
	// functionScales holds the functions whose result is circular if their first series is, with the factor between
	// the periods. circularAggregations is the same for the factor 1.
	functionScales = map[string]float64{
		"avg_over_time": 1, "min_over_time": 1, "max_over_time": 1, "first_over_time": 1, "last_over_time": 1,
		"quantile_over_time": 1, "label_replace": 1, "label_join": 1, "sort": 1, "sort_desc": 1, "round": 1, "ceil": 1,
		"floor": 1, "clamp": 1, "clamp_min": 1, "clamp_max": 1, "rad": math.Pi / 180, "deg": 180 / math.Pi,
	}
	circularAggregations = []parser.ItemType{
		parser.AVG, parser.MIN, parser.MAX, parser.QUANTILE, parser.TOPK, parser.BOTTOMK,
	}
)

// circularChannels holds the names of the channels with one period, by the position of their selector in the query.
type circularChannels map[posrange.Pos][]string

// recordCircularChannels notes those of the selector's channels that have a period.
func (r *selectorRead) recordCircularChannels() {
	if !slices.Contains(r.metrics, valueMetric) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, device := range r.devices {
		for _, channel := range device.Channels {
			if channel.Period == 0 {
				continue
			}
			if r.circular[channel.Period] == nil {
				r.circular[channel.Period] = circularChannels{}
			}
			if names := r.circular[channel.Period]; !slices.Contains(names[r.position], channel.Name) {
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
	return fmt.Errorf("%s would be wrong for %v: the channel is circular, and its values span more than half of the "+
		"period %v. For the mean of a direction X in degrees, use %s. If the channel does not wrap, give it the "+
		"period none", c.statistic, series, period, c.alternative)
}

// listSpanChecks returns the checks of all statistics in expression. It restricts its selectors to c.
func (c circularChannels) listSpanChecks(expression parser.Expr, period float64) (checks []spanCheck) {
	parser.Inspect(expression, func(node parser.Node, path []parser.Node) error {
		var check spanCheck
		var operand parser.Expr
		var span string
		switch node := node.(type) {
		case *parser.Call:
			if check.statistic = node.Func.Name; slices.Contains(linearFunctions, check.statistic) {
				operand, span = findSeriesArgument(node), "max_over_time(%[1]v) - min_over_time(%[1]v)"
				check.alternative = "`twinsync history --window`, or " +
					"deg(avg_over_time(sin(rad(X))[10m:]) atan2 avg_over_time(cos(rad(X))[10m:]))"
			}
		case *parser.AggregateExpr:
			if check.statistic = node.Op.String(); slices.Contains(linearAggregations, node.Op) {
				grouping := strings.ReplaceAll(strings.TrimPrefix(node.ShortString(), check.statistic), "%", "%%")
				operand, span = node.Expr, "max"+grouping+"(%[1]v) - min"+grouping+"(%[1]v)"
				check.alternative = "`twinsync aggregate`, or deg(avg(sin(rad(X))) atan2 avg(cos(rad(X))))"
			}
		}
		if scale := c.restrictToCircular(operand); scale != 0 {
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

// findSeriesArgument returns the first argument of call that is no scalar.
func findSeriesArgument(call *parser.Call) parser.Expr {
	isSeries := func(argument parser.Expr) bool { return argument.Type() != parser.ValueTypeScalar }
	return call.Args[slices.IndexFunc(call.Args, isSeries)]
}

// restrictToCircular returns the period of expression as a multiple of that of c, or 0 if it has none. It restricts
// the selectors that give it that period to c.
func (c circularChannels) restrictToCircular(expression parser.Expr) (scale float64) {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		names := c[node.PosRange.Start]
		if len(names) == 0 {
			return 0
		}
		alternatives := make([]string, len(names))
		for index, name := range names {
			alternatives[index] = regexp.QuoteMeta(name)
		}
		node.LabelMatchers = append(node.LabelMatchers,
			labels.MustNewMatcher(labels.MatchRegexp, "channel", strings.Join(alternatives, "|")))
		if node.Name == "" {
			node.LabelMatchers = append(node.LabelMatchers,
				labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, valueMetric))
		}
		return 1
	case *parser.MatrixSelector:
		return c.restrictToCircular(node.VectorSelector)
	case *parser.SubqueryExpr:
		return c.restrictToCircular(node.Expr)
	case *parser.ParenExpr:
		return c.restrictToCircular(node.Expr)
	case *parser.UnaryExpr:
		return c.restrictToCircular(node.Expr)
	case *parser.AggregateExpr:
		if slices.Contains(circularAggregations, node.Op) {
			return c.restrictToCircular(node.Expr)
		}
	case *parser.Call:
		if factor := functionScales[node.Func.Name]; factor != 0 {
			return factor * c.restrictToCircular(findSeriesArgument(node))
		}
	case *parser.BinaryExpr:
		return c.restrictOperands(node)
	}
	return 0
}

func (c circularChannels) restrictOperands(node *parser.BinaryExpr) (scale float64) {
	switch left, right := getConstant(node.LHS), getConstant(node.RHS); {
	case node.Op == parser.MUL && left != 0:
		return left * c.restrictToCircular(node.RHS)
	case node.Op == parser.MUL && right != 0:
		return right * c.restrictToCircular(node.LHS)
	case node.Op == parser.DIV && right != 0:
		return c.restrictToCircular(node.LHS) / right
	case node.Op == parser.ADD || node.Op == parser.SUB || node.Op == parser.LOR:
		return max(c.restrictToCircular(node.LHS), c.restrictToCircular(node.RHS))
	case node.ReturnBool:
	case node.Op.IsComparisonOperator() && node.LHS.Type() == parser.ValueTypeScalar:
		return c.restrictToCircular(node.RHS)
	case node.Op.IsComparisonOperator() || node.Op.IsSetOperator() || node.Op == parser.MOD:
		return c.restrictToCircular(node.LHS)
	}
	return 0
}

// getConstant returns the magnitude of expression if that is a number or pi(), or else 0.
func getConstant(expression parser.Expr) float64 {
	switch node := expression.(type) {
	case *parser.NumberLiteral:
		return math.Abs(node.Val)
	case *parser.ParenExpr:
		return getConstant(node.Expr)
	case *parser.Call:
		if node.Func.Name == "pi" {
			return math.Pi
		}
	}
	return 0
}
