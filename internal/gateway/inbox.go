package gateway

import (
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// maxInboxBytes is the size from which a reader empties the inbox itself, which slows it to the Core's pace.
const maxInboxBytes = 1 << 20

// inbox collects the devices' messages, so that their readers do not queue for the Gateway's lock ahead of the tick.
// That adds no lag, because the Core transmits only at a tick.
type inbox struct {
	mutex sync.Mutex
	batch messageBatch
}

// messageBatch holds one framed message in data for each element of arrivals.
type messageBatch struct {
	data     []byte
	arrivals []arrival
}

type arrival struct {
	id   ConnectionID
	time time.Duration
	size int
}

// add copies a framed message, and reports whether the inbox is full.
func (i *inbox) add(id ConnectionID, framed []byte) (isFull bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.batch.data = append(i.batch.data, framed...)
	i.batch.arrivals = append(i.batch.arrivals, arrival{id: id, time: clock.Now(), size: len(framed)})
	return len(i.batch.data) >= maxInboxBytes
}

// take exchanges the messages for the storage of batch. It returns a time between theirs and that of any later one.
func (i *inbox) take(batch *messageBatch) time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.batch, *batch = messageBatch{data: batch.data[:0], arrivals: batch.arrivals[:0]}, i.batch
	return clock.Now()
}

// deliverMessages passes the inbox to the Core, and returns the time for the Core's next call, so that its time never
// runs backward. The caller holds the lock.
func (g *Gateway) deliverMessages() time.Duration {
	now := g.inbox.take(&g.delivered)
	data := g.delivered.data
	var decoder lan.Decoder
	for _, item := range g.delivered.arrivals {
		message, _, err := decoder.Decode(data[:item.size])
		data = data[item.size:]
		if err != nil {
			g.core.Refuse(item.id, err)
		} else {
			g.core.HandleMessage(item.time, item.id, message)
		}
	}
	return now
}
