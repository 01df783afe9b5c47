package alarm

import "twinsync.example/twinsync/internal/schema/alarmrule"

// An excursion can span an edit of the severity. If late readings show a part of it that is more severe than operators
// have seen, that part gets a raise of its own. A fresh live value needs none; see adoptDescription.

// raiseIfMoreSevere raises the active decision d late if its severity exceeds reported, that of its excursion.
func (e *evaluation) raiseIfMoreSevere(d *decision, reported alarmrule.Severity) {
	if e.findOrigin(d, true).severity > reported {
		eventCount := len(e.recorder.pending)
		d.isRaised = true
		e.raiseLate(d)
		e.describeRaise(eventCount, d)
	}
}

// raiseMoreSevereParts takes the decisions of an excursion that has its raise.
func (e *evaluation) raiseMoreSevereParts(excursion []decision) {
	var reported alarmrule.Severity
	for index := range excursion {
		reported = max(reported, excursion[index].reportedSeverity)
	}
	for index := 0; reported != 0 && index < len(excursion); index++ {
		if d := &excursion[index]; d.isActive && !d.isRaised {
			e.raiseIfMoreSevere(d, reported)
			reported = max(reported, d.reportedSeverity)
		}
	}
}

// decideAtSeverityEdit gives next, which starts at first and continues a decided run after previous, a decision if its
// severity is higher. An edit of only the severity starts no revision, and so no run.
func (e *evaluation) decideAtSeverityEdit(previous, first *reading, next *run) {
	descriptions := e.listRevisionDescriptions(first.revision)
	if len(descriptions) == 0 {
		return
	}
	before := e.findDescription(first.revision, max(previous.timeMs, e.findWrittenMs(previous.end)))
	after := e.findDescription(first.revision, max(next.endMs, e.findFrameWrittenMs()))
	// The run's last good reading is unknown after a bad one.
	if after.severity > before.severity || previous.isBad && after != descriptions[0].description {
		e.addDecision(&first.sortKey,
			transition{isActive: true, timeMs: next.endMs, value: next.value, bound: next.bound})
	}
}
