package link

import "time"

// AckMode is how a Sender asks a Receiver to acknowledge. In every mode but AckPrompt, only packets and changes of the
// replica's state are acknowledged.
type AckMode uint8

const (
	// AckPrompt also has acknowledgements sent while no packets arrive.
	AckPrompt AckMode = iota
	// AckSecondary means that another link carries the session.
	AckSecondary
	// AckRelaxed is for a connection whose acknowledgements would cost about as much as its data.
	AckRelaxed
	// AckRare replaces AckRelaxed on a link with a budget.
	AckRare
)

// GetInterval returns the time between acknowledgements while packets arrive.
func (m AckMode) GetInterval() time.Duration {
	return [...]time.Duration{AckInterval, AckInterval, 330 * time.Millisecond, 500 * time.Millisecond}[m]
}

// GetIdleTimeout returns the silence after which a Receiver takes the gateway for disconnected.
func (m AckMode) GetIdleTimeout() time.Duration {
	if m == AckRare {
		return 3 * ReceiverIdleTimeout
	}
	return ReceiverIdleTimeout
}
