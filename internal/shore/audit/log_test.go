package audit

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

const day, retention = 24 * time.Hour, 90 * 24 * time.Hour

func openLog(fs vfs.FS) *Log {
	return expect.Must(Open(Options{FS: fs, Directory: "audit",
		GetRetention: func() time.Duration { return retention }}))
}

func recordEach(t *testing.T, l *Log, actors ...string) {
	for _, actor := range actors {
		time.Sleep(time.Second)
		expect.NoError(t, l.Record(Event{Kind: Change, Actor: actor}))
	}
}

func listActors(t *testing.T, l *Log) (actors string) {
	damagedCount, err := l.Read(time.Time{}, time.Now().Add(time.Hour), func(event *Event) error {
		actors += event.Actor
		return nil
	})
	expect.NoError(t, err)
	return actors + strings.Repeat("?", int(damagedCount))
}

func TestCopiesConvergeAfterAPowerLossAndARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		first, second, third := openLog(disk), openLog(vfs.NewMem()), openLog(vfs.NewMem())
		recordEach(t, first, "a")
		oldDisk := disk.CrashClone(vfs.CrashCloneCfg{})
		recordEach(t, second, "b")
		recordEach(t, first, "c")
		expect.NoError(t, first.Record(Event{Kind: SignOut, Session: "ended"}), second.CopyFrom("first", first.Answer))
		afterPowerLoss := openLog(disk.CrashClone(vfs.CrashCloneCfg{}))
		expect.Equal(t, "after the power loss", listActors(t, afterPowerLoss), "ac")
		expect.Equal(t, "whether the session has ended", afterPowerLoss.IsSignedOut("ended"), true)

		first = openLog(oldDisk)
		recordEach(t, first, "d")
		expect.NoError(t, second.CopyFrom("first", first.Answer), first.CopyFrom("second", second.Answer),
			third.CopyFrom("first", first.Answer))
		for _, l := range []*Log{first, second, third} {
			expect.Equal(t, "events", listActors(t, l), "abcd")
			expect.Equal(t, "the sessions", []bool{l.IsSignedOut("ended"), l.IsSignedOut("open")}, []bool{true, false})
		}
	})
}

func TestPartialLineIsCopiedAgainAndADamagedOneIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		origin, copied := openLog(vfs.NewMem()), openLog(disk)
		recordEach(t, origin, "a", "b")
		expect.NoError(t, copied.CopyFrom("origin", origin.Answer))
		for name, size := range copied.sizes {
			file := expect.Must(disk.OpenReadWrite(copied.getPath(name), vfs.WriteCategoryUnspecified))
			expect.Must(file.WriteAt([]byte("!"), 0))
			expect.Must(file.WriteAt([]byte(`{"ti`), size))
		}
		recordEach(t, origin, "c")
		copied = openLog(disk)
		expect.NoError(t, copied.CopyFrom("origin", origin.Answer))
		expect.Equal(t, "events", listActors(t, copied), "bc?")
	})
}

func TestLongEventsAreCutAndCopiedInChunks(t *testing.T) {
	origin, copied := openLog(vfs.NewMem()), openLog(vfs.NewMem())
	text := strings.Repeat("\x00", 2*maxTextLength)
	for range 12 {
		expect.NoError(t, origin.Record(Event{Actor: "a", Details: text, Error: text, RequestID: text, Method: text}))
	}
	expect.NoError(t, copied.CopyFrom("origin", origin.Answer))
	expect.Equal(t, "events", listActors(t, copied), strings.Repeat("a", 12))
	_, err := origin.Answer([]byte(`{"segment": "../credential.pem"}`))
	expect.Contains(t, fmt.Sprint(err), "has 0 bytes")
}

func TestEventsLastForTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, peer := openLog(vfs.NewMem()), openLog(vfs.NewMem())
		recordEach(t, peer, "a")
		time.Sleep(retention)
		recordEach(t, peer, "b")
		for _, expected := range []string{"ab", "b", "b"} {
			expect.NoError(t, l.DeleteExpired(), l.CopyFrom("peer", peer.Answer))
			expect.Equal(t, "events", listActors(t, l), expected)
			time.Sleep(day)
		}
	})
}

func TestFloodOfRefusalsIsCountedAndHidesNoOtherSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLog(vfs.NewMem())
		for port := range 1000 {
			expect.NoError(t, l.RecordRefusal(Event{Address: fmt.Sprint("192.0.2.1:", port)}))
		}
		expect.NoError(t, l.RecordRefusal(Event{Address: "192.0.2.1:1", Actor: "a"}))
		time.Sleep(refusalInterval)
		expect.NoError(t, l.RecordRefusal(Event{Address: "192.0.2.1:1"}))
		var lineCount, refusalCount uint64
		expect.Must(l.Read(time.Time{}, time.Now().Add(time.Hour), func(event *Event) error {
			lineCount, refusalCount = lineCount+1, refusalCount+1+event.OmittedCount
			return nil
		}))
		expect.Equal(t, "lines and refusals", []uint64{lineCount, refusalCount}, []uint64{refusalBurst + 2, 1002})
		expect.Equal(t, "actors", listActors(t, l), "a")
	})
}

func TestChangesBeyondAnActorsLimitAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, count := openLog(vfs.NewMem()), 0
		change := Event{Kind: Change, Actor: "a", Details: strings.Repeat("x", 1<<20)}
		for l.RecordChange(change) == nil {
			count++
		}
		expect.Equal(t, "recorded change count", count, changeBurstBytes/(maxTextLength+eventOverheadBytes))
		expect.Equal(t, "the limit is the cause", errors.Is(l.RecordChange(change), ErrRateLimit), true)
		expect.NoError(t, l.RecordChange(change.NewResult(nil)), l.RecordChange(Event{Kind: Change, Actor: "b"}))
		time.Sleep(10 * time.Second)
		expect.NoError(t, l.RecordChange(change))
	})
}

func TestOfflineCommandIsInTheLogOnceTheTwinHasStarted(t *testing.T) {
	disk, failure := vfs.NewMem(), errors.New("no backup")
	for _, expected := range []error{failure, nil} {
		err := RunOfflineCommand(disk, "data", "data/audit", "twin-1", "restore", "backups",
			func() error { return expected })
		expect.Equal(t, "the command's error", errors.Is(err, expected), true)
	}
	expect.Equal(t, "directories", expect.Must(disk.List("data")), []string{offlineDirectoryName})
	l, events := openLog(disk), []string{}
	expect.NoError(t, l.ImportOfflineEvents("data"), l.ImportOfflineEvents("data"))
	expect.Must(l.Read(time.Time{}, time.Now().Add(time.Hour), func(event *Event) error {
		events = append(events, fmt.Sprint(event.Kind, " ", event.Method, " ", event.Details, event.Error))
		return nil
	}))
	slices.Sort(events)
	expect.Equal(t, "events", events, []string{
		"change restore backups", "change restore backups", "result restore applied", "result restore no backup",
	})
	expect.Equal(t, "directory count", len(expect.Must(disk.List("data"))), 0)
}

func TestTwinWithAnEmptyDiskListsOnlyItsOwnOpenSignIns(t *testing.T) {
	signer, peer, end := openLog(vfs.NewMem()), openLog(vfs.NewMem()), time.Now().Add(time.Hour)
	peer.options.Twin = "peer"
	expect.NoError(t, signer.Record(Event{Kind: SignIn, Session: "open", SessionEnd: end}),
		signer.Record(Event{Kind: SignIn, Session: "of 0.5.0"}),
		signer.Record(Event{Kind: SignIn, Session: "ended", SessionEnd: end}),
		peer.Record(Event{Kind: SignOut, Session: "ended"}),
		peer.Record(Event{Kind: SignIn, Session: "of the peer", SessionEnd: end}),
		peer.CopyFrom("signer", signer.Answer))
	signer = openLog(vfs.NewMem())
	for _, expected := range []string{"", "open", "open"} {
		sessions := ""
		for _, event := range expect.Must(signer.ListOpenSignIns(day)) {
			sessions += event.Session
		}
		expect.Equal(t, "sessions", sessions, expected)
		expect.NoError(t, signer.CopyFrom("peer", peer.Answer))
	}
}
