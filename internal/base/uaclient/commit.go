package uaclient

import (
	"encoding/json"
	"os"
	"path/filepath"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// sequenceFile maps each subscription's Key to a sequence number from which on no message has been acknowledged.
const sequenceFile = "sequences.json"

// Commit covers the messages that Receive had returned before PrepareCommit.
type Commit struct {
	sequences map[*subscription]uint32
	// path is empty unless Options.KeepsSession.
	path string
	text []byte
}

func (c *Client) getNextSequences() map[*subscription]uint32 {
	sequences := map[*subscription]uint32{}
	for _, s := range c.session.Subscriptions {
		sequences[s] = s.NextSequence
	}
	return sequences
}

// PrepareCommit returns nil if Receive has returned no new message.
func (c *Client) PrepareCommit() *Commit {
	commit := &Commit{sequences: c.getNextSequences()}
	if r := c.findUnreleasedRound(); r != nil {
		commit.sequences = r.startSequences
	}
	sequenceByKey, isNew := map[uint64]uint32{}, false
	for s, sequence := range commit.sequences {
		sequenceByKey[s.Key], isNew = sequence, isNew || sequence != s.CommittedSequence
	}
	if !isNew {
		return nil
	} else if c.options.KeepsSession {
		commit.path = filepath.Join(c.options.Directory, sequenceFile)
		commit.text, _ = json.Marshal(sequenceByKey) // It has only numbers.
	}
	return commit
}

// Save precedes Finish once the messages' values are durable, so that the process after a crash can count the later
// messages that the server no longer has. It can run beside Receive. Without it, that count is too high.
func (c *Commit) Save() error {
	if c.path == "" {
		return nil
	}
	return atomicfile.Write(c.path, c.text)
}

// Finish lets Receive acknowledge the messages.
func (c *Commit) Finish() {
	for s, sequence := range c.sequences {
		s.CommittedSequence = sequence
	}
}

// loadSequences follows a crash. Without the file, nothing is counted.
func (c *Client) loadSequences() {
	var sequenceByKey map[uint64]uint32
	text, _ := os.ReadFile(filepath.Join(c.options.Directory, sequenceFile))
	_ = json.Unmarshal(text, &sequenceByKey)
	for _, s := range c.session.Subscriptions {
		if s.Key != 0 {
			s.crashSequence = sequenceByKey[s.Key]
		}
	}
}

// countCrashLoss takes the first message that the server has after a crash. The spool can have the ones before it.
func (c *Client) countCrashLoss(s *subscription, firstSequence uint32) {
	if s.crashSequence != 0 && isBefore(s.crashSequence, firstSequence) {
		c.lossCount++
	}
	s.crashSequence = 0
}
