package spool

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const fileNameFormat = "%010d-%d-%x.spool"

// fileInfo is what all rows of a file have in common.
type fileInfo struct {
	// run has no ID if damage has destroyed it, and its Number is then a guess.
	run   run
	scope uint32
	// listStart is the index of the run's first row with the file's schema.
	listStart uint64
	// earlierLists holds the spool's last changes of the channel list before that schema. It is never modified in
	// place.
	earlierLists []protocol.RunList
	// createdAt is an uptime, or unknownUptime.
	createdAt time.Duration
}

// file describes one log file.
type file struct {
	fileInfo
	name   string
	number uint64
	// rows holds the indexes that were assigned while the file was the newest, and those of deleted files after it.
	rows rangeset.Range
	size int64
	// schema is nil if every header that describes it is damaged.
	schema *schema.Schema
	// schemaHash is that of schema, or else the one in the file's name.
	schemaHash schema.Hash
	// extents ascends by Start.
	extents []extent
	// unwritten ascends by index.
	unwritten []unwrittenRow
	// sealedAt is the uptime before which all of the file's rows were appended.
	sealedAt time.Duration
	// readErr is the error of a block that Open could not read. fileInfo can then be a guess.
	readErr error
	// isFailing means that a Reader's last attempt failed, as all have since the uptime failingSince.
	isFailing    bool
	failingSince time.Duration
	// isMigrated means that an earlier format version has written the file.
	isMigrated bool
}

// rowLog is the sequence of log files, and the times of the rows that were ever in it. It knows nothing of shore.
type rowLog struct {
	directory      Directory
	installationID uint64
	// files ascends by number. The last is open as writer, which is nil until the disk has taken its header.
	files     []*file
	writer    File
	sizeBytes int64
	// endIndex is the index of the next row.
	endIndex uint64
	// uptime is the sum of the device's running times. Retention uses it and no wall clock.
	uptime time.Duration
	// evictedExtents describes the rows that no file does, and ascends by Start. A restore can make them lost.
	evictedExtents []extent
	// previousExtents is the Header.previous_extents of the active file.
	previousExtents []extent
	// unwrittenRows holds the rows that the disk refused. It explains a missing row.
	unwrittenRows rangeset.Set
	// unwrittenBytes is at least the size of the files' unwritten rows.
	unwrittenBytes int
	// sealedFiles await their last sync, and obsoleteNames another attempt to delete them.
	sealedFiles   []openFile
	obsoleteNames []string
	// hasCreatedFile means that the next sync has to sync the directory.
	hasCreatedFile bool
}

func (l *rowLog) getActiveFile() *file { return l.files[len(l.files)-1] }

func (l *rowLog) getOpenFile() openFile { return openFile{l.writer, l.getActiveFile().name} }

func (l *rowLog) newScanner(f *file) *scanner { return &scanner{directory: l.directory, file: f} }

// searchFile returns the position of the first file that ends after index, or else of the last.
func (l *rowLog) searchFile(index uint64) int {
	return sort.Search(len(l.files)-1, func(position int) bool { return l.files[position].rows.End > index })
}

// findFile returns the file at searchFile. It starts after index if the rows between were deleted.
func (l *rowLog) findFile(index uint64) *file { return l.files[l.searchFile(index)] }

// listExtents yields the extents that overlap rows.
func (l *rowLog) listExtents(rows rangeset.Range) iter.Seq[*extent] {
	return func(yield func(*extent) bool) {
		yieldList := func(list []extent) bool {
			for index := range list {
				if list[index].GetRows().Overlaps(rows) && !yield(&list[index]) {
					return false
				}
			}
			return true
		}
		if !yieldList(l.evictedExtents) || len(l.files) == 0 {
			return
		}
		for _, f := range l.files[l.searchFile(rows.Start):] {
			if f.rows.Start >= rows.End || !yieldList(f.extents) {
				return
			}
		}
	}
}

// getStartTime returns the earliest accepted time in the file of the row at index, or else the latest one before that
// file, or 0.
func (l *rowLog) getStartTime(index uint64) int64 {
	position := l.searchFile(index)
	if minMs, _, found := getAcceptedTimes(l.files[position].extents); found {
		return minMs
	}
	for _, earlier := range slices.Backward(l.files[:position]) {
		if _, lastMs, found := getAcceptedTimes(earlier.extents); found {
			return lastMs + 1
		}
	}
	if _, lastMs, found := getAcceptedTimes(l.evictedExtents); found {
		return lastMs + 1
	}
	return 0
}

// getOriginMs returns the earliest accepted time of the evicted rows, or else of the first file with any, or 0.
func (l *rowLog) getOriginMs() int64 {
	minMs, _, found := getAcceptedTimes(l.evictedExtents)
	for position := 0; position < len(l.files) && !found; position++ {
		minMs, _, found = getAcceptedTimes(l.files[position].extents)
	}
	return minMs
}

// getAcceptedTimes returns the earliest time of the accepted extents in list, and the latest time of the last of them.
func getAcceptedTimes(list []extent) (minMs, lastMs int64, found bool) {
	for index := range list {
		if e := &list[index]; !e.IsRefused && !e.isProvisional {
			if !found || e.MinMs < minMs {
				minMs = e.MinMs
			}
			lastMs, found = e.MaxMs, true
		}
	}
	return minMs, lastMs, found
}

// newFile describes the file that follows the active one.
func (l *rowLog) newFile(info fileInfo, rowSchema *schema.Schema) *file {
	next := &file{fileInfo: info, rows: rangeset.Range{Start: l.endIndex, End: l.endIndex}, schema: rowSchema}
	next.createdAt, next.schemaHash = l.uptime, rowSchema.Hash
	if len(l.files) > 0 {
		next.number = l.getActiveFile().number + 1
	}
	next.name = fmt.Sprintf(fileNameFormat, next.number, next.rows.Start, rowSchema.Hash[:])
	return next
}

// activateFile seals the active file, and assigns later rows to next.
func (l *rowLog) activateFile(next *file) {
	if len(l.files) > 0 {
		active := l.getActiveFile()
		active.sealedAt, l.previousExtents = l.uptime, cloneExtents(active.extents)
	}
	if l.writer != nil {
		l.sealedFiles = append(l.sealedFiles, l.getOpenFile())
	}
	l.files, l.writer = append(l.files, next), nil
}

// assignIndex gives row the next index, in the active file.
func (l *rowLog) assignIndex(row *Row) (index uint64) {
	index, active := l.endIndex, l.getActiveFile()
	l.endIndex++
	active.rows.End = l.endIndex
	active.extents = addRowExtents(active.extents, active, index, row, maxFileExtentCount)
	return index
}

// appendBytes appends data to writer, which is the active file.
func (l *rowLog) appendBytes(writer File, data []byte) error {
	count, err := writer.Write(data)
	l.getActiveFile().size += int64(count)
	l.sizeBytes += int64(count)
	return err
}

// createActiveFile creates or truncates the active file, which has no writer until the disk has taken records.
func (l *rowLog) createActiveFile(records []byte) error {
	active := l.getActiveFile()
	writer, err := l.directory.Create(active.name)
	if err != nil {
		return err
	}
	l.sizeBytes, active.size = l.sizeBytes-active.size, 0
	if err := l.appendBytes(writer, records); err != nil {
		return errors.Join(err, writer.Close())
	}
	l.writer, l.hasCreatedFile = writer, true
	return nil
}

// detachFile forgets the sealed file at position, except for the times of its rows.
func (l *rowLog) detachFile(position int) {
	f := l.files[position]
	// The previous file takes over the indexes, as it does at Open, so a Reader finds them missing.
	if position > 0 {
		l.files[position-1].rows.End = f.rows.End
	}
	l.evictedExtents = compactExtents(append(l.evictedExtents, f.extents...), maxFileExtentCount)
	l.sizeBytes -= f.size
	l.files = slices.Delete(l.files, position, position+1)
}

// removeFiles deletes detached files at once. A later sync repeats a deletion that fails.
func (l *rowLog) removeFiles(names []string) (result error) {
	for _, name := range names {
		if err := removeFile(l.directory, name); err != nil {
			l.obsoleteNames = append(l.obsoleteNames, name)
			result = fmt.Errorf("%w: %w", ErrWrite, err)
		}
	}
	return result
}
