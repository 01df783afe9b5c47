package api

import (
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// After an edit, the earlier raises of a rule keep their message.
func TestSearchReadsTheMessageOfEachAlarmOfARule(t *testing.T) {
	matcher := expect.Must(newAlarmFilter(&apiv1.ListAlarmsRequest{Words: []string{"hot"}})).newMatcher("site")
	for message, expected := range map[string]bool{"Too hot": true, "Too cold": false} {
		expect.Equal(t, message, matcher.matches(&alarm.Alarm{Rule: "oil", Message: message}), expected)
	}
}
