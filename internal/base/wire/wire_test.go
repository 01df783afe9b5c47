package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"testing"
)

func TestReaderReadsWhatWasAppendedAndRefusesEveryPrefix(t *testing.T) {
	data := AppendFloat64(AppendString(AppendBool(binary.AppendVarint(nil, math.MinInt64), true), "rotor"), 0.02)
	read := func(data []byte) (bool, error) {
		reader := NewReader(data)
		number := reader.ReadVarint()
		flag := reader.ReadBool()
		text := reader.ReadString()
		float := reader.ReadFloat64()
		return number == math.MinInt64 && flag && text == "rotor" && float == 0.02, reader.Finish()
	}
	if equal, err := read(data); !equal || err != nil {
		t.Fatalf("equal = %v, err = %v", equal, err)
	}
	for length := range data {
		if _, err := read(data[:length]); !errors.Is(err, ErrTruncated) {
			t.Errorf("prefix of %d bytes: err = %v", length, err)
		}
	}
	if _, err := read(append(data, 0)); err == nil {
		t.Error("trailing byte was accepted")
	}
}

func TestReadCountRefusesMoreElementsThanBytes(t *testing.T) {
	reader := NewReader(append(binary.AppendUvarint(nil, 1<<40), 1, 2, 3))
	if count := reader.ReadCount(); count != 0 || reader.Err() == nil {
		t.Errorf("count = %d, err = %v", count, reader.Err())
	}
}

func TestExpectVersionNamesBothVersions(t *testing.T) {
	reader := NewReader([]byte{7})
	reader.ExpectVersion("spool", 1)
	if err := reader.Err(); err == nil || !strings.Contains(err.Error(), "spool version 7") ||
		!strings.Contains(err.Error(), "version 1") {
		t.Errorf("err = %v", err)
	}
}
