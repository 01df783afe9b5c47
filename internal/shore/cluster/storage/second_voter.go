package storage

import "twinsync.example/twinsync/internal/base/wire"

// secondVoter names the node that must join first, while the replica is the only voter of lineage.
type secondVoter struct {
	lineage Lineage
	node    string
}

// GetSecondVoter returns the last argument of SetSecondVoter in the present lineage, or "".
func (l *Log) GetSecondVoter() string {
	if l.secondVoter.lineage != l.Lineage {
		return ""
	}
	return l.secondVoter.node
}

// SetSecondVoter stores node with the next write.
func (l *Log) SetSecondVoter(node string) {
	l.secondVoter = secondVoter{l.Lineage, node}
	l.disk.set(getSitePrefix(keySecondVoter, l.Site), wire.AppendString(l.Lineage.AppendTo(nil), node))
}

func (l *Log) loadSecondVoter() error {
	return scanPrefix(l.disk.db, getSitePrefix(keySecondVoter, l.Site), nil, func(_, value []byte) (bool, error) {
		reader := wire.NewReader(value)
		l.secondVoter = secondVoter{ReadLineage(reader), reader.ReadString()}
		return false, reader.Finish()
	})
}
