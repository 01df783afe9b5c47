// Package modelcache keeps a device's newest codec model in a file. It reads, parses and writes in
// the background, so that none of it delays a reading.
package modelcache

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/modelpool"
)

// FileName is the cache's file in the device's data directory.
const FileName = "model"

// Cache implements session.ModelCache. It is safe for concurrent use.
type Cache struct {
	path    string
	pool    *modelpool.Pool
	logger  *slog.Logger
	workers sync.WaitGroup

	mutex sync.Mutex
	// hash is that of the last load. model keeps its result in pool, and is nil after a failure.
	hash      codec.ModelHash
	model     *codec.Model
	isLoading bool
}

// New returns the Cache in directory. Of the Caches that share pool, only one needs a model's bytes.
func New(directory string, pool *modelpool.Pool, logger *slog.Logger) *Cache {
	return &Cache{path: filepath.Join(directory, FileName), pool: pool, logger: logger}
}

// Find implements session.ModelCache.
func (c *Cache) Find(hash codec.ModelHash) (model *codec.Model, isLoading bool) {
	if model := c.pool.Find(hash); model != nil {
		return model, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hash != hash && !c.isLoading {
		c.startLoad(hash, func() *codec.Model {
			// A file that is absent, damaged or of another model is replaced by the download.
			model, _ := c.pool.Load(hash, func() ([]byte, error) { return os.ReadFile(c.path) })
			return model
		})
	}
	return nil, c.isLoading
}

// Add implements session.ModelCache.
func (c *Cache) Add(hash codec.ModelHash, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startLoad(hash, func() *codec.Model {
		model, err := c.pool.Load(hash, func() ([]byte, error) { return data, nil })
		if err != nil {
			c.logger.Warn("cannot use the downloaded model", "model", hash.String(), "error", err)
			return nil
		}
		if err := atomicfile.Write(c.path, data); err != nil {
			c.logger.Warn("cannot cache the model; the next start downloads it again", "error", err)
		}
		return model
	})
}

// startLoad needs the mutex.
func (c *Cache) startLoad(hash codec.ModelHash, load func() *codec.Model) {
	c.hash, c.isLoading = hash, true
	c.workers.Go(func() {
		model := load()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.model, c.isLoading = model, false
	})
}

// Wait returns once the background work has ended.
func (c *Cache) Wait() { c.workers.Wait() }
