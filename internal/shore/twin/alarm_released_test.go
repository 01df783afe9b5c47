package twin

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runRandomAlarmStep applies one random edit, plan, action, outage or burst of readings to the five devices of f.
func (f *chatterFixture) runRandomAlarmStep(random *rand.Rand) {
	rule := alarmrule.Rule{
		Name: fmt.Sprint("r", random.IntN(2)), Severity: alarmrule.Severity(1 + random.IntN(4)),
		Condition: []string{"* > 90", "* > 90", "*/d0/c0 > 90", "c0 > 70"}[random.IntN(4)],
		OnDelay:   time.Duration(random.IntN(2)) * 2 * time.Second,
	}
	switch config := (SiteConfig{Revision: f.index + 1}); random.IntN(9) {
	case 0, 1:
		f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{rule}})
	case 2:
		expression := alarmrule.Rule{Name: rule.Name, Condition: "z != 0", ChannelExpression: "c0 > 1"}
		config.WatchedChannels = []alarmrule.WatchedChannels{{Devices: []string{"d0", "d1"}, Channels: []string{"z"}}}
		config.Rules = [][]alarmrule.Rule{nil, {rule}, {expression}}[random.IntN(3)]
		f.commitConfig(config)
	case 3:
		f.applyAction(alarm.Acknowledge, "site/*/*")
	case 4:
		f.runDevices(5+random.IntN(35), random.Perm(5)[:random.IntN(3)]...)
	case 5:
		for _, segment := range f.segments {
			segment.parameters.Skip = []schema.Skip{schema.SkipNone, schema.SkipInterruption}[random.IntN(2)]
			segment.parameters.Omissions.IsStated = false
		}
	case 6:
		f.write(random.IntN(15), hot, cold)
	default:
		f.write(1+random.IntN(5), hot)
	}
}

// Replicas compare their journals and states, so an upgraded one must evaluate as 0.5.0 does until AlarmEpisodes is
// active. The expected hash is what this test computes at that release.
func TestAlarmsEqualThoseOfTheReleaseWithoutTheCapability(t *testing.T) {
	hash := xxhash.New()
	for seed := range uint64(8) {
		f, random := newChatterDevices(t, 5, 2), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			f.runRandomAlarmStep(random)
			for _, part := range f.site.captureAlarms() {
				expect.Must(hash.Write(part))
			}
		}
		for _, event := range f.readAlarmJournal() {
			expect.Must(hash.Write(event.Append(nil)))
		}
	}
	expect.Equal(t, "hash", hash.Sum64(), 6808107477492962120)
}
