package alertmanager

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// The values of the label alertname.
const (
	alarmName        = "TwinsyncAlarm"
	undeterminedName = "TwinsyncAlarmUndetermined"
)

// alert is an element of /api/v2/alerts.
type alert struct {
	Labels      labels      `json:"labels"`
	Annotations annotations `json:"annotations"`
	StartsAt    time.Time   `json:"startsAt"`
	EndsAt      time.Time   `json:"endsAt"`
}

// labels identify an alert. Alertmanager notifies of labels that it has not seen, and of no other change.
type labels struct {
	Name string `json:"alertname"`
	Site string `json:"site"`
	alarmID
	Severity string `json:"severity"`
	// Sequence is the alarm's NoticeSequence, which makes each raise a new alert.
	Sequence string `json:"sequence,omitempty"`
}

// alarmID identifies an alarm within its site.
type alarmID struct {
	Device  string `json:"device,omitempty"`
	Channel string `json:"channel,omitempty"`
	Rule    string `json:"rule"`
}

type annotations struct {
	Summary    string `json:"summary"`
	Condition  string `json:"condition"`
	State      string `json:"state"`
	Cause      string `json:"cause"`
	Raised     string `json:"raised,omitempty"`
	Late       string `json:"late,omitempty"`
	Value      string `json:"value,omitempty"`
	Chattering string `json:"chattering,omitempty"`
}

func getAlarmID(source *alarm.Alarm) alarmID {
	return alarmID{source.Device, source.Channel, source.Rule}
}

// convertAlarm returns the alert of an alarm that is neither normal nor silenced. It has a start only if it was raised.
func convertAlarm(site string, source *alarm.Alarm) alert {
	a := alert{
		Labels: labels{Name: alarmName, Site: site, alarmID: getAlarmID(source), Severity: source.Severity.String()},
		Annotations: annotations{
			Summary: cmp.Or(source.Message, source.Condition), Condition: source.Condition,
			State: source.GetState().String(), Cause: source.Cause.String(),
		},
	}
	if source.IsChattering {
		a.Annotations.Chattering = "true"
	}
	if !source.IsActive && !source.IsUnacknowledged {
		a.Labels.Name = undeterminedName
		return a
	}
	a.Annotations.Condition = source.GetRaiseCondition()
	a.Annotations.Summary = cmp.Or(source.Message, a.Annotations.Condition)
	a.Labels.Sequence = strconv.FormatUint(source.NoticeSequence, 10)
	a.StartsAt = time.UnixMilli(source.Raise.TimeMs).UTC()
	a.Annotations.Raised = a.StartsAt.Format(time.RFC3339Nano)
	a.Annotations.Late = strconv.FormatBool(source.Raise.IsLate)
	if source.Channel != "" && source.Raise.HasValue() {
		a.Annotations.Value = fmt.Sprintf("%s ± %s %s", formatNumber(source.Raise.Value),
			formatNumber(source.Raise.Bound), source.Unit)
	}
	return a
}

// formatNumber does not round, and gives every digit of a 64-bit integer.
func formatNumber(number float64) string {
	if number == math.Trunc(number) && math.Abs(number) <= math.MaxUint64 {
		return strconv.FormatFloat(number, 'f', 0, 64)
	}
	return strconv.FormatFloat(number, 'g', -1, 64)
}
