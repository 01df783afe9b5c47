package prometheus_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// A range function's point describes the step that ends at its time, and a sample holds after its time.
func TestGrafanaDashboardDrawsEachStepAtItsTime(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			FieldConfig struct {
				Defaults struct {
					Custom struct{ LineInterpolation string }
				}
			}
			Targets []struct{ Expr string }
		}
	}
	expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile("../../../../deploy/grafana/trends.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expected := "stepAfter"
			if strings.Contains(target.Expr, "[$__interval]") {
				expected = "stepBefore"
			}
			expect.Equal(t, target.Expr, panel.FieldConfig.Defaults.Custom.LineInterpolation, expected)
		}
	}
}
