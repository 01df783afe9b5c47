package gateway

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// modelPartSize per TickInterval is 26 Mbps, which leaves a LAN of 100 Mbps free for heartbeats.
	modelPartSize = 32 << 10
	// modelIdleTimeout is the time without a request after which a download is canceled. Downloads run
	// in sequence, and one whose model a restore has removed would never end.
	modelIdleTimeout = 10 * time.Second
	// maxModelCacheBytes is the cache size above which idle models are dropped.
	maxModelCacheBytes = 64 << 20
)

// cachedModel is a codec model that a device has requested.
type cachedModel struct {
	hash codec.ModelHash
	// data is nil until the download is complete.
	data           []byte
	cancelDownload func()
	requestTime    time.Duration
}

// serveModels answers at most one lan.ModelRequest. It selects the device that is nearest to the end,
// because a part of a model has no use.
func (c *Core) serveModels(now time.Duration) {
	var next *device
	var nextModel *cachedModel
	for _, d := range c.devices {
		if d.modelRequest.Hash == 0 {
			continue
		}
		model := c.requestModel(now, codec.ModelHash(d.modelRequest.Hash))
		if model.data != nil && (next == nil || d.modelRequest.Offset > next.modelRequest.Offset) {
			next, nextModel = d, model
		}
	}
	if next != nil {
		c.sendModelPart(next, nextModel)
	}
	c.expireModels(now)
}

// requestModel returns the cache's entry for hash. It starts the download of a new one.
func (c *Core) requestModel(now time.Duration, hash codec.ModelHash) *cachedModel {
	index := slices.IndexFunc(c.models, func(model *cachedModel) bool { return model.hash == hash })
	if index < 0 {
		model := &cachedModel{hash: hash}
		// FetchObject fails only for a longer name.
		model.cancelDownload, _ = c.sender.FetchObject(hash.String(), func(data []byte) {
			model.data = data
			c.options.Logger.Info("downloaded a model", "model", hash.String(), "bytes", len(data))
		})
		index, c.models = len(c.models), append(c.models, model)
	}
	c.models[index].requestTime = now
	return c.models[index]
}

func (c *Core) sendModelPart(d *device, model *cachedModel) {
	start := min(int(d.modelRequest.Offset), len(model.data))
	end := min(start+modelPartSize, len(model.data))
	d.send(&lan.ModelPart{ModelRequest: d.modelRequest, Size: uint32(len(model.data)), Data: model.data[start:end]})
	d.modelRequest = lan.ModelRequest{}
	if end == len(model.data) && codec.HashModel(model.data) != model.hash {
		// The device discards its copy too, and its next request starts a new download.
		c.options.Logger.Warn("dropping a damaged model", "model", model.hash.String())
		c.models = slices.DeleteFunc(c.models, func(other *cachedModel) bool { return other == model })
	}
}

// expireModels cancels idle downloads, and drops the oldest idle models while the cache is too large.
func (c *Core) expireModels(now time.Duration) {
	size := 0
	for _, model := range c.models {
		size += len(model.data)
	}
	c.models = slices.DeleteFunc(c.models, func(model *cachedModel) bool {
		if now-model.requestTime < modelIdleTimeout || model.data != nil && size <= maxModelCacheBytes {
			return false
		}
		model.cancelDownload()
		size -= len(model.data)
		return true
	})
}

// measureModelSaving returns protocol.GatewayStatus.ModelSavingPercent. Devices without a model do not count.
func (c *Core) measureModelSaving(now time.Duration) uint8 {
	var savedBits, adaptiveBits float64
	for _, d := range c.devices {
		if !d.isSilent(now) {
			savedBits += float64(d.status.AdaptiveBits) - float64(d.status.CodedBits)
			adaptiveBits += float64(d.status.AdaptiveBits)
		}
	}
	return uint8(max(100*savedBits/max(adaptiveBits, 1), 0))
}
