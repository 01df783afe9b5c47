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
	// maxUsageDayCount limits the days that the file keeps of one link.
	maxUsageDayCount = 8
)

// usageFile keeps the bytes of the links with a budget, for a gateway that starts while shore cannot state them.
type usageFile struct {
	// path is empty if the gateway has no directory.
	path string
	// The Gateway's lock guards usages.
	usages linkUsages
}

// linkUsages has the link names as its keys, and the last written day first. Other days stay until shore states the
// period, because a wrong wall clock can have ended them.
type linkUsages map[string][]protocol.LinkUsage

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

// getUsage returns the stored counts of the link with linkName for the periods that contain timeMs.
func (f *usageFile) getUsage(linkName string, timeMs int64) protocol.LinkUsage {
	usage := protocol.LinkUsage{}.MoveTo(timeMs)
	for _, stored := range f.usages[linkName] {
		usage = usage.Merge(stored)
	}
	return usage
}

// assumeStoredUsage also starts a new period by the wall clock, until shore states a total. The caller holds the lock.
func (g *Gateway) assumeStoredUsage() {
	wallMs := time.Now().UnixMilli()
	for _, item := range g.links {
		g.core.sender.AssumeUsage(item.Name, g.usageFile.getUsage(item.Name, wallMs), wallMs)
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
		isOutdated := func(period protocol.BudgetPeriod) bool {
			return len(stored) == 0 || usage.Day != stored[0].Day ||
				usage.MonthBytes > stored[0].MonthBytes+period.Budget/usageStepCount
		}
		periods := usage.ListBudgetPeriods(convertBudget(item.DailyBudgetMB), convertBudget(item.MonthlyBudgetMB))
		if len(periods) == 0 {
			continue
		}
		days := []protocol.LinkUsage{usage}
		for _, other := range stored {
			if other.Day != usage.Day && len(days) < maxUsageDayCount && !g.core.sender.IsUsageKnown(item.Name) {
				days = append(days, other)
			}
		}
		usages[item.Name], isDue = days, isDue || slices.ContainsFunc(periods, isOutdated)
	}
	if !isDue && (!isFinal || maps.EqualFunc(usages, g.usageFile.usages, slices.Equal)) {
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
