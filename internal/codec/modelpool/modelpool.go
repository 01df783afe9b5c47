// Package modelpool shares one parsed codec model per hash, for as long as anything refers to it.
package modelpool

import (
	"fmt"
	"sync"
	"weak"

	"twinsync.example/twinsync/internal/codec"
)

// Pool is safe for concurrent use. The zero value is empty.
type Pool struct {
	// loadMutex makes concurrent loads of one hash parse once. Find never waits for it.
	loadMutex sync.Mutex
	// models maps a codec.ModelHash to a weak.Pointer[codec.Model].
	models sync.Map
}

// Find returns the model with hash, or nil if none is in memory.
func (p *Pool) Find(hash codec.ModelHash) *codec.Model {
	if pointer, found := p.models.Load(hash); found {
		return pointer.(weak.Pointer[codec.Model]).Value()
	}
	return nil
}

// Load returns the model with hash. If none is in memory, it verifies and parses the result of read.
func (p *Pool) Load(hash codec.ModelHash, read func() ([]byte, error)) (*codec.Model, error) {
	if model := p.Find(hash); model != nil {
		return model, nil
	}
	p.loadMutex.Lock()
	defer p.loadMutex.Unlock()
	if model := p.Find(hash); model != nil {
		return model, nil
	}
	data, err := read()
	if err != nil {
		return nil, err
	}
	if actual := codec.HashModel(data); actual != hash {
		return nil, fmt.Errorf("the %d bytes of model %v have the hash %v", len(data), hash, actual)
	}
	model, err := codec.ParseModel(data)
	if err == nil {
		p.models.Store(hash, weak.Make(model))
	}
	return model, err
}
