package clusterdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBurstOfLargeCommandsIsCommittedWithinASecond(t *testing.T) {
	t.Parallel()
	s, leader, second, third := startSite(t, 1)
	var expected []string
	for number := range 25 {
		expected = append(expected, fmt.Sprintf("%140000d", number))
		leader.driver.Propose(s.getLocalTime(leader), site, []byte(expected[number]))
	}
	s.run(time.Second)
	for _, h := range []*host{leader, second, third} {
		applied, err := getMachine(h, site).ReadCommands()
		expect.NoError(t, err)
		for number, command := range expected {
			if !slices.Contains(applied, command) {
				s.fail("%s lacks command %d", h.name, number)
			}
		}
	}
}
