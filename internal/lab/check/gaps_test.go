package check

import "testing"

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
		"no gap":                       {complete, Interruptions{}, nil, 0},
		"lost":                         {damaged, Interruptions{}, []Gap{{1, 200, "lost", false}}, 0},
		"loss in no gap":               {damaged, Interruptions{}, nil, 1},
		"refused loss at its position": {"1 !2@9000 3@200 4@300", Interruptions{}, []Gap{{1, 200, "lost", false}}, 1},
		"refused loss at its time":     {"1 !2@9000 3@200 4@300", Interruptions{}, []Gap{{9000, 9001, "lost", false}}, 0},
		"refused loss in no gap":       {"1 !2@9000 3@200 4@300", Interruptions{}, nil, 1},
		"kill as an uncertain loss":    {complete, restarted, []Gap{{101, 200, "lost", true}}, 1},
		"loss as no_data":              {damaged, restarted, []Gap{{1, 200, "no_data", false}}, 1},
		"replaced disk as no_data":     {damaged, replaced, []Gap{{1, 200, "no_data", false}}, 0},
		"replaced disk in no gap":      {"1 !2 3@400", replaced, nil, 1},
		"delivered rows as lost": {
			damaged, Interruptions{}, []Gap{{1, 200, "lost", false}, {401, 500, "lost", false}}, 1,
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
