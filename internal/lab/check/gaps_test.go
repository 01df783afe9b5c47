package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestCheckerFindsMissingAndUnexplainedGaps(t *testing.T) {
	const complete, damaged, paused = "1 2 3 4 5 6 7", "1 !2 3 4 5 6 7", "1 2@9000"
	restarted := Interruptions{StartIndexes: []uint32{2}}
	replaced := Interruptions{StartIndexes: []uint32{2}, ReplacedIndexes: []uint32{2}}
	for name, test := range map[string]struct {
		readings       string
		interruptions  Interruptions
		gaps           []Gap
		violationCount int64
	}{
		"no gap":                  {complete, Interruptions{}, nil, 0},
		"lost":                    {damaged, Interruptions{}, []Gap{{1, 200, "lost", false}}, 0},
		"loss in no gap":          {damaged, Interruptions{}, nil, 1},
		"outlier at its position": {"1 !2@9000 3@200 4@300", Interruptions{}, []Gap{{1, 200, "lost", false}}, 0},
		"outlier at its time": {
			"1 !2@9000 3@200 4@300", Interruptions{}, []Gap{{9000, 9001, "lost", false}}, 0,
		},
		"outlier in no gap":         {"1 !2@9000 3@200 4@300", Interruptions{}, nil, 1},
		"kill as an uncertain loss": {complete, restarted, []Gap{{101, 200, "lost", true}}, 1},
		"loss as no_data":           {damaged, restarted, []Gap{{1, 200, "no_data", false}}, 1},
		"replaced disk as no_data":  {damaged, replaced, []Gap{{1, 200, "no_data", false}}, 0},
		"replaced disk in no gap":   {"1 !2 3@400", replaced, nil, 1},
		"delivered rows as lost": {
			damaged, Interruptions{}, []Gap{{1, 200, "lost", false}, {401, 500, "lost", false}}, 1,
		},
		"uncertain without a restart": {
			damaged, Interruptions{StartIndexes: []uint32{0}}, []Gap{{1, 200, "lost", true}}, 1,
		},
		"uncertain before the first row": {
			paused, Interruptions{StartIndexes: []uint32{0}}, []Gap{{-9000, 0, "no_data", true}}, 0,
		},
		"uncertain after the first row": {
			paused, Interruptions{StartIndexes: []uint32{0}}, []Gap{{250, 9000, "no_data", true}}, 1,
		},
		"sample within a gap":         {damaged, Interruptions{}, []Gap{{1, 300, "lost", false}}, 1},
		"pause":                       {paused, Interruptions{}, []Gap{{250, 9000, "no_data", false}}, 0},
		"pause as lost":               {paused, Interruptions{}, []Gap{{250, 9000, "lost", false}}, 1},
		"pause as pending":            {paused, Interruptions{}, []Gap{{250, 9000, "pending", false}}, 1},
		"restart":                     {complete, restarted, []Gap{{101, 200, "no_data", false}}, 0},
		"no_data between consecutive": {complete, restarted, []Gap{{401, 500, "no_data", false}}, 1},
	} {
		truth, samples := parseReadings(test.readings)
		checker := New([]*Truth{truth}, Options{})
		checker.CheckGaps(0, truth, []StreamHistory{{samples, test.gaps}}, test.interruptions)
		if checker.violations.GapViolations != test.violationCount {
			t.Errorf("%s: found %q; expected %d violations", name, checker.examples, test.violationCount)
		}
	}
}

func TestCheckerAllowsAnUncertainLostGapOnlyAmongAFloodOfRefusedTimestamps(t *testing.T) {
	for _, test := range []struct {
		runCount       int64
		gap            Gap
		violationCount int64
	}{
		{maxRefusedRunCount + 1, Gap{301, 400, "lost", true}, 0},
		{maxRefusedRunCount, Gap{301, 400, "lost", true}, 1},
		{maxRefusedRunCount + 1, Gap{301, 400, "lost", false}, 1},
		{maxRefusedRunCount + 1, Gap{501, 600, "lost", true}, 1},
	} {
		truth, samples := parseReadings("1 !2 3 4 5 6 7")
		for index := range test.runCount {
			rows := schema.RowTable{Width: 1}
			rows.AppendRow(350 - index)
			truth.RecordRefused(&rows, 0)
		}
		checker := New([]*Truth{truth}, Options{})
		gaps := []Gap{{1, 200, "lost", false}, test.gap}
		checker.CheckGaps(0, truth, []StreamHistory{{samples, gaps}}, Interruptions{})
		if checker.violations.GapViolations != test.violationCount {
			t.Errorf("%+v: found %q", test, checker.examples)
		}
	}
}

func TestCheckerRequiresTheCertainGapOfARefusedReadingAtItsTime(t *testing.T) {
	for gap, violationCount := range map[Gap]int64{
		{9000, 9001, "lost", false}: 0, {1, 200, "lost", true}: 0, {1, 200, "lost", false}: 1,
	} {
		truth, samples := parseReadings("1")
		for _, timeMs := range []int64{9000, 200} {
			rows := schema.RowTable{Width: 1}
			qualities, _ := rows.AppendRow(timeMs)
			if qualities[0] = schema.Good; timeMs == 9000 {
				truth.RecordRefused(&rows, 0)
				truth.MarkOptional(timeMs, timeMs)
			} else {
				truth.Record(&rows, 0)
				samples = append(samples, Sample{AsOfMs: timeMs, Quality: schema.Good})
			}
		}
		checker := New([]*Truth{truth}, Options{})
		checker.CheckGaps(0, truth, []StreamHistory{{samples, []Gap{gap}}}, Interruptions{StartIndexes: []uint32{0, 2}})
		if checker.violations.GapViolations != violationCount {
			t.Errorf("%+v: found %q; expected %d violations", gap, checker.examples, violationCount)
		}
	}
}

func TestCheckerLocatesARefusedReadingAfterAFutureOneByTheAcceptedReadings(t *testing.T) {
	for gap, violationCount := range map[Gap]int64{
		{1, 200, "lost", true}: 0, {1, 200, "lost", false}: 1, {1, 200, "no_data", true}: 1,
	} {
		truth, samples := parseReadings("1")
		for _, timeMs := range []int64{9000, 9100, 200} {
			rows := schema.RowTable{Width: 1}
			qualities, _ := rows.AppendRow(timeMs)
			if qualities[0] = schema.Good; timeMs == 200 {
				truth.Record(&rows, 0)
			} else {
				truth.RecordRefused(&rows, 0)
			}
		}
		truth.MarkOptional(9100, 9100)
		samples = append(samples, Sample{AsOfMs: 200, Quality: schema.Good}, Sample{AsOfMs: 9000, Quality: schema.Good})
		checker := New([]*Truth{truth}, Options{})
		checker.CheckGaps(0, truth, []StreamHistory{{samples, []Gap{gap}}}, Interruptions{StartIndexes: []uint32{0, 3}})
		if checker.violations.GapViolations != violationCount {
			t.Errorf("%+v: found %q; expected %d violations", gap, checker.examples, violationCount)
		}
	}
}

func TestCheckerAllowsAnUncertainLostGapWithinTheTimesOfAReplacedDisk(t *testing.T) {
	// The second start steps back into the times of the destroyed rows.
	const readings = "1 !2 !3 !4 5@50 6@110 7@120 8@130 9@210 10@220 11@230 12@310 13@320 14@330"
	restarted := Interruptions{StartIndexes: []uint32{0, 4}}
	replaced := Interruptions{StartIndexes: []uint32{0, 4}, ReplacedIndexes: []uint32{4}}
	for name, test := range map[string]struct {
		interruptions  Interruptions
		gap            Gap
		violationCount int64
	}{
		"within them":        {replaced, Gap{211, 220, "lost", true}, 0},
		"as a certain gap":   {replaced, Gap{211, 220, "lost", false}, 1},
		"after them":         {replaced, Gap{311, 320, "lost", true}, 1},
		"with the same disk": {restarted, Gap{211, 220, "lost", true}, 1},
	} {
		truth, samples := parseReadings(readings)
		gaps := []Gap{
			{1, 50, "lost", true}, {51, 110, "lost", true}, {131, 210, "lost", true}, {231, 310, "lost", true},
		}
		checker := New([]*Truth{truth}, Options{})
		checker.CheckGaps(0, truth, []StreamHistory{{samples, append(gaps, test.gap)}}, test.interruptions)
		if checker.violations.GapViolations != test.violationCount {
			t.Errorf("%s: found %q; expected %d violations", name, checker.examples, test.violationCount)
		}
	}
}

func TestCheckerAllowsAnUncertainLostGapAtAReplacedRowOfAnUnknownList(t *testing.T) {
	for name, test := range map[string]struct {
		replacedIndexes []uint32
		unknownLists    []uint8
		listedName      string
		gap             Gap
		violationCount  int64
	}{
		"at the row":            {[]uint32{6}, []uint8{1}, "", Gap{200, 300, "lost", true}, 0},
		"as a certain gap":      {[]uint32{6}, []uint8{1}, "", Gap{200, 300, "lost", false}, 1},
		"beside the row":        {[]uint32{6}, []uint8{1}, "", Gap{201, 300, "lost", true}, 1},
		"with a known list":     {[]uint32{6}, nil, "", Gap{200, 300, "lost", true}, 1},
		"with the same disk":    {nil, []uint8{1}, "", Gap{200, 300, "lost", true}, 1},
		"with a listed channel": {[]uint32{6}, []uint8{1}, "speed", Gap{200, 300, "lost", true}, 1},
	} {
		truth, samples := parseReadings("1 2")
		for timeMs := int64(200); timeMs < 600; timeMs += 100 {
			rows := schema.RowTable{Width: 1}
			if qualities, _ := rows.AppendRow(timeMs); timeMs == 200 {
				truth.ChangeChannels([]schema.Channel{{Name: test.listedName}})
			} else {
				truth.ChangeChannels(truth.Channels)
				qualities[0], samples = schema.Good, append(samples, Sample{AsOfMs: timeMs, Quality: schema.Good})
			}
			truth.Record(&rows, 0)
		}
		checker := New([]*Truth{truth}, Options{})
		checker.CheckGaps(0, truth, []StreamHistory{{samples, []Gap{test.gap}}},
			Interruptions{ReplacedIndexes: test.replacedIndexes, UnknownLists: test.unknownLists})
		if checker.violations.GapViolations != test.violationCount {
			t.Errorf("%s: found %q; expected %d violations", name, checker.examples, test.violationCount)
		}
	}
}
