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
