package lan

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestAppendNextCopiesOnlyWholeMessages(t *testing.T) {
	expected := Append(Append(nil, &Close{Segment: 1}), &Close{Segment: 2})
	data := Append(bytes.Clone(expected), &Close{Segment: 3})
	reader := NewReader(bytes.NewReader(data[:len(data)-1]))
	var actual []byte
	var err error
	for err == nil {
		actual, err = reader.AppendNext(actual)
	}
	if !bytes.Equal(actual, expected) || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("read %x and error %v, expected %x and io.ErrUnexpectedEOF", actual, err, expected)
	}
}
