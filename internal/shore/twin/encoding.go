package twin

import (
	"encoding/binary"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// appendList appends a count and then each item.
func appendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(items)))
	for _, item := range items {
		dst = appendItem(dst, item)
	}
	return dst
}

// readEach reads the count of a list, and calls readItem that often while reader has not failed.
func readEach(reader *wire.Reader, readItem func()) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		readItem()
	}
}

// readList reads what appendList wrote.
func readList[T any](reader *wire.Reader, readItem func(*wire.Reader) T) (items []T) {
	readEach(reader, func() { items = append(items, readItem(reader)) })
	return items
}

// appendMap appends a list of names and items, ordered by name.
func appendMap[T any](dst []byte, items map[string]T, appendItem func([]byte, T) []byte) []byte {
	if len(items) == 0 {
		return append(dst, 0) // Sorting no keys would still allocate.
	}
	return appendList(dst, slices.Sorted(maps.Keys(items)), func(dst []byte, name string) []byte {
		return appendItem(wire.AppendString(dst, name), items[name])
	})
}

// readMap adds to items what appendMap wrote.
func readMap[T any](reader *wire.Reader, items map[string]T, readItem func(*wire.Reader) T) {
	readEach(reader, func() {
		name := reader.ReadString()
		items[name] = readItem(reader)
	})
}

func appendTimes(dst []byte, timesMs ...int64) []byte {
	for _, timeMs := range timesMs {
		dst = binary.AppendVarint(dst, timeMs)
	}
	return dst
}

func readTimes(reader *wire.Reader, timesMs ...*int64) {
	for _, timeMs := range timesMs {
		*timeMs = reader.ReadVarint()
	}
}

func appendFloats(dst []byte, numbers []float64) []byte {
	return appendList(dst, numbers, wire.AppendFloat64)
}

func readFloats(reader *wire.Reader) []float64 { return readList(reader, (*wire.Reader).ReadFloat64) }
