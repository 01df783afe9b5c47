package receive

import (
	"twinsync.example/twinsync/internal/link"
)

// parityDecoder keeps a connection's latest High blocks, by their number modulo its length. It is nil until the first
// link.Parity, since most links need none.
type parityDecoder []keptBlock

type keptBlock struct {
	number uint64
	data   []byte
}

// restoreBlock adds the block that the parity of body restores to its blocks, and keeps them for the next one.
func (d *parityDecoder) restoreBlock(body *link.Body) {
	if body.Parity != nil && *d == nil {
		// The first parity restores nothing. A gateway of release 0.5.0 can have computed it in its previous session.
		*d = make(parityDecoder, 4*link.MaxParityBlockCount)
	} else if body.Parity != nil {
		// ParseBody returns no block after an error.
		restored, _ := link.ParseBody(d.findMissingBlock(body.Parity))
		body.Blocks = append(restored.Blocks, body.Blocks...)
	}
	for _, item := range body.Blocks {
		if *d != nil && item.Class == link.High {
			kept := &(*d)[item.Number%uint64(len(*d))]
			kept.number, kept.data = item.Number, append(kept.data[:0], item.Data...)
		}
	}
}

// findMissingBlock returns nil unless exactly one block of parity is missing.
func (d *parityDecoder) findMissingBlock(parity *link.Parity) []byte {
	missingCount := 0
	for number := parity.FirstNumber; number < parity.FirstNumber+parity.BlockCount; number++ {
		if kept := (*d)[number%uint64(len(*d))]; kept.number == number && kept.data != nil {
			parity.Toggle(kept.data)
		} else {
			missingCount++
		}
	}
	if missingCount != 1 {
		return nil
	}
	return parity.GetBlock()
}
