package shore

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"twinsync.example/twinsync/internal/shore/cluster"
)

// registerGroupSum registers a gauge that is the sum of getCount over the node's replicas.
func (n *Node) registerGroupSum(name, help string, getCount func(*cluster.Group) int) {
	options := prometheus.GaugeOpts{Name: name, Help: help}
	promauto.With(n.api.GetMetricsRegisterer()).NewGaugeFunc(options, func() (sum float64) {
		for _, group := range n.Cluster.Groups() {
			sum += float64(getCount(group))
		}
		return sum
	})
}

func (n *Node) registerDiskMetric() {
	promauto.With(n.api.GetMetricsRegisterer()).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "twinsync_disk_free_bytes", Help: "Space that is available in the data directory.",
	}, func() float64 {
		freeBytes, err := n.Cluster.GetFreeBytes()
		if err != nil {
			return math.NaN()
		}
		return float64(freeBytes)
	})
	n.registerGroupSum("twinsync_history_lacking_files",
		"Files of sealed history that are missing or damaged on this node.", (*cluster.Group).CountLackingFiles)
	n.registerGroupSum("twinsync_history_lost_files",
		"Files of sealed history that this node lacks, and that no other node has.", (*cluster.Group).CountLostFiles)
	promauto.With(n.api.GetMetricsRegisterer()).NewCounterFunc(prometheus.CounterOpts{
		Name: "twinsync_history_sealing_errors_total", Help: "Failed attempts to seal, verify or expire history.",
	}, func() float64 { return float64(n.sealingErrorCount.Load()) })
	promauto.With(n.api.GetMetricsRegisterer()).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "twinsync_backup_age_seconds", Help: "Time since the last backup of all sites, or NaN.",
	}, func() float64 {
		age, err := n.Cluster.GetBackupAge()
		if err != nil {
			return math.NaN()
		}
		return age.Seconds()
	})
}
