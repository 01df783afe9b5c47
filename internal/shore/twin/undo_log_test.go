package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEarlierViewsAreHeldOnlyNearTheVerifiedEntry(t *testing.T) {
	f := newFarm(t, 1, Options{})
	getViewIndex := func(index uint64) (viewIndex uint64) {
		f.site.ViewAt(index, func(view *View) { viewIndex = view.index })
		return viewIndex
	}
	for f.site.index <= maxUndoLag {
		f.run(time.Second, 1)
	}
	expect.Equal(t, "view for entry 1 during a replay", getViewIndex(1), f.site.index)

	verifiedIndex := f.site.index
	f.site.MarkVerified(verifiedIndex)
	f.run(time.Second, 1)
	expect.Equal(t, "view for the verified entry", getViewIndex(verifiedIndex), verifiedIndex)
}
