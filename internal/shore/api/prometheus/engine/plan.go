package engine

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/storage"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// delegation describes a range function that the twin evaluates, from its rollups where it can.
type delegation struct {
	statistic apiv1.Statistic
	// replacement is the function that the engine then applies to the twin's one point per step. It treats the
	// labels as the original does.
	replacement string
}

var delegations = map[string]delegation{
	"absent_over_time":  {apiv1.Statistic_STATISTIC_COUNT, "absent_over_time"},
	"present_over_time": {apiv1.Statistic_STATISTIC_COUNT, "present_over_time"},
	"count_over_time":   {apiv1.Statistic_STATISTIC_COUNT, "max_over_time"},
	"sum_over_time":     {apiv1.Statistic_STATISTIC_SUM, "max_over_time"},
	"avg_over_time":     {apiv1.Statistic_STATISTIC_MEAN, "max_over_time"},
	"min_over_time":     {apiv1.Statistic_STATISTIC_MINIMUM, "max_over_time"},
	"max_over_time":     {apiv1.Statistic_STATISTIC_MAXIMUM, "max_over_time"},
	"first_over_time":   {apiv1.Statistic_STATISTIC_FIRST, "last_over_time"},
	"last_over_time":    {apiv1.Statistic_STATISTIC_LAST, "last_over_time"},
	"delta":             {apiv1.Statistic_STATISTIC_DELTA, "max_over_time"},
	"increase":          {apiv1.Statistic_STATISTIC_INCREASE, "max_over_time"},
	"rate":              {apiv1.Statistic_STATISTIC_INCREASE, "max_over_time"},
}

// plan states how one selector is read.
type plan struct {
	// position is that of the selector in the query.
	position posrange.Pos
	// statistic is what the twin evaluates. It is unspecified if the engine needs every sample.
	statistic apiv1.Statistic
	// function is the range function over the selector, if there is one.
	function string
	rangeMs  int64
	// hintMarginMs is how long before the first step the engine's hints start.
	hintMarginMs int64
	// isAligned means that the steps are a subquery's: multiples of the step, minus offsetMs.
	isAligned bool
	offsetMs  int64
	// isAggregated means that the reply may not show which series lack a value.
	isAggregated bool
}

// planSelectors returns the plan of each selector, by its first matcher, and replaces the delegated functions.
func planSelectors(statement *parser.EvalStmt) map[*labels.Matcher]plan {
	plans := map[*labels.Matcher]plan{}
	parser.Inspect(statement.Expr, func(node parser.Node, path []parser.Node) error {
		if selector, isSelector := node.(*parser.VectorSelector); isSelector {
			plans[selector.LabelMatchers[0]] = planSelector(selector, path, statement.LookbackDelta)
		}
		return nil
	})
	return plans
}

func isNode[Node parser.Node](node parser.Node) bool {
	_, found := node.(Node)
	return found
}

// getAncestor returns the node at distance from the end of path, if it is a Node.
func getAncestor[Node parser.Node](path []parser.Node, distance int) (node Node, found bool) {
	if distance <= len(path) {
		node, found = path[len(path)-distance].(Node)
	}
	return node, found
}

func planSelector(selector *parser.VectorSelector, path []parser.Node, lookback time.Duration) plan {
	if selector.Timestamp != nil {
		// The engine's timestamp function ignores the offset of such a selector, although its hints do not.
		selector.Timestamp, selector.OriginalOffset = new(*selector.Timestamp-selector.OriginalOffset.Milliseconds()), 0
	}
	matrix, hasRange := getAncestor[*parser.MatrixSelector](path, 1)
	p := plan{position: selector.PosRange.Start, offsetMs: selector.OriginalOffset.Milliseconds()}
	p.isAligned = selector.Timestamp == nil && slices.ContainsFunc(path, isNode[*parser.SubqueryExpr])
	p.isAggregated = slices.ContainsFunc(path, isNode[*parser.AggregateExpr])
	if !hasRange {
		p.statistic, p.hintMarginMs = apiv1.Statistic_STATISTIC_SAMPLE, lookback.Milliseconds()-1
		aggregation, found := getAncestor[*parser.AggregateExpr](path, 1)
		// A shorter look-back needs the samples' times.
		if found && (aggregation.Op == parser.COUNT || aggregation.Op == parser.GROUP) && lookback >= defaultLookback {
			p.statistic = apiv1.Statistic_STATISTIC_PRESENCE
		}
		return p
	}
	matrix.Range = max(matrix.Range, time.Millisecond)
	p.rangeMs = matrix.Range.Milliseconds()
	if call, isCalled := getAncestor[*parser.Call](path, 2); isCalled {
		p.function = call.Func.Name
		if delegated, found := delegations[p.function]; found {
			p.statistic = delegated.statistic
			call.Func, matrix.Range = parser.Functions[delegated.replacement], time.Millisecond
		}
	}
	p.hintMarginMs = matrix.Range.Milliseconds() - 1
	return p
}

// stepGrid is count times, stepMs apart from startMs.
type stepGrid struct {
	startMs, stepMs, count int64
}

func (g stepGrid) getTime(index int64) int64 { return g.startMs + index*g.stepMs }

// getGrid returns the times at which the engine can evaluate the selector, after its offset.
func (p *plan) getGrid(hints *storage.SelectHints) stepGrid {
	grid := stepGrid{startMs: hints.Start + p.hintMarginMs, stepMs: max(hints.Step, 1)}
	if p.isAligned {
		// A subquery's range excludes its start.
		grid.startMs += grid.stepMs - ((grid.startMs+p.offsetMs)%grid.stepMs+grid.stepMs)%grid.stepMs
	}
	if grid.startMs <= hints.End {
		grid.count = (hints.End-grid.startMs)/grid.stepMs + 1
	}
	return grid
}

// isInValueDomain reports whether the statistic is a value that the channel can have, as opposed to a sum or a change.
func (p *plan) isInValueDomain() bool {
	return p.statistic == apiv1.Statistic_STATISTIC_SAMPLE ||
		p.statistic >= apiv1.Statistic_STATISTIC_MEAN && p.statistic <= apiv1.Statistic_STATISTIC_LAST
}
