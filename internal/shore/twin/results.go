package twin

import (
	"context"
	"fmt"
	"math"
)

const (
	// commandWindowMs is how far from its IssuedMs a command takes effect. Its result is kept for
	// twice as long, so a duplicate either finds the result or is too late.
	commandWindowMs = 5 * 60_000
	maxResultCount  = 100_000
)

// resultLog remembers the results of recent commands.
type resultLog struct {
	byKey map[resultKey]Result
	// records is in order of execution.
	records []resultRecord
	// countByIssuer counts records.
	countByIssuer map[string]int
}

// resultKey gives each issuer its own request IDs.
type resultKey struct {
	issuer, requestID string
}

func (c *Command) getResultKey() resultKey { return resultKey{c.Issuer, c.RequestID} }

// find returns the result of an earlier command with the same Issuer and RequestID. A command of versionWithoutIssuer
// recorded neither its issuer nor its arguments, so any command with its RequestID repeats it.
func (l *resultLog) find(command *Command) (Result, bool) {
	if result, found := l.byKey[command.getResultKey()]; found {
		return result, true
	}
	result, found := l.byKey[resultKey{requestID: command.RequestID}]
	if !found || result.RequestHash != 0 {
		return Result{}, false
	}
	result.RequestHash, result.StreamCount = command.RequestHash, uint32(len(command.Streams))
	return result, true
}

type resultRecord struct {
	key    resultKey
	timeMs int64
}

func (l *resultLog) add(record resultRecord, result Result) {
	l.records = append(l.records, record)
	l.byKey[record.key] = result
	if l.countByIssuer == nil {
		l.countByIssuer = map[string]int{}
	}
	l.countByIssuer[record.key.issuer]++
}

func (l *resultLog) expire(timeMs int64) {
	for len(l.records) > 0 && timeMs-l.records[0].timeMs > 2*commandWindowMs {
		delete(l.byKey, l.records[0].key)
		l.countByIssuer[l.records[0].key.issuer]--
		l.records = l.records[1:]
	}
}

func newFailure(outcome Outcome, format string, arguments ...any) Result {
	return Result{Outcome: outcome, Message: fmt.Sprintf(format, arguments...)}
}

// CheckResultQuota fails if command is new, and its issuer holds two thirds of the results that the other issuers
// leave. Call it before proposing command. The last third also covers the commands in flight.
func (q *querier) CheckResultQuota(command *Command) error {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	count := q.results.countByIssuer[command.Issuer]
	if _, isRepeated := q.results.find(command); isRepeated || count < 2*(maxResultCount-len(q.results.records)) {
		return nil
	}
	return fmt.Errorf("token %q has sent %d commands within 10 minutes, which is its share of the site's %d; "+
		"select several streams per command, or wait", command.Issuer, count, maxResultCount)
}

// WaitForResult returns the result of the first command with command's Issuer and RequestID once it is applied.
// A command that arrives outside its time window, or while too many results are held, never has one.
func (q *querier) WaitForResult(ctx context.Context, command *Command) (Result, error) {
	for {
		_, wake, _ := q.ReadBatches(math.MaxUint64)
		q.stateMutex.Lock()
		result, found := q.results.find(command)
		q.stateMutex.Unlock()
		if found {
			return result, nil
		}
		select {
		case <-wake:
		case <-ctx.Done():
			return Result{}, ctx.Err()
		}
	}
}
