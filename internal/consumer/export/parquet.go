package export

import (
	"io"

	"github.com/parquet-go/parquet-go"

	"twinsync.example/twinsync/client"
)

const (
	// rowGroupSize bounds the memory of an export.
	rowGroupSize     = 1 << 20
	parquetBatchSize = 4096
)

// plainText replaces the library's default for text. Every reader has the plain and the dictionary encoding, and
// fastparquet misreads or refuses the delta encodings.
var plainText = parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain)

// parquetRow uses pointers for its optional columns, so that 0 is not written as null.
type parquetRow struct {
	Stream           string   `parquet:"stream,dict"`
	Time             int64    `parquet:"time,timestamp(millisecond)"`
	Value            *float64 `parquet:"value"`
	IntValue         *int64   `parquet:"int_value"`
	UintValue        *uint64  `parquet:"uint_value"`
	Bound            *float64 `parquet:"bound"`
	Unit             string   `parquet:"unit,dict"`
	Quality          string   `parquet:"quality,dict"`
	GapEnd           *int64   `parquet:"gap_end,timestamp(millisecond)"`
	TimeResolutionMs int64    `parquet:"time_resolution_ms,dict"`
	IsGapUncertain   bool     `parquet:"gap_uncertain"`
	IsHeld           bool     `parquet:"held"`
	DisputedValue    *string  `parquet:"disputed_value"`
	DisputedSince    *int64   `parquet:"disputed_since,timestamp(millisecond)"`
	Labels           string   `parquet:"labels,dict,optional"`
}

type parquetEncoder struct {
	writer *parquet.GenericWriter[parquetRow]
	rows   []parquetRow
}

func newParquetEncoder(output io.Writer, _ Options) encoder {
	return &parquetEncoder{
		writer: parquet.NewGenericWriter[parquetRow](output, plainText, parquet.Compression(&parquet.Zstd),
			parquet.MaxRowsPerRowGroup(rowGroupSize)),
	}
}

func (e *parquetEncoder) encode(r *record) error {
	row := parquetRow{
		Stream: r.stream, Time: r.TimeMs, Unit: r.unit, Quality: r.label, TimeResolutionMs: r.timeResolutionMs,
		IsHeld: r.IsHeld, Labels: r.labels.object,
	}
	switch startMs, endsDispute := r.GetDisputeStartMs(); {
	case endsDispute:
		row.DisputedSince = &startMs
	case r.Quality == client.Disputed:
		row.DisputedValue = new(r.Number.Format(r.kind))
	case r.isGap():
		row.GapEnd, row.IsGapUncertain = new(r.gapEndMs), r.isGapUncertain
	case r.Quality != client.Good:
	case r.kind == client.Int:
		row.IntValue, row.Bound = new(int64(r.Number)), new(r.Bound)
	case r.kind == client.Uint:
		row.UintValue, row.Bound = new(uint64(r.Number)), new(r.Bound)
	default:
		row.Value, row.Bound = new(r.Number.Float()), new(r.Bound)
	}
	e.rows = append(e.rows, row)
	if len(e.rows) < parquetBatchSize {
		return nil
	}
	return e.flush()
}

func (e *parquetEncoder) flush() error {
	_, err := e.writer.Write(e.rows)
	e.rows = e.rows[:0]
	return err
}

func (e *parquetEncoder) close() error {
	if err := e.flush(); err != nil {
		return err
	}
	return e.writer.Close()
}
