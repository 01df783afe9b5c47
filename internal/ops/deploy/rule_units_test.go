package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const listInKelvin = "channel,unit,bound,max_bound,priority\noil,K,0.5,2,high\nspeed,rpm,1,2,high\nspare,,1,2,low\n"

func addRules(t *testing.T, directory, rules string) {
	editFile(t, filepath.Join(directory, PlanName), "  link_kbps:", "  alarms: ["+rules+"]\n  link_kbps:")
}

func listConditions(t *testing.T, source *revision.Revision) (conditions []string) {
	var settings config.Twin
	expect.NoError(t, config.DecodePart(source, source.Settings, &settings))
	for _, rule := range settings.AlarmRules["fenmark"] {
		conditions = append(conditions, rule.Condition)
	}
	return conditions
}

func TestNewRuleStatesTheUnitIfAnEarlierListHasAnother(t *testing.T) {
	directory := expect.Must(createDeployment(t, listInKelvin))
	editFile(t, filepath.Join(directory, "channels.csv"), ",K,", ",degC,")
	addRules(t, directory, "{name: a, condition: oil > 65}, {name: b, condition: 'o* > 65'}, "+
		"{name: c, condition: speed > 9}")
	first := applyRevision(directory)
	expect.Equal(t, "the conditions", listConditions(t, first), []string{"oil > 65 degC", "o* > 65 degC", "speed > 9"})
	expect.Equal(t, "the revision of the next apply", applyRevision(directory).Number, first.Number)
}

func TestNewRuleThatAlsoSelectsAStreamWithoutAUnitGetsThePlannedOne(t *testing.T) {
	directory := expect.Must(createDeployment(t, listInKelvin))
	editFile(t, filepath.Join(directory, "channels.csv"), ",rpm,", ",Hz,")
	addRules(t, directory, "{name: a, condition: 'sp* > 9'}")
	// A unit in the condition would be no fix, since it excludes the stream "spare".
	condition := listConditions(t, applyRevision(directory))[0]
	expect.Failure(t, condition == "sp* > 9", "the twins have to infer the unit of %q", condition)
}

func TestOnlyAnUndoChangesTheUnitOfAThresholdThatStatesNone(t *testing.T) {
	directory := expect.Must(createDeployment(t, listInKelvin))
	addRules(t, directory, "{name: a, condition: oil > 338}")
	earlier := applyRevision(directory)
	editFile(t, filepath.Join(directory, "channels.csv"), ",K,", ",degC,")
	_, err := Prepare(directory, nil)
	expectText(t, fmt.Sprint(err), "write the unit after the threshold")
	editFile(t, filepath.Join(directory, PlanName), "338", "65 degC")
	undo := expect.Must(PrepareEarlier(directory, earlier.Plan, applyRevision(directory), true))
	expect.Equal(t, "the conditions", listConditions(t, undo.Revision), []string{"oil > 338 K"})
	expect.NoError(t, undo.Write())
	rotation := expect.Must(AdvanceRotation(directory, undo.Revision, nil, true)).Change
	expect.Equal(t, "the conditions in a rotation", listConditions(t, rotation.Revision), []string{"oil > 338 K"})
}

func TestUneditedRuleKeepsItsTextWhenAnotherListHasAnotherUnit(t *testing.T) {
	directory := expect.Must(createDeployment(t, listInKelvin))
	addRules(t, directory, "{name: a, condition: oil > 338}")
	applyRevision(directory)
	otherList := strings.Replace(listInKelvin, ",K,", ",degF,", 1)
	expect.NoError(t, os.WriteFile(filepath.Join(directory, archiveName, "other.csv"), []byte(otherList), 0o600))
	editFile(t, filepath.Join(directory, PlanName), "338}", "338}, {name: b, condition: oil > 350}")
	expected, inForce := []string{"oil > 338", "oil > 350 K"}, applyRevision(directory)
	expect.Equal(t, "the conditions", listConditions(t, inForce), expected)
	expect.Equal(t, "the revision of the next apply", applyRevision(directory).Number, inForce.Number)
	rotation := expect.Must(AdvanceRotation(directory, inForce, nil, true)).Change
	expect.Equal(t, "the conditions in a rotation", listConditions(t, rotation.Revision), expected)
}

func TestNewConditionStatesNoUnitIfADeviceCanStillHaveNone(t *testing.T) {
	directory := expect.Must(createDeployment(t, listInKelvin))
	editFile(t, filepath.Join(directory, "channels.csv"), ",K,", ",degC,")
	addRules(t, directory, "{name: a, condition: oil > 65}")
	applyRevision(directory)
	otherList := strings.Replace(listInKelvin, ",K,", ",,", 1)
	expect.NoError(t, os.WriteFile(filepath.Join(directory, archiveName, "other.csv"), []byte(otherList), 0o600))
	editFile(t, filepath.Join(directory, PlanName), "65}", "65}, {name: b, condition: oil > 70}")
	expect.Equal(t, "the conditions", listConditions(t, applyRevision(directory)),
		[]string{"oil > 65 degC", "oil > 70"})
}

func TestCompletedRuleIsNotEditedByAStreamWithoutAUnit(t *testing.T) {
	directory := expect.Must(createDeployment(t, listInKelvin))
	editFile(t, filepath.Join(directory, "channels.csv"), ",K,", ",degC,")
	addRules(t, directory, "{name: a, condition: 'oil* > 65'}")
	expect.Equal(t, "the conditions", listConditions(t, applyRevision(directory)), []string{"oil* > 65 degC"})
	editFile(t, filepath.Join(directory, "channels.csv"), "spare", "oil_2")
	condition := listConditions(t, applyRevision(directory))[0]
	expect.Failure(t, condition == "oil* > 65", "the condition becomes %q, which restarts its delays", condition)
}
