package deterministic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	operatorRandomStream = 0x6f70657261746f72
	operatorInterval     = 400 * time.Millisecond
	// maxOperatorDelay is the longest time from reading the alarms to sending a command.
	maxOperatorDelay     = 3 * time.Second
	maxSilencingDuration = 12 * time.Second
)

// startOperators gives commands at random until the scenario ends, whatever faults are in effect.
func (s *simulation) startOperators() {
	if !s.HasOperators {
		return
	}
	s.operatorCommands = map[string]check.OperatorCommand{}
	random := rand.New(rand.NewPCG(s.Seed, operatorRandomStream))
	for offset := time.Duration(0); offset < s.Scenario.DurationS.Duration(); offset += operatorInterval {
		s.timers.add(s.start+offset, func() { s.prepareOperatorCommand(random) })
	}
}

// prepareOperatorCommand reads the alarms from any running replica, however far behind, and sends a command later.
func (s *simulation) prepareOperatorCommand(random *rand.Rand) {
	replica := s.replicas[random.IntN(len(s.replicas))]
	if !replica.isServing() {
		return
	}
	id := fmt.Sprint("command ", len(s.operatorCommands))
	command := twin.Command{RequestID: id, Operation: twin.ChangeAlarms, Alarm: alarm.Command{
		Author: alarm.Author{Token: "operator", Comment: id}, Streams: []string{siteName + "/*/*"},
		Duration: time.Second + time.Duration(random.Int64N(int64(maxSilencingDuration))),
		Action: choose(random, alarm.Acknowledge, alarm.Acknowledge, alarm.Acknowledge, alarm.Acknowledge, alarm.Shelve,
			alarm.Shelve, alarm.Unshelve, alarm.RemoveFromService, alarm.ReturnToService),
	}}
	checked := check.OperatorCommand{
		DurationMs: command.Alarm.Duration.Milliseconds(), SeenSequences: map[check.AlarmName]uint64{},
	}
	if command.Alarm.Action >= alarm.RemoveFromService {
		checked.Device = choose(random, s.devices...).name
		command.Alarm.Streams = []string{siteName + "/" + checked.Device + "/*"}
		command.Alarm.Targets = []alarm.Target{{Device: checked.Device}}
	}
	for a := range replica.getMachine().Twin.GetAlarms().IterateAlarms(alarm.SelectAll(), false) {
		if checked.Device == "" && random.IntN(3) == 0 {
			checked.SeenSequences[getAlarmName(a)] = a.Raise.Sequence
			command.Alarm.Targets = append(command.Alarm.Targets,
				alarm.Target{Rule: a.Rule, Device: a.Device, Channel: a.Channel, RaiseSequence: a.Raise.Sequence})
		}
	}
	if len(command.Alarm.Targets) == 0 {
		return
	}
	s.operatorCommands[id] = checked
	s.timers.add(s.now+time.Duration(random.Int64N(int64(maxOperatorDelay))), func() {
		// A client repeats a request on several nodes.
		for _, replica := range s.replicas {
			if replica.isServing() && replica.getStatus().Ready {
				replica.getMachine().Twin.View(func(view *twin.View) { command.IssuedMs = view.TimeMs() })
				replica.driver.Propose(replica.getNow(), siteName, shore.WrapTwinCommand(command.Append(nil)))
			}
		}
	})
}

func getAlarmName(a *alarm.Alarm) check.AlarmName {
	return check.AlarmName{Rule: a.Rule, Device: a.Device, Channel: a.Channel}
}

func describeShownAlarm(a *alarm.Alarm) check.ShownAlarm {
	return check.ShownAlarm{
		Name: getAlarmName(a), IsActive: a.IsActive, IsUnacknowledged: a.IsUnacknowledged, IsChattering: a.IsChattering,
		ShelvedUntilMs: a.ShelvedUntilMs, OutOfServiceUntilMs: a.OutOfServiceUntilMs, RaiseSequence: a.Raise.Sequence,
	}
}

// describeOperatorJournal converts events, the whole journal of site.
func (s *simulation) describeOperatorJournal(site *twin.Site, events []alarm.Event) *check.OperatorJournal {
	journal := &check.OperatorJournal{Commands: s.operatorCommands}
	for index := range events {
		event := &events[index]
		journal.Events = append(journal.Events, check.OperatorEvent{
			Sequence: event.Sequence, TimeMs: event.TimeMs, Kind: event.Kind.String(), Token: event.Token,
			Comment: event.Comment, Alarm: describeShownAlarm(&event.Alarm),
		})
	}
	site.View(func(view *twin.View) { journal.EndMs = view.TimeMs() })
	for a := range site.GetAlarms().IterateAlarms(alarm.SelectAll(), false) {
		journal.FinalAlarms = append(journal.FinalAlarms, describeShownAlarm(a))
	}
	for _, entry := range site.GetAlarms().OutOfService {
		journal.FinalOutOfService = append(journal.FinalOutOfService, entry.Device)
	}
	return journal
}
