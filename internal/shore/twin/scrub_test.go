package twin

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestScrubContinuesWhileTheSiteAppliesNoEntry(t *testing.T) {
	t.Parallel()
	f, _ := newUnsealedHistory(t, vfs.NewMem())
	f.seal()
	name := f.listFiles()[0]
	file := expect.Must(f.fs.OpenReadWrite("sealed/site/"+name, vfs.WriteCategoryUnspecified))
	expect.Must(file.WriteAt([]byte("damage"), 300))
	expect.NoError(t, file.Close())
	err := f.site.sealHistoryAt(t.Context(), f.nowMs+24*time.Hour.Milliseconds())
	expect.Equal(t, "the scrub has failed", errors.Is(err, store.ErrFileUnavailable), true)
	expect.Equal(t, "lacking files", f.files.ListLacking(), []string{name})
}
