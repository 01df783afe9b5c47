package shore

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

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
	promauto.With(n.api.GetMetricsRegisterer()).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "twinsync_history_lacking_files",
		Help: "Files of sealed history that are missing or damaged on this node.",
	}, func() (count float64) {
		for _, group := range n.Cluster.Groups() {
			count += float64(group.CountLackingFiles())
		}
		return count
	})
	promauto.With(n.api.GetMetricsRegisterer()).NewCounterFunc(prometheus.CounterOpts{
		Name: "twinsync_history_sealing_errors_total", Help: "Failed attempts to seal, verify or expire history.",
	}, func() float64 { return float64(n.sealingErrorCount.Load()) })
	promauto.With(n.api.GetMetricsRegisterer()).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "twinsync_backup_age_seconds", Help: "Time since the last complete backup to a directory, or NaN.",
	}, func() float64 {
		age, err := n.Cluster.GetBackupAge()
		if err != nil {
			return math.NaN()
		}
		return age.Seconds()
	})
}
