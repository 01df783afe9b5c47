package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// usageExtension follows the credential's path in that of the usageFile.
	usageExtension     = ".usage"
	usageCheckInterval = time.Second
	// The file is written once a link has spent 1/usageStepCount of a budget, which is half of its least reserve.
	usageStepCount = 100
)

// usageFile keeps the bytes of the links with a budget, for a gateway that starts while shore cannot state them.
type usageFile struct {
	// path is empty if the gateway has no directory.
	path string
	// The Gateway's lock guards usages.
	usages linkUsages
}

// linkUsages has the link names as its keys.
type linkUsages map[string]storedUsage

// storedUsage keeps the last total in a period that shore has stated, since a wrong wall clock must not end that.
// Assumed is a later one, in the period of the wall clock.
type storedUsage struct{ Confirmed, Assumed protocol.LinkUsage }

// getUsage returns the counts for the periods that contain wallMs, or those of Confirmed if they are later.
func (s storedUsage) getUsage(wallMs int64) protocol.LinkUsage {
	day := max(protocol.LinkUsage{}.MoveTo(wallMs).Day, s.Confirmed.Day)
	return protocol.LinkUsage{Day: day}.Merge(s.Confirmed).Merge(s.Assumed)
}

func (f *usageFile) load(credentialPath string) error {
	if credentialPath == "" {
		return nil
	}
	f.path = credentialPath + usageExtension
	text, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(text, &f.usages)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		f.usages = nil
		return fmt.Errorf("read %s: %w", f.path, err)
	}
	return nil
}

// assumeStoredUsage also starts a new period by the wall clock, until shore states a total. The caller holds the lock.
func (g *Gateway) assumeStoredUsage() {
	for _, item := range g.links {
		g.core.sender.AssumeUsage(item.Name, g.usageFile.usages[item.Name].getUsage(time.Now().UnixMilli()))
	}
}

// takeUsage returns the file's next content, or nil if no write is due. With isFinal, any change makes one due.
func (g *Gateway) takeUsage(isFinal bool) linkUsages {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.assumeStoredUsage()
	usages, isDue := linkUsages{}, false
	for _, item := range g.links {
		usage, stored := g.core.sender.GetUsage(item.Name), g.usageFile.usages[item.Name]
		written, next := stored.Assumed, storedUsage{Confirmed: stored.Confirmed, Assumed: usage}
		if g.core.sender.IsUsageKnown(item.Name) {
			written, next = stored.Confirmed, storedUsage{Confirmed: usage}
		}
		isOutdated := func(period protocol.BudgetPeriod) bool {
			return usage.Day != written.Day || usage.MonthBytes > written.MonthBytes+period.Budget/usageStepCount
		}
		periods := usage.ListBudgetPeriods(convertBudget(item.DailyBudgetMB), convertBudget(item.MonthlyBudgetMB))
		if len(periods) > 0 {
			usages[item.Name], isDue = next, isDue || slices.ContainsFunc(periods, isOutdated)
		}
	}
	if !isDue && (!isFinal || maps.Equal(usages, g.usageFile.usages)) {
		return nil
	}
	g.usageFile.usages = usages
	return usages
}

// runUsageWriter writes outside the lock, so that a slow disk delays no frame.
func (g *Gateway) runUsageWriter() {
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(g.ctx, usageCheckInterval)
		usages := g.takeUsage(!isRunning)
		if usages == nil || g.usageFile.path == "" {
			continue
		}
		text, err := json.Marshal(usages)
		if err == nil {
			err = atomicfile.Write(g.usageFile.path, text)
		}
		if err != nil {
			g.logger.Warn("after a restart, the links' usage will be unknown until shore answers", "error", err)
		}
	}
}
