package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/shore/cluster/transport/repair"
)

const (
	// sessionTimeout ends a silent DTLS session, whose other end may have restarted without a word.
	sessionTimeout = 2 * time.Second
	// blockedWarningDelay is how long TCP must work without datagrams before the log says so.
	blockedWarningDelay = 30 * time.Second
)

// outbound is the sending end of the ordered messages to one peer. It is safe for concurrent use.
type outbound struct {
	mutex  sync.Mutex
	sender *repair.Sender
	// session is nil between sessions.
	session *dtls.Connection
	// wake ends the wait before the next dial.
	wake chan struct{}
}

func newOutbound() *outbound {
	return &outbound{sender: repair.NewSender(rand.Uint64()), wake: make(chan struct{}, 1)}
}

// sendDatagrams requires the mutex.
func (o *outbound) sendDatagrams(datagrams ...[]byte) {
	for _, datagram := range datagrams {
		if o.session != nil && datagram != nil {
			o.session.Send(datagram)
		}
	}
}

// send drops message if neither stream nor the datagrams reach the peer.
func (o *outbound) send(message []byte, stream *channel) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if now := clock.Now(); stream.connected.Load() || o.sender.IsAnswered(now) {
		if frame, datagrams, isAccepted := o.sender.Send(now, message); isAccepted {
			stream.enqueue(frame)
			o.sendDatagrams(datagrams...)
		}
	}
}

func (o *outbound) isAnswered() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.sender.IsAnswered(clock.Now())
}

func (o *outbound) isDelivered(frame repair.Frame) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.sender.IsDelivered(frame)
}

// reset follows the end of the peer's process.
func (o *outbound) reset() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.sender.Reset()
	if o.session != nil {
		o.session.Close()
	}
}

func (o *outbound) setSession(session *dtls.Connection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.session = session
}

func (o *outbound) handleStatus(datagram []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	datagrams, err := o.sender.HandleStatus(clock.Now(), datagram)
	o.sendDatagrams(datagrams...)
	return err
}

// sendProbes runs until ctx ends.
func (o *outbound) sendProbes(ctx context.Context) {
	for ticks := time.Tick(repair.TickInterval); ctx.Err() == nil; <-ticks {
		o.mutex.Lock()
		o.sendDatagrams(o.sender.Tick(clock.Now()))
		o.mutex.Unlock()
	}
}

// maintainSession keeps a DTLS session to p.
func (t *Transport) maintainSession(ctx context.Context, p *peer) {
	workedAt, hasWarned := clock.Now(), false
	for ctx.Err() == nil {
		session, err := dtls.DialTwin(ctx, t.options.Credential, p.name, p.address)
		if err == nil {
			p.outbound.setSession(session)
			t.serveSession(ctx, session, p.outbound.handleStatus)
			p.outbound.setSession(nil)
		}
		if err == nil || !p.channels[0].connected.Load() {
			workedAt, hasWarned = clock.Now(), false
		} else if !hasWarned && clock.Now()-workedAt > blockedWarningDelay && ctx.Err() == nil {
			hasWarned = true
			t.options.Logger.Warn("no datagram reaches the peer, so packet loss between the twins will delay reads; "+
				"open its port for UDP too", "node", p.name, "address", p.address, "error", err)
		}
		select {
		case <-time.After(minRedialDelay * 10):
		case <-p.outbound.wake:
		case <-ctx.Done():
		}
	}
}

// serveSession passes session's datagrams to handle until it ends, falls silent, or its peer is revoked.
func (t *Transport) serveSession(ctx context.Context, session *dtls.Connection, handle func([]byte) error) {
	defer context.AfterFunc(ctx, session.Close)()
	timeout := time.AfterFunc(sessionTimeout, session.Close)
	defer timeout.Stop()
	session.Serve(t.options.Logger, func(datagram []byte) error {
		if t.options.Credential.IsRevoked(session.Peer) {
			session.Close()
			return nil
		}
		timeout.Reset(sessionTimeout)
		return handle(datagram)
	})
}

// inbound is the receiving end of the ordered messages from one peer.
type inbound struct {
	// mutex is held during Options.Receive, which keeps the messages in order.
	mutex    sync.Mutex
	receiver repair.Receiver
}

func (t *Transport) getInbound(name string) *inbound {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inbounds[name] == nil {
		t.inbounds[name] = &inbound{receiver: repair.Receiver{MaxMessageBytes: t.options.MaxMessageBytes}}
	}
	return t.inbounds[name]
}

// receivePacket takes a frame or a datagram, which it retains. answer is nil unless that is a probe.
func (t *Transport) receivePacket(from string, packet []byte) (answer []byte, err error) {
	in := t.getInbound(from)
	in.mutex.Lock()
	defer in.mutex.Unlock()
	messages, answer, err := in.receiver.HandlePacket(packet)
	for index := 0; index < len(messages) && err == nil; index++ {
		err = t.options.Receive(from, messages[index])
	}
	return answer, err
}

func (t *Transport) acceptSessions() {
	err := dtls.ServeTwins(t.ctx, t.options.Socket, t.options.Credential, func(session *dtls.Connection) {
		t.serveSession(t.ctx, session, func(datagram []byte) error {
			answer, err := t.receivePacket(session.Peer.Node, append([]byte(nil), datagram...))
			if answer != nil {
				session.Send(answer)
			}
			return err
		})
	})
	if t.ctx.Err() == nil {
		t.options.Logger.Error("no longer accepting datagrams from peers", "error", err)
	}
}
