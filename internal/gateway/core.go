// Package gateway connects a site's devices to the link. It multiplexes their frames through one
// send.Sender, and allocates the link's capacity among their lanes. It keeps no reading on disk.
// Core holds the logic, without I/O or a clock; Gateway runs a Core on sockets.
package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// TickInterval is the time between calls to Core.Tick.
const TickInterval = link.PollInterval

const (
	// allocationInterval is half of a row period at 10 Hz, so that a step of demand is answered within two rows.
	allocationInterval = 50 * time.Millisecond
	statusInterval     = time.Second
	// standbyStatusInterval replaces statusInterval for a gateway without devices and news.
	standbyStatusInterval = 5 * time.Second
	// nameHoldTimeout is how long a silent connection keeps its name from another incarnation.
	nameHoldTimeout = 10 * time.Second
	// rankCount is the resolution of allocator.Lane.Rank.
	rankCount = 1 << 10
)

// ConnectionID names a device connection. The caller chooses it and does not use it again.
type ConnectionID uint64

// Output performs a Core's actions. Its methods must not block or call the Core.
type Output interface {
	// SendDevice writes framed LAN messages, which are valid during the call.
	SendDevice(id ConnectionID, data []byte)
	// CloseDevice closes a connection after what was written. The Core has already forgotten it.
	CloseDevice(id ConnectionID)
	// SendReplica sends one datagram, which it may keep.
	SendReplica(index int, packet []byte)
}

// CoreOptions configures a Core.
type CoreOptions struct {
	// Name is the gateway's name in its status reports.
	Name string
	send.SenderOptions
	// BatchRows and BackfillSpeed are those of config.Gateway.
	BatchRows     bool
	BackfillSpeed float64
	Logger        *slog.Logger
	// GetWallMs returns the wall clock for heartbeats. It may be nil.
	GetWallMs func() int64
	Revisions RevisionOptions
	// Capabilities holds those of the gateway's build.
	Capabilities capability.Registry
}

// Core is the gateway's deterministic logic. It is not safe for concurrent use.
type Core struct {
	options   CoreOptions
	output    Output
	sender    *send.Sender
	linkLog   linkLog
	allocator *allocator.Allocator
	// allocation is the result for allocatorInput, which is kept for its storage.
	allocatorInput allocator.Input
	allocation     allocator.Result
	requester      requester
	oneWay         oneWayRequester
	tickMeter      tickMeter
	keepalives     keepaliveMeter
	burst          highBurst
	setback        timeSetback
	models         []*cachedModel
	revisions      distributor
	capabilities   capabilityCheck

	// connections includes the standby connections. devices holds the others, in order of activation.
	connections  map[ConnectionID]*device
	devices      []*device
	deviceByName map[string]*device

	allocationTime, statusTime, reportTime, backfillTime time.Duration
	statusCounters                                       send.Counters
	status                                               protocol.GatewayStatus
	health                                               healthReporter
	nameConflictCount                                    uint64
	backfillCursor                                       int
	backfillRamp                                         backfillRamp
	backfillMeter                                        backfillMeter
	backfillProgress                                     progressMeter
	isLinkUp                                             bool
	buffer                                               []byte
}

// NewCore returns a Core without connections.
func NewCore(options CoreOptions, output Output) *Core {
	c := &Core{
		options:      options,
		output:       output,
		sender:       send.NewSender(options.SenderOptions),
		allocator:    allocator.New(options.LagLimits, options.BatchRows),
		connections:  map[ConnectionID]*device{},
		deviceByName: map[string]*device{},
	}
	c.allocation = c.allocator.GetInitialResult()
	return c
}

// Connect adds a connection from the device whose certificate has name. It is a standby until its Hello.
func (c *Core) Connect(id ConnectionID, name string) {
	c.connections[id] = &device{core: c, id: id, name: name}
}

// Disconnect forgets a connection and drops its unsaved frames, which the device still holds.
func (c *Core) Disconnect(id ConnectionID) {
	d := c.connections[id]
	if d == nil {
		return
	}
	delete(c.connections, id)
	if d.isActive {
		d.closeSegments()
		c.health.observeEnd(d.name, id, &d.status.Health)
		for priority := range d.lanes {
			d.lanes[priority].setState(laneInactive)
		}
		delete(c.deviceByName, d.name)
		c.devices = slices.DeleteFunc(c.devices, func(other *device) bool { return other == d })
	}
}

// Refuse tells a device why its connection ends, and closes it.
func (c *Core) Refuse(id ConnectionID, reason error) {
	if d := c.connections[id]; d != nil {
		c.options.Logger.Warn("closing a device connection", "device", d.name, "reason", reason)
		c.closeConnection(d, reason)
	}
}

func (c *Core) closeConnection(d *device, reason error) {
	d.send(&lan.Refuse{Reason: reason.Error()})
	c.Disconnect(d.id)
	c.output.CloseDevice(d.id)
}

// answerLinkQuery reports no devices to one whose Hello could be refused, so that it stays where it is served.
func (c *Core) answerLinkQuery(now time.Duration, d *device, query *lan.LinkQuery) {
	switch level := c.sender.GetShoreLoad(now).Level; {
	case query.HasLateFrames:
		c.sender.RequestTrial()
	case query.IsStarved && level <= link.StageShedLow.GetStart():
		c.sender.RequestFadeTrial()
	}
	answer := lan.LinkAnswer{
		LinkUp: c.isLinkUp, HasPassedTrial: c.sender.HasPassedTrial(now), IsFaster: c.sender.IsFaster(),
	}
	_, answer.LinkRank = c.sender.GetLinkRanks(now)
	if c.isLinkUp {
		answer.SaveDelay, answer.IsDisturbed = c.sender.GetSaveDelay(now), c.sender.IsDisturbed(now)
	}
	if c.deviceByName[d.name] == nil {
		answer.DeviceCount = uint32(len(c.devices))
	}
	d.send(&answer)
}

// HandleMessage takes a message from a connection. It ignores one from a closed connection.
func (c *Core) HandleMessage(now time.Duration, id ConnectionID, message lan.Message) {
	d := c.connections[id]
	if d == nil {
		return
	}
	if c.capabilities.isTooOld {
		// The device is not at fault, and a Refuse would make its writes return ErrRefused.
		c.Disconnect(id)
		c.output.CloseDevice(id)
		return
	}
	if query, isQuery := message.(*lan.LinkQuery); isQuery {
		c.answerLinkQuery(now, d, query)
		return
	}
	d.heardTime = now
	var err error
	if hello, isHello := message.(*lan.Hello); isHello && !d.isActive {
		err = c.activate(now, d, hello)
	} else {
		err = d.handleMessage(now, message)
	}
	if err != nil {
		c.Refuse(id, err)
	}
}

func (c *Core) activate(now time.Duration, d *device, hello *lan.Hello) error {
	if existing := c.deviceByName[d.name]; existing != nil {
		if existing.incarnation != hello.Incarnation && now-existing.heardTime < nameHoldTimeout {
			c.nameConflictCount++
			return fmt.Errorf("another device named %q is connected to gateway %q", d.name, c.options.Name)
		}
		c.closeConnection(existing, errors.New("a newer connection has taken this device's name"))
	}
	d.isActive, d.incarnation = true, hello.Incarnation
	// An incarnation is random, and outlasts a change of the gateway.
	rank := float64(protocol.SegmentID{Device: d.name, Incarnation: d.incarnation}.Hash()%rankCount) / rankCount
	for priority := range schema.Priority(schema.PriorityCount) {
		d.lanes[priority] = newLane(&c.requester, priority, hello)
		d.lanes[priority].Rank = rank
	}
	c.devices, c.deviceByName[d.name] = append(c.devices, d), d
	d.heartbeatDue = now + time.Duration(len(c.devices))*TickInterval%lan.HeartbeatInterval
	d.sendHeartbeat(now)
	return nil
}

// SetTuning replaces the fields of CoreOptions with the same names.
func (c *Core) SetTuning(limits schema.LagLimits, batchRows bool, backfillSpeed float64) {
	c.options.LagLimits, c.options.BatchRows, c.options.BackfillSpeed = limits, batchRows, backfillSpeed
	c.sender.SetLagLimits(limits)
	c.allocator.Configure(limits, batchRows)
}

// SetLinks is send.Sender.SetLinks.
func (c *Core) SetLinks(links []send.LinkOptions) { c.sender.SetLinks(links) }

// AssignPath is send.Sender.AssignPath.
func (c *Core) AssignPath(index int, linkName, replicaName string) {
	c.sender.AssignPath(index, linkName, replicaName)
}

// TakeDialPermit is send.Sender.TakeDialPermit.
func (c *Core) TakeDialPermit(now time.Duration, index int) bool {
	return c.sender.TakeDialPermit(now, index)
}

// SetReplicaConnected reports that the path with the small number index has a new session, or none.
func (c *Core) SetReplicaConnected(index int, isConnected bool) {
	c.sender.SetPathConnected(index, isConnected)
}

// IsReplicaSilent reports whether a connected replica has been silent for so long that it may have restarted.
func (c *Core) IsReplicaSilent(now time.Duration, index int) bool {
	return c.sender.NeedsRedial(now, index)
}

// HandleDatagram takes a datagram from a connected replica. The error describes a malformed one.
func (c *Core) HandleDatagram(now time.Duration, index int, datagram []byte) error {
	err := c.sender.HandleDatagram(now, index, datagram)
	if !errors.Is(err, send.ErrSessionDropped) {
		return err
	}
	c.options.Logger.Warn("starting a new link session; devices will reconnect", "reason", err)
	c.health, c.revisions.own.isReported = healthReporter{}, false
	for _, d := range slices.Clone(c.devices) {
		// The device is not at fault, and a Refuse would make its writes return ErrRefused.
		c.Disconnect(d.id)
		c.output.CloseDevice(d.id)
	}
	if errors.Is(err, send.ErrSessionDiverged) {
		return err
	}
	return nil
}

// Tick allocates, sends heartbeats and transmits. Call it every TickInterval.
func (c *Core) Tick(now time.Duration) {
	c.tickMeter.recordTick(now)
	c.measureClusterTime(now)
	c.sender.SetDeviceCount(now, len(c.devices))
	if isUp := c.sender.IsUp(now); isUp != c.isLinkUp {
		c.isLinkUp = isUp
		c.options.Logger.Info("link state changed", "up", isUp)
	}
	if now-c.allocationTime >= allocationInterval && c.isLinkUp {
		c.allocationTime = now
		c.reallocate(now)
		c.grantBackfill(now)
	}
	if now-c.statusTime >= statusInterval {
		hadDevices := c.status.DeviceCount > 0
		c.status = c.measureStatus(now)
		c.status.HealthChanges, c.status.Revisions = c.takeHealthChanges(now), c.takeRevisionReports(now)
		c.status.Links = c.sender.TakeLinkStatuses(now)
		if hadDevices || c.status.DeviceCount > 0 || c.status.HasNews() || now-c.reportTime >= standbyStatusInterval {
			c.reportTime = now
			c.sender.SendStatus(c.status)
		}
		c.linkLog.updateStates(c.options.Logger, c.status.Links)
		c.status.Links = nil
		c.logAllocation()
	}
	c.sender.Poll(now, c.output.SendReplica)
	if c.isLinkUp {
		c.requestFrames(now)
	} else if c.sender.NeedsOneWayFrames(now) {
		c.oneWay.requestFrames(c.devices)
	}
	c.serveModels(now)
	c.distributeRevision(now)
	c.linkLog.update(c.options.Logger, c.sender)
	for _, d := range c.devices {
		if d.needsHeartbeat(now) {
			d.sendHeartbeat(now)
		}
	}
}

// measureStatus returns the status for the time since its last call.
func (c *Core) measureStatus(now time.Duration) protocol.GatewayStatus {
	counters, seconds := c.sender.GetCounters(), (now - c.statusTime).Seconds()
	total := float64(counters.Total - c.statusCounters.Total)
	optional := float64(counters.Optional - c.statusCounters.Optional)
	c.statusTime = now
	c.statusCounters = counters
	status := protocol.GatewayStatus{
		Name:          c.options.Name,
		CapacityKbps:  convertToKbps(c.sender.GetCapacity()),
		SendKbps:      convertToKbps(total / seconds),
		LiveKbps:      convertToKbps((total - optional) / seconds),
		NameConflicts: c.nameConflictCount,
		LeasesAllowed: c.allocation.AllowsLeases,
		BacklogBytes:  uint64(c.allocation.Backlog),
		Forecast:      c.forecastHistory(now),
		Capabilities:  c.options.Capabilities.GetGatewaySet(),
	}
	status.ModelSavingPercent = c.measureModelSaving(now)
	for _, class := range linkClasses[:schema.PriorityCount] {
		status.BacklogBytes += uint64(c.sender.GetBacklog(now, class))
	}
	for _, d := range c.devices {
		// A silent device may have moved to the other gateway, whose report then counts it.
		if d.isSilent(now) {
			continue
		}
		status.DeviceCount++
		// The first leaves out the rows of unsaved backfill frames, and the second can be a second old.
		status.BackfillPending += max(d.status.BackfillPending, d.status.Health.RowsPending)
		status.SpoolLost += d.status.SpoolLost
		status.TimestampsRefused += d.status.TimestampsRefused
	}
	return status
}

func convertToKbps(bytesPerSecond float64) uint64 { return uint64(bytesPerSecond*8/1000 + 0.5) }
