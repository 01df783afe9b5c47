package lan

import (
	"strings"
	"testing"
)

func TestHelloOfAnotherVersionIsRefusedByName(t *testing.T) {
	const versionOffset = 5
	data := Append(nil, &Hello{Incarnation: 7})
	data[versionOffset] = 2
	_, _, err := new(Decoder).Decode(data)
	if err == nil || !strings.Contains(err.Error(), "LAN protocol version 2 is not supported") {
		t.Errorf("error = %v, expected one that names version 2", err)
	}
}
