package protocol

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// MaxOwnerTimeout is the silence after which any incarnation can be replaced.
const MaxOwnerTimeout = time.Minute

// Keepalive shows that an incarnation without rows to send is still running, so that it keeps its name.
type Keepalive struct{}

// Append implements Control.
func (*Keepalive) Append(dst []byte) []byte { return append(dst, Version, kindKeepalive) }

// GetOwnerTimeout returns the silence after which another device can replace one that sends channels live.
func GetOwnerTimeout(channels []schema.Channel) time.Duration {
	timeout := MaxOwnerTimeout
	for index := range channels {
		timeout = min(timeout, channels[index].StaleAfter(schema.DefaultLagLimits())+time.Second)
	}
	return timeout
}
