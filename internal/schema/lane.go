package schema

import "slices"

// HasSameChannels reports whether a segment of l is also one of other, a lane of another channel list.
func (l *Lane) HasSameChannels(other *Lane) bool { return slices.Equal(l.Channels, other.Channels) }
