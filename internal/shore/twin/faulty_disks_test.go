package twin

import (
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// crashRecorder copies a disk as a crash or a power loss would leave it.
type crashRecorder struct {
	fs          vfs.FS
	disk        *vfs.MemFS
	isRecording atomic.Bool
	mutex       sync.Mutex
	crashes     []*vfs.MemFS
}

func newCrashRecorder() *crashRecorder {
	r := &crashRecorder{disk: vfs.NewCrashableMem()}
	r.fs = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.isRecording.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.addCrashes()
		}
		return nil
	}))
	return r
}

func (r *crashRecorder) addCrashes() []*vfs.MemFS {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, percent := range []int{0, 50, 100} {
		random := rand.New(rand.NewPCG(uint64(len(r.crashes)), 0))
		r.crashes = append(r.crashes, r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
	}
	return r.crashes
}

// recordCrashes returns the disks before each write of action, and after its last.
func (r *crashRecorder) recordCrashes(action func()) []*vfs.MemFS {
	r.isRecording.Store(true)
	action()
	r.isRecording.Store(false)
	return r.addCrashes()
}

// newFillingFS returns a disk on which the writes of sealed files fail once they have used up remainingCount.
func newFillingFS() (fs vfs.FS, remainingCount *atomic.Int64) {
	remainingCount = new(atomic.Int64)
	remainingCount.Store(math.MaxInt64)
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		needsSpace := op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove &&
			op.Kind != errorfs.OpFileClose && strings.HasPrefix(op.Path, "sealed")
		if needsSpace && remainingCount.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	})), remainingCount
}
