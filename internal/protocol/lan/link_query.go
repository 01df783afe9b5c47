package lan

import "twinsync.example/twinsync/internal/base/wire"

// LinkQuery asks a gateway whether it reaches shore. It is the only message that a device sends on a
// standby connection, while its active gateway does not reach shore.
type LinkQuery struct{}

func (*LinkQuery) appendBody(dst []byte) []byte { return append(dst, kindLinkQuery) }

func (*LinkQuery) readBody(*wire.Reader) {}

// LinkAnswer answers a LinkQuery.
type LinkAnswer struct {
	LinkUp bool
}

func (m *LinkAnswer) appendBody(dst []byte) []byte {
	return wire.AppendBool(append(dst, kindLinkAnswer), m.LinkUp)
}

func (m *LinkAnswer) readBody(reader *wire.Reader) { m.LinkUp = reader.ReadBool() }
