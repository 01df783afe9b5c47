package endtoend_test

import (
	"strings"
	"testing"
)

func TestBenchWithATrainingSeedStartsTrained(t *testing.T) {
	t.Parallel()
	result := runBench(t, "--workload", "storm", "--devices", "3", "--duration", "6s", "--kills", "1", "--seed", "1",
		"--training-seed", "2", "--training-effort", "0.01", "--subscribers", "1", "--point-reads-per-s", "10")
	if !result.IsTrained || result.Divergences > 0 {
		t.Errorf("trained is %v with %d divergences, expected true and 0", result.IsTrained, result.Divergences)
	}
}

func TestTrainingOnTheMeasuredReadingsIsRefused(t *testing.T) {
	t.Parallel()
	trace := writeTrace(t, `{"duration_s": 5}`)
	for _, subcommand := range []string{"demo", "bench", "simulate", "eval"} {
		for _, arguments := range [][]string{
			{subcommand, "--seed", "7", "--training-seed", "7"},
			{subcommand, "--trace", trace, "--training-trace", trace + "/."},
		} {
			output, err := newCommand(t, arguments...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "the model would know its readings") {
				t.Errorf("%q ended with %v, expected a refusal:\n%s", arguments, err, output)
			}
		}
	}
}
