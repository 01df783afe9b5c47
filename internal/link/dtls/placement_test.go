package dtls

import (
	"reflect"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
)

func FuzzParsePlacement(f *testing.F) {
	f.Add(Placement{Generation: 3, Replicas: []config.Endpoint{{Name: "twin-1", Address: "shore:7411"}}}.append(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		placement, _ := ParsePlacement(datagram)
		if placement == nil {
			return
		}
		if again, err := ParsePlacement(placement.append(nil)); err != nil || !reflect.DeepEqual(again, placement) {
			t.Fatalf("%+v was parsed again as %+v, %v", placement, again, err)
		}
	})
}
