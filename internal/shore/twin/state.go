package twin

import (
	"sync"
	"sync/atomic"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// state is what a snapshot holds.
type state struct {
	epoch  protocol.Epoch
	era    clock.Era
	index  uint64
	timeMs int64
	// uptimeMs advances with cluster time, but not across its steps or the cluster's downtime.
	uptimeMs int64
	// trafficMs advances only while messages arrive, so a link outage is no device's silence.
	trafficMs, lastTrafficUptimeMs int64
	// lastLossMs is the cluster time at which a device last reported lost readings, or 0.
	lastLossMs int64
	counters   Counters
	// capabilities is Input.Capabilities of the last entry.
	capabilities capability.Set
	// skippedSequenceCount counts the announcement sequences that rollbacks have left out.
	skippedSequenceCount uint64
	schemas              map[schema.Hash]*schema.Schema
	// devices is in order of creation. It includes those that were never accepted.
	devices       []*deviceState
	deviceByName  map[string]*deviceState
	nextDeviceID  uint32
	gateways      []Gateway
	nodeRevisions NodeRevisions
	leases        []*Lease
	results       resultLog
	// retention is that of history.
	retention, rollupRetention, alarmRetention retentionClock
	config                                     *SiteConfig
	models                                     modelState
	alarms                                     *alarm.Engine
}

func newState() state {
	return state{
		schemas: map[schema.Hash]*schema.Schema{}, deviceByName: map[string]*deviceState{},
		results: resultLog{byKey: map[resultKey]Result{}}, alarms: alarm.NewEngine(),
		config: &SiteConfig{LagLimits: schema.DefaultLagLimits()},
	}
}

// sharedState is what the parts of a Site have in common.
type sharedState struct {
	name           string
	archive        *history.Archive
	hasSealedFiles bool
	// recorder is nil without Options.RecordsWrites.
	recorder *history.WriteRecorder
	// registry is Options.Capabilities, and gatewayCapabilities the result of GetGatewayCapabilities.
	registry            capability.Registry
	gatewayCapabilities atomic.Uint64
	// reportedCapabilities maps a gateway's name to a capabilityReport. It is no part of the state.
	reportedCapabilities sync.Map

	// stateMutex guards the fields below, and the ingester. Apply holds it throughout.
	stateMutex sync.Mutex
	state
	policy retentionPolicy
	// retentionMs is the retention of readings as of the last sweep.
	retentionMs int64
	// storeGeneration identifies the contents of the Store that belong to state.
	storeGeneration uint64
	// err is the Store failure that left the state incomplete.
	err          error
	localRepairs uint64
	// sharedGroupCount counts the groups of frames with a shared checksum that this process was asked to verify.
	sharedGroupCount uint64
}

func (s *state) getRollupHorizonMs() int64 {
	return min(s.rollupRetention.horizonMs, s.retention.horizonMs)
}

// Name returns the site's name.
func (s *sharedState) Name() string { return s.name }
