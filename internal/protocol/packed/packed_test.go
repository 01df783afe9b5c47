package packed

import (
	"encoding/hex"
	"reflect"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func encodeExample() ([]byte, []Row) {
	rows := []Row{
		{
			Header: Header{DeviceID: 300, Priority: schema.Low, Level: 7, AsOfMs: 0x0102, OriginMs: 0x0100},
			Dense:  Dense{3, 0, 0, 0, 0, 0, 0, 0},
		},
		{
			Header:  Header{DeviceID: 1, Shed: true, AsOfMs: 5, OriginMs: 5},
			Samples: []Sample{{Column: 2, Quality: schema.Good, Value: 9, Bound: 2}},
		},
	}
	data := AppendDense(AppendPrefix(nil), &rows[0].Header, []schema.Value{1, 2, 3}, []int{2})
	return AppendSparse(data, &rows[1].Header, rows[1].Samples), rows
}

func TestLayoutMatchesTheDocumentation(t *testing.T) {
	const expected = "01" + "ac02" + "5e" + "0201000000000000" + "04" + "01" + "0300000000000000" +
		"01" + "20" + "0500000000000000" + "00" + "01" + "02" + "01" + "0900000000000000" + "0000000000000040"
	data, rows := encodeExample()
	if actual := hex.EncodeToString(data); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
	if decoded, err := new(Decoder).Decode(data); err != nil || !reflect.DeepEqual(decoded, rows) {
		t.Errorf("decoded rows are %+v, %v; expected %+v", decoded, err, rows)
	}
	if _, err := new(Decoder).Decode(data[:len(data)-1]); err == nil {
		t.Error("a truncated row was accepted")
	}
}

func TestInterruptionIsARowWithoutSamples(t *testing.T) {
	header := Header{DeviceID: 1, Shed: true, FollowsInterruption: true, AsOfMs: 5, OriginMs: 5}
	data := AppendDense(AppendPrefix(nil), &header, []schema.Value{3}, []int{0})
	const expected = "01" + "01" + "20" + "ffffffffffffffff" + "00" + "00" +
		"01" + "60" + "0500000000000000" + "00" + "01" + "0300000000000000"
	if actual := hex.EncodeToString(data); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
	if rows, err := new(Decoder).Decode(data); err != nil || len(rows) != 1 || rows[0].Header != header {
		t.Errorf("decoded rows are %+v, %v; expected one with %+v", rows, err, header)
	}
}

func TestFlagsFollowInRowsWithoutSamples(t *testing.T) {
	header := Header{DeviceID: 1, Shed: true, AsOfMs: 5, OriginMs: 5}
	samples := []Sample{{Quality: schema.Held, Value: 9}, {Column: 1, Quality: schema.DisputeMark, Value: 3}}
	const expected = "01" + "20" + "0500000000000000" + "00" + "02" +
		"00" + "01" + "0900000000000000" + "0000000000000000" + "01" + "03" + "0300000000000000" + "0000000000000000" +
		"01" + "20" + "feffffffffffffff" + "06" + "00"
	if actual := hex.EncodeToString(AppendSparse(nil, &header, samples)); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
	for column := 2; column < 4*flagsPerMark; column++ {
		samples = append(samples, Sample{Column: column, Quality: schema.Good + schema.Quality(column%3)})
	}
	samples[flagsPerMark-1].Quality, samples[2*flagsPerMark].Quality = schema.Held, schema.DisputeMark
	header.FollowsInterruption = true
	data := AppendSparse(AppendSparse(AppendPrefix(nil), &header, samples), &header, samples[1:])
	expectedRows := []Row{{Header: header, Samples: samples}, {Header: header, Samples: samples[1:]}}
	if rows, err := new(Decoder).Decode(data); err != nil || !reflect.DeepEqual(rows, expectedRows) {
		t.Errorf("decoded rows are %+v, %v; expected %+v", rows, err, expectedRows)
	}
	if _, err := new(Decoder).Decode(appendMark(AppendPrefix(nil), header, flagMarkMs, 1)); err == nil {
		t.Error("a flag without a sample was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	data, _ := encodeExample()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := new(Decoder).Decode(data)
		for _, row := range rows {
			if row.Priority >= schema.PriorityCount || row.Level > schema.MaxLevel ||
				row.Dense.Len()+len(row.Samples) > len(data)/valueSize {
				t.Fatalf("row %+v is out of range", row)
			}
		}
	})
}
