package alertmanager

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/schema/label"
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
	// planned is the JSON object of the plan's labels, or empty if there are none. A map would not be comparable.
	planned string
}

// fixedLabels is labels without its methods.
type fixedLabels labels

func encodePlannedLabels(planned label.Set) string {
	if len(planned) == 0 {
		return ""
	}
	text, _ := json.Marshal(planned) // A map of strings always encodes.
	return string(text)
}

func (l labels) MarshalJSON() ([]byte, error) {
	text, err := json.Marshal(fixedLabels(l))
	if err != nil || l.planned == "" {
		return text, err
	}
	return append(append(text[:len(text)-1], ','), l.planned[1:]...), nil
}

func (l *labels) UnmarshalJSON(text []byte) error {
	var all label.Set
	err := json.Unmarshal(text, &all)
	// encoding/json would match a field in any letter case.
	*l = labels{
		Name: all["alertname"], Site: all["site"], alarmID: alarmID{all["device"], all["channel"], all["rule"]},
		Severity: all["severity"], Sequence: all["sequence"],
	}
	maps.DeleteFunc(all, func(name, _ string) bool { return label.ValidateName(name) != nil })
	l.planned = encodePlannedLabels(all)
	return err
}

// alarmID identifies an alarm within its site.
type alarmID struct {
	Device  string `json:"device,omitempty"`
	Channel string `json:"channel,omitempty"`
	Rule    string `json:"rule"`
}

type annotations struct {
	Summary     string `json:"summary"`
	Condition   string `json:"condition"`
	State       string `json:"state"`
	Cause       string `json:"cause"`
	Raised      string `json:"raised,omitempty"`
	Late        string `json:"late,omitempty"`
	Value       string `json:"value,omitempty"`
	Chattering  string `json:"chattering,omitempty"`
	Description string `json:"description,omitempty"`
}

func getAlarmID(source *alarm.Alarm) alarmID {
	return alarmID{source.Device, source.Channel, source.Rule}
}

// convertAlarm is the function of that name, with the plan's labels and description.
func (t *table) convertAlarm(source *alarm.Alarm) alert {
	a, device := convertAlarm(t.site, source), t.labels.GetDevice(source.Device)
	a.Labels.planned, a.Annotations.Description = encodePlannedLabels(device.Labels),
		device.Descriptions[source.Channel]
	return a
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
