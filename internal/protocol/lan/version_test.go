package lan

import "testing"

func TestHelloOfTheFirstReleaseIsAccepted(t *testing.T) {
	const versionOffset = 5
	data := Append(nil, &Hello{Incarnation: 7})
	if data[versionOffset] != 2 {
		t.Fatalf("version = %d, expected 2, which gateways of the first release refuse", data[versionOffset])
	}
	data[versionOffset] = 1
	message, _, err := new(Decoder).Decode(data)
	if hello, isHello := message.(*Hello); err != nil || !isHello || hello.Incarnation != 7 {
		t.Errorf("message = %+v, error = %v; expected the Hello", message, err)
	}
}
