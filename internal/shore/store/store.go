// Package store gives one site its own key range in a node's Pebble database, and its own directory of sealed files.
package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDisabled means that the site's replica has left this node.
var ErrDisabled = errors.New("this node no longer serves the history")

// Database is the part of *pebble.DB that a state machine and its tests use. NewIter fails with an ErrDisabled once the
// site's keys are deleted.
type Database interface {
	pebble.Reader
	pebble.Writer
	NewBatch(...pebble.BatchOption) *pebble.Batch
	Flush() error
	Compact(ctx context.Context, start, end []byte, parallelize bool) error
	Excise(ctx context.Context, span pebble.KeyRange) error
	EstimateDiskUsage(start, end []byte) (uint64, error)
}

// Store is the range of keys in DB that start with Prefix. No site's Prefix is a prefix of
// another's, and each has a byte below 0xff.
type Store struct {
	DB     Database
	Prefix []byte
	// Sealed is nil if the Store has no directory.
	Sealed *SealedFiles
}

// NewKey returns a new slice that holds Prefix and then suffix.
func (s Store) NewKey(suffix ...byte) []byte { return slices.Concat(s.Prefix, suffix) }

// GetPrefixEnd returns the smallest key above every key that starts with prefix, or nil if
// prefix consists of 0xff bytes.
func GetPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(slices.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}
