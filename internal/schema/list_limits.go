package schema

// Limits on the different channel lists that one device has had.
const (
	// MaxListCount follows from the 16 bits with which history names a list.
	MaxListCount = 1 << 16
	// MaxTotalChannelCount limits the sum of their lengths, and so their memory on shore.
	MaxTotalChannelCount = 1 << 20
)

// MaxEncodedSize limits the encoding of a list, which a device uploads as one message with a header.
const MaxEncodedSize = 1<<20 - 8
