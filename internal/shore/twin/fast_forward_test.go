package twin

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newLaggingReplica returns a replica with options that has applied the first entryCount entries of f.
func (f *fixture) newLaggingReplica(options Options, entryCount int) *fixture {
	lagging := newFixture(f.t, options)
	for _, input := range f.log[:entryCount] {
		expect.Must(lagging.site.Apply(input))
	}
	return lagging
}

func (f *fixture) listStoredPairs() map[string]string {
	pairs, iterator := map[string]string{}, expect.Must(f.store.DB.NewIter(nil))
	for iterator.First(); iterator.Valid(); iterator.Next() {
		pairs[string(iterator.Key())] = string(iterator.Value())
	}
	expect.NoError(f.t, iterator.Close())
	return pairs
}

func TestAdoptedStateAndRecordedWritesEqualAReplay(t *testing.T) {
	f := newFixture(t, Options{RecordsWrites: true})
	device := f.addDevice("a")
	segment := device.startSegment(schema.High, false)
	f.runLive(segment, minuteMs)
	lagging := f.newLaggingReplica(Options{}, len(f.log))
	f.site.TakeWrites()
	f.runLive(segment, 25*minuteMs)
	f.save(device.startSegment(schema.High, true).encodeRange(startMs-minuteMs, startMs)...)
	f.advance(minuteMs)

	pairs, isPortable := f.site.TakeWrites()
	expect.Equal(t, "is portable", isPortable, true)
	for reader := wire.NewReader(pairs); reader.Len() > 0; {
		expect.NoError(t, lagging.store.DB.Set(lagging.store.NewKey(reader.ReadBytes()...), reader.ReadBytes(),
			pebble.NoSync))
	}
	expect.NoError(t, lagging.site.AdoptState(bytes.NewReader(f.takeSnapshot())))
	expect.Equal(t, "store", lagging.listStoredPairs(), f.listStoredPairs())
	lagging.expectCompleteHistory(startMs, startMs+26*minuteMs, 1)
	f.runLive(segment, 1000)
	expect.Must(lagging.site.Apply(f.log[len(f.log)-1]))
	expect.Equal(t, "digest", lagging.site.GetDigest(), f.site.GetDigest())
}

func TestStateIsRefusedIfEitherReplicaHasExpiredHistoryMeanwhile(t *testing.T) {
	for _, retentions := range [][2]time.Duration{{time.Hour, 0}, {0, time.Hour}, {time.Hour, time.Hour}} {
		f := newFixture(t, Options{Retention: retentions[0]})
		f.runLive(f.addDevice("a").startSegment(schema.High, false), minuteMs)
		lagging := f.newLaggingReplica(Options{Retention: retentions[1]}, len(f.log))
		expected := lagging.takeSnapshot()
		f.advance(2 * hourMs)
		err := lagging.site.AdoptState(bytes.NewReader(f.takeSnapshot()))
		expect.Equal(t, "is refused", errors.Is(err, errHorizonsDiffer), true)
		expect.Equal(t, "state", lagging.takeSnapshot(), expected)
	}
}

func TestDeletionMakesTheWritesOfAnEntryUnportable(t *testing.T) {
	f := newFixture(t, Options{RecordsWrites: true})
	f.site.ingester.workers[0].writer.DeleteModel(1)
	for _, expected := range []bool{false, true} {
		f.apply()
		_, isPortable := f.site.TakeWrites()
		expect.Equal(t, "is portable", isPortable, expected)
	}
}
