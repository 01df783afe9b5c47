package table

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const computedHeader = "channel;bound;max_bound;priority;scale;states;expression\n" +
	"wind;0,1;0,4;high;1\nstate;0;0;high;1;Stopped=0|Running=2\nscaled;0;0;low;2;Off=1\n"

func TestComputedChannelIsAnIntegerOnlyIfEachResultIs(t *testing.T) {
	rows := expect.Must(ParseChannelRows(strings.NewReader(computedHeader+
		"idle;0;0;high;1;;state == 'Stopped' and wind > 5\ntwice;0;0;low;;;=state * 2\n"), "list"))
	expect.Equal(t, "kinds", []schema.Kind{rows[3].Kind, rows[4].Kind}, []schema.Kind{schema.Int, schema.Float})
	expect.Equal(t, "the number of measured rows", len(ListMeasuredRows(rows)), 3)
	list := expect.Must(schema.New(ListChannels(rows)))
	expect.Equal(t, "the decoded list", expect.Must(schema.Parse(list.Append(nil))).Channels, list.Channels)
}

func TestMistakeInAnExpressionNamesItsLine(t *testing.T) {
	for row, expected := range map[string]string{
		"c;0;0;low;;;gust > 5":        `line 5, field "expression": the list has no channel "gust"`,
		"c;0;0;low;;;scaled == 'Off'": "states and no scale",
		"c;0;0;low;10;;state":         `line 5, field "scale": a channel with an expression is not read`,
	} {
		_, err := ParseChannelRows(strings.NewReader(computedHeader+row+"\n"), "list")
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: %v, expected %q", row, err, expected)
		}
	}
}

func TestRuleChannelIsStaleNoSoonerThanAllOfItsInputs(t *testing.T) {
	for inputs, expected := range map[string]time.Duration{
		"a,0,0,high,7s\nb,0,0,normal,": 8 * time.Second, "a,0,0,high,1m\nb,0,0,normal,": 10 * time.Second,
		"a,0,0,high,\nb,0,0,normal,7s": 2 * time.Second, "a,0,0,high,1m\nb,0,0,normal,7s": 8 * time.Second,
	} {
		list := strings.NewReader("channel,bound,max_bound,priority,interval\n" + inputs)
		rows := expect.Must(ParseChannelRows(list, "list"))
		rows = expect.Must(AppendRuleChannels(rows, RuleChannel{Name: "rule", Expression: "a == 0 and b > 5"}))
		channel := expect.Must(expression.Compile(ListChannels(rows))).CompleteChannels()[2]
		expect.Equal(t, inputs, channel.StaleAfter(schema.DefaultLagLimits()), expected)
	}
}
