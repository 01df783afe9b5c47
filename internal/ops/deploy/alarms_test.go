package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestApplyRefusesARuleThatCannotFire(t *testing.T) {
	directory, err := createDeployment(t, "channel,unit,bound,max_bound,priority,type\noil,degC,0.5,2,high,float\n"+
		"rotor_speed,rpm,0.02,0.08,high,float\ncode,,0,0,high,uint\nhours > 90,h,1,1,low,float\n"+
		"oil_2,degC,1,1,low,float\n")
	expect.NoError(t, err)
	path, previous := filepath.Join(directory, PlanName), "oil > 1"
	editFile(t, path, "  link_kbps:", "  alarms: [{name: limit, condition: '"+previous+"'}]\n  link_kbps:")
	for condition, expected := range map[string]string{
		"oil > 90 °C":                     "",
		"fenmark/wtg2/code == 7":          "",
		"code <= 0":                       "",
		"hours > 90 > 3 h":                "",
		"rotor_sped > 13.2 rpm":           `no channel of the selected devices matches "rotor_sped"`,
		"fenmark/wtg3/oil > 90":           `no device matches "wtg3"`,
		"rotor_speed > 13.2 RPM":          `has the unit "RPM"; the first has "rpm"`,
		"*o* > 1":                         "meets the units",
		"code == 1.5":                     "hold integers",
		"code < 0":                        "hold integers",
		"oil < 100 degC and code > 5":     "one comparison",
		"10 < oil < 20":                   "",
		"oil > code or bit(code, 2)":      "",
		"oil*2 > 5":                       "a wildcard or a product",
		"oil * 2 > 5":                     "",
		"*/*/oil*2 > 5":                   "",
		"oil + 1":                         "not true or false",
		"oil > 1 and gust > 5":            `no channel "gust"`,
		"code & 4 != 0":                   "bitand",
		"":                                "one comparison",
		"rotor_speed > 13.2 rpm for 10 s": "one comparison",
	} {
		editFile(t, path, "'"+previous+"'", "'"+condition+"'")
		previous = condition
		_, err := Prepare(directory, nil)
		isExplained := strings.Contains(fmt.Sprint(err), `rule "limit"`) && strings.Contains(fmt.Sprint(err), expected)
		if (err != nil) != (expected != "") || err != nil && !isExplained {
			t.Errorf("%q gives the error %v; expected %q", condition, err, expected)
		}
	}
}

func TestApplyRefusesRulesAboveTheSizeOfALogCommand(t *testing.T) {
	channel := strings.Repeat("c", 100)
	for ruleCount, expected := range map[int]string{
		4000: "<nil>",
		5000: `site "fenmark": the 2 devices and 5000 planned alarm rules take`,
	} {
		directory, err := createDeployment(t, "channel,unit,bound,max_bound,priority\n"+channel+",degC,0.5,2,high\n")
		expect.NoError(t, err)
		var rules strings.Builder
		for index := range ruleCount {
			fmt.Fprintf(&rules, "{name: r%0109d, condition: %s > 1}, ", index, channel)
		}
		editFile(t, filepath.Join(directory, PlanName), "  link_kbps:", "  alarms: ["+rules.String()+"]\n  link_kbps:")
		if _, err := Prepare(directory, nil); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%d rules give the error %.300v; expected %q", ruleCount, err, expected)
		}
	}
}

func TestAlertmanagerIsAURLOrAMapping(t *testing.T) {
	directory, err := createDeployment(t, channelList)
	expect.NoError(t, err)
	path := filepath.Join(directory, PlanName)
	editFile(t, path, "twins:", "alertmanagers: [http://a:9093, {url: 'https://b', token_file: am.token}]\ntwins:")
	expect.Must(Apply(directory, nil))
	var twin config.Twin
	expect.NoError(t, config.Load(filepath.Join(directory, "twin-2/config.yaml"), &twin))
	expect.Equal(t, "alertmanagers", twin.Alertmanagers, []config.Alertmanager{
		{URL: "http://a:9093"}, {URL: "https://b", TokenFile: filepath.Join(directory, "twin-2/am.token")},
	})
	editFile(t, path, "'https://b', token_file", "'http://b', server_certificate")
	_, err = Apply(directory, nil)
	expect.Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "entry 2 has a certificate"), true)
}

func TestApplyRefusesRulesBeyondTheLimitOfGuards(t *testing.T) {
	for ruleCount, expected := range map[int]string{4: "<nil>", 5: "more than 8 guard thresholds"} {
		var rules strings.Builder
		for index := range ruleCount {
			fmt.Fprintf(&rules, "{name: r%d, condition: rotor_speed > %[1]d, deadband: 0.5}, ", index)
		}
		_, err := prepareEdit(t, nil, "  link_kbps:", "  alarms: ["+rules.String()+"]\n  link_kbps:")
		expect.Equal(t, fmt.Sprint(err, " has ", expected), strings.Contains(fmt.Sprint(err), expected), true)
	}
}

func TestApplyRefusesARuleThatKeepsAFormerUnit(t *testing.T) {
	directory := expect.Must(createDeployment(t, "channel,unit,bound,max_bound,priority\npower,kW,0.5,2,high\n"))
	path := filepath.Join(directory, PlanName)
	editFile(t, path, "  link_kbps:", "  alarms: [{name: limit, condition: power > 5000}]\n  link_kbps:")
	expect.Must(Apply(directory, nil))
	editFile(t, filepath.Join(directory, channelsName), "kW", "MW")
	editFile(t, path, "> 5000", "> 5")
	_, err := Apply(directory, nil)
	expect.Equal(t, "refused", strings.Contains(fmt.Sprint(err), `keeps its unit "kW"`), true)
	editFile(t, path, "> 5", "> 5 MW")
	expect.Must(Apply(directory, nil))
}

func TestDirectoryFromABackupReusesNoGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, backupDirectory := expect.Must(createDeployment(t, channelList)), t.TempDir()
		expect.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))
		addRule := func(directory string) (generation uint64) {
			time.Sleep(time.Second)
			editFile(t, filepath.Join(directory, PlanName), "  link_kbps:",
				"  alarms: [{name: fast, condition: rotor_speed > 1}]\n  link_kbps:")
			expect.Must(Apply(directory, nil))
			_, topology, err := Load(directory)
			expect.NoError(t, err)
			return topology.Generation
		}
		first := addRule(directory)
		expect.Equal(t, "generation has risen", addRule(backupDirectory) > first, true)
	})
}

func TestExpressionRuleWatchesAComputedChannel(t *testing.T) {
	directory, err := createDeployment(t,
		"channel,bound,max_bound,priority,states\nwind,1,2,normal\nstate,0,0,low,Run=1\n")
	expect.NoError(t, err)
	editFile(t, filepath.Join(directory, PlanName), "  link_kbps:",
		`  alarms: [{name: idle, condition: "state != 'Run' and wind > 5"}]`+"\n  link_kbps:")
	expect.NoError(t, expect.Must(Prepare(directory, nil)).Write())
	var device config.Device
	var twin config.Twin
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark", "wtg1", configName), &device),
		config.Load(filepath.Join(directory, "twin-1", configName), &twin))
	expect.Equal(t, "the added channel", expect.Must(device.ReadChannelRows())[2].Channel, schema.Channel{
		Name: "idle", Priority: schema.Normal, Kind: schema.Int, Expression: "state != 'Run' and wind > 5",
	})
	expect.Equal(t, "the rules", twin.AlarmRules["fenmark"], []alarmrule.Rule{{
		Name: "idle", Condition: "fenmark/*/idle != 0", Message: "state != 'Run' and wind > 5",
		ChannelExpression: "state != 'Run' and wind > 5",
	}})
}

func TestAmbiguousExpressionIsRefusedByApplyAndReadByADevice(t *testing.T) {
	const header = "channel,bound,max_bound,priority,expression\nword,0,0,high,\n"
	_, err := createDeployment(t, header+"high_byte,0,0,high,word // 256\n")
	expect.Equal(t, "the list is refused", strings.Contains(fmt.Sprint(err), "floor(a / b)"), true)

	directory := expect.Must(createDeployment(t, header))
	editFile(t, filepath.Join(directory, PlanName), "  link_kbps:",
		"  alarms: [{name: odd, condition: word + 1 > 512 // 2}]\n  link_kbps:")
	_, err = Prepare(directory, nil)
	expect.Equal(t, "the rule is refused", strings.Contains(fmt.Sprint(err), "floor(a / b)"), true)

	var device config.Device
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark", "wtg1", configName), &device))
	device.RuleChannels = []table.RuleChannel{{Name: "odd", Expression: "word + 1 > 512 // 2"}}
	expect.Equal(t, "channels of a deployed rule", len(expect.Must(device.ReadChannelRows())), 2)
}

func TestListedComputedChannelIsWatchedWithoutARule(t *testing.T) {
	directory := expect.Must(createDeployment(t,
		"channel,bound,max_bound,priority,expression\noil,1,1,high,\nfault_oil,0,0,high,oil > 80\n"))
	var twin config.Twin
	expect.NoError(t, config.Load(filepath.Join(directory, "twin-1", configName), &twin))
	expect.Equal(t, "watched channels", twin.Planned["fenmark"].WatchedChannels,
		[]alarmrule.WatchedChannels{{Devices: []string{"wtg1", "wtg2"}, Channels: []string{"fault_oil"}}})
}

func TestApplyRefusesAWildcardThatMatchesOnlyExpressionRules(t *testing.T) {
	for channels, isRefused := range map[string]bool{"fault_*": true, "fault_oil": false, "*oil": false} {
		directory := expect.Must(createDeployment(t, "channel,bound,max_bound,priority\noil,1,1,high\n"))
		editFile(t, filepath.Join(directory, PlanName), "  link_kbps:", "  alarms: [{name: any, condition: '"+channels+
			" != 0'}, {name: fault_oil, condition: oil > 80 and oil < 90}]\n  link_kbps:")
		_, err := Prepare(directory, nil)
		expect.Equal(t, channels, []bool{err != nil, strings.Contains(fmt.Sprint(err), "which a wildcard skips")},
			[]bool{isRefused, isRefused})
	}
}

func TestApplyRefusesASiteBeyondItsLimits(t *testing.T) {
	listItems := func(format string, count int) string {
		var items strings.Builder
		for index := range count {
			fmt.Fprintf(&items, format+", ", index)
		}
		return items.String()
	}
	directory := expect.Must(createDeployment(t, channelList))
	path := filepath.Join(directory, PlanName)
	editFile(t, path, "names: [", "names: ["+listItems("d%d", 250))
	editFile(t, path, "  link_kbps:",
		"  alarms: ["+listItems("{name: r%d, condition: rotor_speed > 1}", 2000)+"]\n  link_kbps:")
	_, err := Apply(directory, nil)
	expectText(t, fmt.Sprint(err), "at most 500000 alarms")
	_, err = prepareEdit(t, nil, "names: [", "names: ["+listItems("d%d", 16383))
	expectText(t, fmt.Sprint(err), "devices has 16385 names")
}

func TestOrdinaryMatchOfAWildcardBesideAnExpressionRuleIsWatched(t *testing.T) {
	directory := expect.Must(createDeployment(t, "channel,bound,max_bound,priority\noil,1,1,high\nrpm,1,1,high\n"))
	editFile(t, filepath.Join(directory, PlanName), "  link_kbps:", "  alarms: [{name: any, condition: '*oil != 0'}, "+
		"{name: other, condition: 'r* != 0'}, {name: fault_oil, condition: oil > 80 and oil < 90}]\n  link_kbps:")
	expect.Must(Apply(directory, nil))
	expect.Equal(t, "watched channels", loadTwin(t, directory).Planned["fenmark"].WatchedChannels,
		[]alarmrule.WatchedChannels{{Devices: []string{"wtg1", "wtg2"}, Channels: []string{"fault_oil", "oil"}}})
}
