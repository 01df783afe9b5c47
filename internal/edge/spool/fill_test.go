package spool_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFillFollowsTheSizeAndTheAgeOfPendingRows(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	expect.Equal(t, "fill without rows", s.GetFillPercent(), 0)
	for row := 0; s.GetUsage().SizeBytes < smallOptions.MaxBytes/2; row++ {
		expect.NoError(t, appendRows(s, row, row+1))
	}
	if fill := s.GetFillPercent(); fill < 40 || fill > 55 {
		t.Errorf("fill is %d%% at half of MaxBytes, expected 40 to 55", fill)
	}
	expect.NoError(t, s.Close(0))
	s = openSpool(t, directory, spool.Options{Retention: 4 * time.Hour})
	expect.NoError(t, s.PrepareSync(3*time.Hour).Run())
	expect.Equal(t, "fill after three quarters of Retention", s.GetFillPercent(), 75)
}
