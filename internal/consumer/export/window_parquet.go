package export

import (
	"cmp"
	"io"
	"runtime"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// minWindowGroupSize joins small pages, so that a row group is worth its metadata.
const minWindowGroupSize = 1 << 16

// windowParquetEncoder compresses several row groups at once, and commits them in order.
type windowParquetEncoder struct {
	writer *parquet.GenericWriter[windowRecord]
	labels *labelTable
	// pending holds the series of the next group. Each element of running yields the function that commits a group.
	pending      []*apiv1.WindowSeries
	pendingCount int
	running      []chan func() error
}

func newWindowParquetEncoder(output io.Writer, labels *labelTable) windowEncoder {
	e := &windowParquetEncoder{labels: labels, writer: parquet.NewGenericWriter[windowRecord](output, plainText,
		parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest}))}
	return windowEncoder{encode: e.encode, close: e.close}
}

func (e *windowParquetEncoder) encode(page []*apiv1.WindowSeries) error {
	e.pending, e.pendingCount = append(e.pending, page...), e.pendingCount+countWindows(page)
	if e.pendingCount >= minWindowGroupSize {
		e.startGroup()
	}
	return e.commitGroups(min(runtime.GOMAXPROCS(0), 8))
}

func (e *windowParquetEncoder) startGroup() {
	group, series, done := e.writer.BeginGenericRowGroup(), e.pending, make(chan func() error, 1)
	e.pending, e.pendingCount, e.running = nil, 0, append(e.running, done)
	go func() {
		_, err := group.Write(listWindowRecords(series, e.labels))
		err = cmp.Or(err, group.Flush())
		done <- func() error {
			if err == nil {
				_, err = group.Commit()
			}
			return err
		}
	}()
}

// commitGroups waits until at most runningCount groups are left.
func (e *windowParquetEncoder) commitGroups(runningCount int) (err error) {
	for ; len(e.running) > runningCount && err == nil; e.running = e.running[1:] {
		err = (<-e.running[0])()
	}
	return err
}

func (e *windowParquetEncoder) close() error {
	if e.pendingCount > 0 {
		e.startGroup()
	}
	if err := e.commitGroups(0); err != nil {
		return err
	}
	return e.writer.Close()
}
