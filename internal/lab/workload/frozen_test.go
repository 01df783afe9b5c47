//go:build amd64 && !amd64.v3

package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
)

// Every published figure was measured on these readings, so the model must not change. Targets on
// which Go fuses multiplications and additions can round a reading differently, hence the build tag.
func TestNormalAndStormAreFrozen(t *testing.T) {
	for name, expected := range map[string]string{
		"normal": "541f5a7a3f3c1c1ecbb5273fae9b6054", "storm": "12f1c1a966fcbdfeaf753b0de1a80338",
	} {
		w := openWorkload(t, Options{Name: name, Seed: 1})
		hash := sha256.New()
		for _, channel := range w.Devices[0].Channels {
			fmt.Fprintln(hash, channel.Name, channel.Bound, channel.MaxBound, channel.Priority, channel.Kind)
		}
		// The first 34 devices include a parked and a worn turbine.
		for deviceIndex := range 34 {
			if err := binary.Write(hash, binary.LittleEndian, readRows(t, w, deviceIndex, 0).Values); err != nil {
				t.Fatal(err)
			}
		}
		if actual := fmt.Sprintf("%x", hash.Sum(nil)[:16]); actual != expected {
			t.Errorf("%s has the hash %s, expected %s", name, actual, expected)
		}
	}
}
