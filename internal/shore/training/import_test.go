package training

import (
	"math"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/modeltest"
)

func TestImportForNewBoundsIsSavedAndNoConversionCompetes(t *testing.T) {
	f := newFixture(t)
	getReading := func(_ *schema.Channel, timeMs int64) schema.Value {
		return schema.FloatValue(math.Sin(float64(timeMs-startMs) / 700))
	}
	var imports []*twin.ModelUpload
	for _, bound := range []float64{0.01, 0.03} {
		f.register(bound)
		data := modeltest.Train(t, f.channels, startMs, getReading)
		upload := expect.Must(twin.NewModelUpload(data, twin.ModelOrigin{IsImported: true}))
		imports = append(imports, upload)
		expect.Equal(t, "model", f.pollNewTrainer(Options{Imports: imports}).Hash, upload.Hash)
	}
}
