package lan

import (
	"bytes"
	"testing"
)

func TestNextMessageIsBufferedOnlyIfItIsWhole(t *testing.T) {
	data := Append(Append(Append(nil, &Close{Segment: 1}), &Close{Segment: 2}), &Close{Segment: 3})
	reader := NewReader(bytes.NewReader(data[:len(data)-1]))
	for _, expected := range []bool{true, false} {
		_, err := reader.Read()
		if err != nil || reader.IsNextBuffered() != expected {
			t.Fatalf("error %v and IsNextBuffered = %v, expected %v", err, reader.IsNextBuffered(), expected)
		}
	}
}
