//go:build browser

package endtoend_test

import (
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDashboardAcknowledgesAndShelvesAlarms(t *testing.T) {
	run := startDemoUntilCleanup(t, "--devices", "3")
	twins := expect.Must(client.New(client.Options{URLs: run.API, Token: run.Token}))
	defer twins.Close()
	expect.Must(twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{
		Name: "turning", Condition: "fenmark/wtg0002/rotor_speed > -1", Message: "<b>Turning</b>",
	}))
	p := openPage(startBrowser(t), t, getDashboardURL(run, 0))
	p.waitForText("#unacknowledged-count", "1")
	p.click(`#views button[value="alarms"]`)
	p.waitForText("#alarm-rows tr", "unacknowledged.*wtg0002/rotor_speed.*rpm.*<b>Turning</b>.*")
	p.typeText("#alarm-comment", "seen")
	p.click("#alarm-rows button.acknowledge")
	p.waitForText("#alarm-rows .badge", "acknowledged")
	p.click("#alarm-rows button.acknowledge + button")
	p.waitForText("#alarm-rows .badge", "shelved until .* active")

	var comments []string
	expect.NoError(t, twins.ReadAlarmEvents(t.Context(), &apiv1.ListAlarmEventsRequest{},
		func(events []*apiv1.AlarmEvent) error {
			for _, event := range events {
				if event.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_ACKNOWLEDGED {
					comments = append(comments, event.Comment)
				}
			}
			return nil
		}))
	expect.Equal(t, "comments of acknowledgements", comments, []string{"seen"})
}
