package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/simonvetter/modbus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

const (
	// The protocol's limits on one read request.
	maxRegistersPerRequest = 125
	maxBitsPerRequest      = 2000
	// maxResponseDelay, or one interval if that is longer, is how long after its time a value may have been read.
	maxResponseDelay = time.Second
	// releaseDelay is the time that a server with one connection gets to notice the end of the previous one.
	releaseDelay = 100 * time.Millisecond
	// mergeInterval is the time between attempts to merge the requests that exceptions have split.
	mergeInterval = 10 * time.Second
	// A gateway answers for an unreachable device only after its own timeout. Such requests get one part
	// in failureTimeDivisor of the time, so that the other channels keep their rate.
	failureTimeDivisor = 5
)

// errNoValidResponse is wrapped if a new connection ends, or delivers a malformed response, on its first request.
var errNoValidResponse = errors.New("no valid response")

// requestState is what the last response to a request says about its points.
type requestState uint8

const (
	// healthy requests are sent in every poll.
	healthy requestState = iota
	// suspect is a part of a request that failed.
	suspect
	// failed has got an exception or a timeout that halving cannot isolate further.
	failed
)

// modbusRequest reads the addresses from start to end, which its points cover without a gap.
type modbusRequest struct {
	unitID     uint8
	table      modbusTable
	start, end int
	points     []modbusPoint
	state      requestState
	sentAt     time.Time
	// isUnanswered means that the last attempt, or the request that this is a part of, had no valid response.
	isUnanswered bool
	// isSlowFailure means that the last attempt has ended in a timeout, here or in a gateway.
	isSlowFailure bool
	// hasSucceeded means that the server can answer the request as a whole.
	hasSucceeded bool
	// isMerged means that it was planned from requests that have succeeded.
	isMerged bool
	// fullRetryAt is when a failed request gets maxResponseDelay again, and fullRetryDelay how long it has waited.
	fullRetryAt    time.Time
	fullRetryDelay time.Duration
}

// modbusAdapter polls every point once per interval.
type modbusAdapter struct {
	settings config.Source
	address  string
	points   []modbusPoint
	// poller outlives a session, so that it can isolate an address whose timeout ends each one.
	poller *modbusPoller
	// transactionID is that of the last request. It starts at random, so that it differs from an earlier run's.
	transactionID uint16
}

func newModbusAdapter(s *Source, options Options, address *url.URL) (*modbusAdapter, error) {
	if _, err := parseWordOrder(options.Settings.WordOrder); err != nil {
		return nil, fmt.Errorf("source.word_order: %w", err)
	}
	a := &modbusAdapter{settings: options.Settings, address: address.Host, transactionID: uint16(rand.Uint32())}
	for index := range options.Channels {
		point, err := parseModbusPoint(&options.Channels[index], &options.Settings)
		if err != nil {
			return nil, err
		}
		point.channelIndex = index
		a.points = append(a.points, point)
		if channel := &s.channels[index]; point.isFloat && !channel.HasType {
			channel.Kind = schema.Float
		}
	}
	a.poller = &modbusPoller{
		interval: a.settings.Interval, timeout: a.settings.Timeout, requests: planRequests(a.points, healthy),
		hasSeveralUnits: slices.ContainsFunc(a.points, func(p modbusPoint) bool {
			return p.unitID != a.points[0].unitID
		}),
	}
	s.canRepeat = false
	s.setMinInterval(a.settings.Interval)
	return a, nil
}

// planRequests merges adjacent points. It never reads across a gap, which many servers refuse, and never
// splits a value, whose halves could then come from different scans.
func planRequests(points []modbusPoint, state requestState) []modbusRequest {
	var requests []modbusRequest
	compare := func(a, b modbusPoint) int {
		return cmp.Or(cmp.Compare(a.unitID, b.unitID), cmp.Compare(a.table, b.table), a.address-b.address)
	}
	for _, point := range slices.SortedStableFunc(slices.Values(points), compare) {
		if len(requests) == 0 || !requests[len(requests)-1].canAppend(point) {
			requests = append(requests,
				modbusRequest{unitID: point.unitID, table: point.table, start: point.address, state: state})
		}
		last := &requests[len(requests)-1]
		last.end, last.points = max(last.end, point.getEnd()), append(last.points, point)
	}
	return requests
}

func (r *modbusRequest) canAppend(point modbusPoint) bool {
	limit := maxRegistersPerRequest
	if point.table < inputRegisters {
		limit = maxBitsPerRequest
	}
	return point.unitID == r.unitID && point.table == r.table && point.address <= r.end &&
		point.getEnd()-r.start <= limit
}

func (r *modbusRequest) String() string {
	return fmt.Sprintf("%s:%d-%d of unit %d", modbusTableNames[r.table], r.start, r.end-1, r.unitID)
}

func (a *modbusAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	connection := &modbusConnection{adapter: a, logger: writer.logger}
	defer connection.close()
	if err := connection.open(a.poller.chooseTimeout(&modbusRequest{})); err != nil {
		return err
	}
	a.poller.writer, a.poller.read = writer, connection.read
	return a.poller.run(ctx)
}

// modbusConnection reconnects after each request without a valid response.
type modbusConnection struct {
	adapter *modbusAdapter
	logger  *slog.Logger
	// client is nil while the connection is closed.
	client *modbusClient
	isUsed bool
}

func (c *modbusConnection) open(timeout time.Duration) error {
	c.close()
	socket, err := net.DialTimeout("tcp", c.adapter.address, c.adapter.settings.Timeout)
	if err != nil {
		return err
	}
	c.client = &modbusClient{adapter: c.adapter, logger: c.logger, socket: socket, timeout: timeout}
	return nil
}

func (c *modbusConnection) close() {
	if c.client != nil {
		_ = c.client.socket.Close()
		c.client = nil
	}
}

// read repeats a request at once if the server has closed a used connection, and after releaseDelay if it closes a new
// one, unless that is the session's first.
func (c *modbusConnection) read(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
	isUsed, isOpen := c.isUsed, c.client != nil
	registers, err := c.readOnce(request, timeout)
	if isUsed && isOpen && errors.Is(err, errNoValidResponse) {
		registers, err = c.readOnce(request, timeout)
	}
	if isUsed && errors.Is(err, errNoValidResponse) {
		time.Sleep(releaseDelay)
		return c.readOnce(request, timeout)
	}
	return registers, err
}

func (c *modbusConnection) readOnce(request *modbusRequest, timeout time.Duration) ([]uint16, error) {
	if c.client == nil {
		if err := c.open(timeout); err != nil {
			return nil, err
		}
	}
	c.client.timeout, c.isUsed = timeout, true
	registers, err := readRegisters(c.client, request)
	if err == nil {
		return registers, nil
	}
	if _, isException := classifyException(err); isException {
		return nil, err
	}
	c.close() // The client may have consumed part of a response.
	if errors.Is(err, modbus.ErrRequestTimedOut) {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", errNoValidResponse, err)
}

// modbusPoller holds the requests for one server. It splits a request that gets an exception or no response, so
// that one wrong address does not affect its neighbours, and merges the parts when they succeed again.
type modbusPoller struct {
	writer            *rowWriter
	read              func(request *modbusRequest, timeout time.Duration) ([]uint16, error)
	interval, timeout time.Duration
	responseTimes
	requests []modbusRequest
	// rowTime is when the first request of the writer's current row was sent.
	rowTime time.Time
	// mergeAt is when the healthy requests are merged next, and retryAt when others may be sent again.
	mergeAt, retryAt time.Time
	// mergesEarly means that a timeout has split a request that had succeeded. Its parts merge once all are healthy.
	mergesEarly     bool
	hasSeveralUnits bool
	sizes           requestSizes
	// unitRetryAt holds when a unit that answers nothing may get maxResponseDelay again.
	unitRetryAt [256]time.Time
}

func (p *modbusPoller) run(ctx context.Context) error {
	ticker := time.NewTicker(p.interval)
	defer ticker.Stop()
	for {
		p.rowTime = p.writer.sink.Now()
		err := p.poll(ctx)
		if err == nil && !p.writer.isConnected {
			p.writer.reportConnected()
		}
		if err := cmp.Or(p.writer.writeMeasuredRow(p.rowTime.UnixMilli()), err); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// poll sends the healthy requests, and then as many of the others as their share of the time allows.
func (p *modbusPoller) poll(ctx context.Context) error {
	if p.sizes == nil {
		p.sizes = requestSizes{}
	}
	if !p.rowTime.Before(p.mergeAt) || p.mergesEarly &&
		!slices.ContainsFunc(p.requests, func(request modbusRequest) bool { return request.state != healthy }) {
		p.mergesEarly = false
		p.mergeHealthyRequests()
	}
	queue := p.requests
	slices.SortStableFunc(queue, compareRequests)
	p.requests = nil
	for ; len(queue) > 0; queue = queue[1:] {
		request := queue[0]
		if parts := p.sizes.limitRequest(&request, p.rowTime); parts != nil {
			queue = slices.Replace(queue, 0, 1, parts...)
			request = queue[0]
		}
		if ctx.Err() != nil || request.state != healthy && !p.isRetryDue(&request) {
			p.requests = append(p.requests, request)
			continue
		}
		halves, err := p.send(&request)
		if queue = append(queue, halves...); request.isSlowFailure && p.hasSeveralUnits {
			deferUnit(queue[1:], request.unitID)
		}
		if halves == nil {
			p.requests = append(p.requests, request)
		}
		if err != nil {
			p.requests = append(p.requests, queue[1:]...)
			return fmt.Errorf("read %v: %w", &request, err)
		}
	}
	return nil
}

// deferUnit moves the requests of a unit that may be dead behind the others, so that they delay no other unit.
func deferUnit(queue []modbusRequest, unitID uint8) {
	for index := range queue {
		if request := &queue[index]; request.unitID == unitID && request.state == healthy {
			request.state, request.isUnanswered = suspect, true
		}
	}
	slices.SortStableFunc(queue, compareRequests)
}

func compareRequests(a, b modbusRequest) int {
	return cmp.Or(cmp.Compare(min(a.state, suspect), min(b.state, suspect)), a.sentAt.Compare(b.sentAt))
}

// hasHealthyRequest reports whether the server has answered a request of the present poll.
func (p *modbusPoller) hasHealthyRequest() bool {
	return slices.ContainsFunc(p.requests, func(request modbusRequest) bool { return request.state == healthy })
}

// isRetryDue also spaces the retries of a dead address, each of which costs the server a connection.
func (p *modbusPoller) isRetryDue(request *modbusRequest) bool {
	now := p.writer.sink.Now()
	isDead := request.state == failed && request.isUnanswered && now.Before(request.fullRetryAt) &&
		p.hasHealthyRequest()
	return !now.Before(p.retryAt) && (!isDead || now.Sub(request.sentAt) >= mergeInterval)
}

func (p *modbusPoller) mergeHealthyRequests() {
	var points []modbusPoint
	p.requests = slices.DeleteFunc(p.requests, func(request modbusRequest) bool {
		canMerge := request.state == healthy && request.hasSucceeded
		if canMerge {
			points = append(points, request.points...)
		}
		return canMerge
	})
	for _, request := range planRequests(points, healthy) {
		request.isMerged = true
		p.requests = append(p.requests, request)
	}
	p.mergeAt = p.rowTime.Add(mergeInterval)
}

// send puts the request's readings in the writer's row, or returns the halves that replace it.
func (p *modbusPoller) send(request *modbusRequest) ([]modbusRequest, error) {
	// A row's time precedes its requests, so that a slow reply cannot make a value look younger. It does
	// so by less than an interval, so that a slow poll cannot date a value back.
	request.sentAt = p.writer.sink.Now()
	if request.sentAt.Sub(p.rowTime) >= p.interval {
		if err := p.writer.writeMeasuredRow(p.rowTime.UnixMilli()); err != nil {
			return nil, err
		}
		p.rowTime = request.sentAt
	}
	timeout := p.chooseTimeout(request)
	registers, err := p.read(request, timeout)
	request.isUnanswered = errors.Is(err, modbus.ErrRequestTimedOut) || errors.Is(err, errNoValidResponse)
	request.isSlowFailure = request.isUnanswered || errors.Is(err, modbus.ErrGWTargetFailedToRespond)
	responseTime := p.writer.sink.Now().Sub(request.sentAt)
	if err == nil {
		if !p.writer.isConnected {
			p.writer.reportConnected()
		}
		p.observeResponse(request.sentAt, responseTime)
		if p.sizes.observeAnswer(request); request.state == failed {
			p.mergeAt = time.Time{}
		}
		request.state, request.hasSucceeded = healthy, true
		if responseTime > max(maxResponseDelay, p.interval) {
			p.writer.warn(delayWarning, "skipping a late Modbus response, whose values have no known time; "+
				"if the server is always that slow, raise source.interval", nil, "delay", responseTime.String())
			return nil, nil
		}
		for _, point := range request.points {
			p.writer.readings[point.channelIndex] =
				point.decode(registers[point.address-request.start:], &p.writer.channels[point.channelIndex])
		}
		return nil, nil
	}
	if request.isUnanswered {
		p.unansweredCount++
		p.sizes.observeTimeout(request)
		if !p.hasHealthyRequest() && timeout == p.timeout {
			return p.handleTimeout(request), err
		}
		p.writer.warn(readWarning, "the Modbus server did not answer a request", err, "request", request.String())
		return p.handleTimeout(request), nil
	}
	quality, isException := classifyException(err)
	if !isException {
		return nil, err
	}
	p.observeResponse(request.sentAt, responseTime)
	p.delayRetries(request, p.interval)
	if len(request.points) > 1 {
		return request.split(), nil
	}
	request.state = failed
	if quality == schema.Absent {
		p.writer.warn(recordWarning, "the Modbus server did not execute a request", err)
	}
	for _, point := range request.points {
		p.writer.readings[point.channelIndex] = record.Reading{Quality: quality, Problem: err}
	}
	return nil, nil
}

// handleTimeout returns the halves that replace request, or nil. Retries wait only after a repeated failure and
// while other requests succeed, so that they do not prolong an outage of the whole server.
func (p *modbusPoller) handleTimeout(request *modbusRequest) []modbusRequest {
	if request.state != healthy && p.hasHealthyRequest() {
		p.delayRetries(request, max(p.interval, maxHalvingTime))
	}
	if parts := p.sizes.limitRequest(request, request.sentAt); parts != nil {
		return parts
	} else if len(request.points) > 1 {
		p.mergesEarly = p.mergesEarly || request.hasSucceeded
		return request.split()
	}
	request.state = failed
	return nil
}

// delayRetries accounts for the time that request has taken to fail. Failures that together take less
// than allowance do not delay the next retry.
func (p *modbusPoller) delayRetries(request *modbusRequest, allowance time.Duration) {
	failureTime := p.writer.sink.Now().Sub(request.sentAt)
	if earliest := request.sentAt.Add(-allowance * (failureTimeDivisor - 1)); p.retryAt.Before(earliest) {
		p.retryAt = earliest
	}
	p.retryAt = p.retryAt.Add(failureTime * failureTimeDivisor)
}

func (r *modbusRequest) split() []modbusRequest {
	partCount := 2
	if r.isUnanswered && r.state != healthy {
		partCount = unansweredPartCount
	}
	var parts []modbusRequest
	for index := range partCount {
		points := r.points[len(r.points)*index/partCount : len(r.points)*(index+1)/partCount]
		parts = append(parts, planRequests(points, suspect)...)
	}
	for index := range parts {
		parts[index].isUnanswered = r.isUnanswered
	}
	return parts
}

// classifyException returns the quality that an exception response gives the requested points; see
// section 7 of the Modbus application protocol. Any other error ends the session.
func classifyException(err error) (quality schema.Quality, isException bool) {
	isAny := func(exceptions ...error) bool {
		return slices.ContainsFunc(exceptions, func(exception error) bool { return errors.Is(err, exception) })
	}
	switch {
	case isAny(modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue,
		modbus.ErrGWPathUnavailable, modbus.ErrGWTargetFailedToRespond):
		return schema.NoData, true
	// The library has no sentinel for the codes that vendors add.
	case isAny(modbus.ErrServerDeviceFailure, modbus.ErrMemoryParityError),
		strings.HasPrefix(err.Error(), "unknown exception code"):
		return schema.SensorFault, true
	case isAny(modbus.ErrServerDeviceBusy, modbus.ErrAcknowledge):
		return schema.Absent, true
	}
	return schema.Absent, false
}
