package console

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLateConditionResultsArePrintedAsUndetermined(t *testing.T) {
	var output strings.Builder
	handle := NewPrinter(&output, false).NewConditionHandler()
	resultPattern := regexp.MustCompile(`s/d/\w \w+`)
	newEvents := func(stream string, truth client.Truth) []client.ConditionResult {
		return []client.ConditionResult{{Stream: stream, Truth: truth}}
	}
	for _, step := range []struct {
		update   client.ConditionUpdate
		expected string
	}{
		{client.ConditionUpdate{Events: newEvents("s/d/x", client.False)}, "s/d/x false"},
		{client.ConditionUpdate{Events: newEvents("s/d/y", client.False)}, "s/d/y false"},
		{client.ConditionUpdate{Site: "other", Unavailable: errors.New("late")}, ""},
		{client.ConditionUpdate{Unavailable: errors.New("late")}, "s/d/x undetermined, s/d/y undetermined"},
		{client.ConditionUpdate{Events: newEvents("s/d/y", client.True)}, "s/d/y true, s/d/x false"},
		{client.ConditionUpdate{}, ""},
		{client.ConditionUpdate{Unavailable: errors.New("no quorum")}, "s/d/x undetermined, s/d/y undetermined"},
		{client.ConditionUpdate{Events: newEvents("s/d/x", client.Undetermined)}, "s/d/x undetermined, s/d/y true"},
	} {
		output.Reset()
		expect.NoError(t, handle(&step.update))
		results := resultPattern.FindAllString(strings.Join(strings.Fields(output.String()), " "), -1)
		expect.Equal(t, "printed results", strings.Join(results, ", "), step.expected)
	}
}
