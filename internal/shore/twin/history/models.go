package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// ErrModelUnreadable means that a saved model could not be loaded, which is no fault of the frame that names it.
var ErrModelUnreadable = errors.New("cannot load a saved model")

func (a *Archive) getModelKey(hash codec.ModelHash) []byte {
	return binary.BigEndian.AppendUint64(a.newKey(tableModels), uint64(hash))
}

// WriteModel verifies, parses and stores the encoding of the model with hash. An error means that data is invalid.
func (w *Writer) WriteModel(hash codec.ModelHash, data []byte) (*codec.Model, error) {
	// The pool does not verify data if it has the model, and replicas differ in that.
	if actual := codec.HashModel(data); actual != hash {
		return nil, fmt.Errorf("model %v has the hash %v", hash, actual)
	}
	model, err := w.archive.models.Load(hash, func() ([]byte, error) { return data, nil })
	if err == nil {
		w.setValue(w.archive.getModelKey(hash), data)
	}
	return model, err
}

// DeleteModel deletes a model that no span within retention needs.
func (w *Writer) DeleteModel(hash codec.ModelHash) { w.deleteKey(w.archive.getModelKey(hash)) }

// ReadModel returns the encoding of a stored model.
func (a *Archive) ReadModel(hash codec.ModelHash) ([]byte, error) {
	return a.readModel(a.store.DB.NewIter, hash)
}

// readValue returns the value of key, which is no other key's prefix, or nil.
func readValue(source iteratorSource, key []byte) (data []byte, err error) {
	err = iterate(source, getPrefixRange(key), func(_ []byte, value *wire.Reader) error {
		data = bytes.Clone(value.ReadRest())
		return nil
	})
	return data, err
}

// WriteRegimeSample replaces the regime sample of the channel lists with layout. Retention does not delete it.
func (w *Writer) WriteRegimeSample(layout schema.Hash, data []byte) {
	w.setValue(append(w.archive.newKey(tableRegimeSamples), layout[:]...), data)
}

// ReadRegimeSample returns what WriteRegimeSample last stored for layout, or nil.
func (a *Archive) ReadRegimeSample(layout schema.Hash) ([]byte, error) {
	return readValue(a.store.DB.NewIter, append(a.newKey(tableRegimeSamples), layout[:]...))
}

func (a *Archive) readModel(source iteratorSource, hash codec.ModelHash) ([]byte, error) {
	data, err := readValue(source, a.getModelKey(hash))
	if err == nil && data == nil {
		data, err = readValue(source, binary.BigEndian.AppendUint64(a.newKey(tablePreservedModels), uint64(hash)))
	}
	if err == nil && data == nil {
		err = fmt.Errorf("%w: model %v is missing", errCorrupt, hash)
	}
	return data, err
}

// LoadModel returns a stored model. Every error wraps ErrModelUnreadable. The Store can hold a model
// before the state machine has saved it, while the log is applied again.
func (a *Archive) LoadModel(hash codec.ModelHash) (*codec.Model, error) {
	return a.loadModel(a.store.DB.NewIter, hash)
}

func (a *Archive) loadModel(source iteratorSource, hash codec.ModelHash) (*codec.Model, error) {
	model, err := a.models.Load(hash, func() ([]byte, error) { return a.readModel(source, hash) })
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrModelUnreadable, err)
	}
	return model, nil
}

// resolveStoredModel is the codec.ModelResolver of stored frames.
func (r *replayer) resolveStoredModel(hash codec.ModelHash) (*codec.Model, error) {
	return r.archive.loadModel(r.source, hash)
}

// classifyDecodeError wraps err in class, unless it came from loading a model and so has its own.
func classifyDecodeError(class, err error) error {
	if errors.Is(err, ErrModelUnreadable) {
		return err
	}
	return fmt.Errorf("%w: %w", class, err)
}

// GetExpiryMs returns the last horizon at which the span has a row within retention.
func (s *Span) GetExpiryMs() int64 { return s.rows.limit().maxMs + s.delayMs }
