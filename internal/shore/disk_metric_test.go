package shore_test

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNodeExportsItsFreeSpace(t *testing.T) {
	directory, twins := createDeployment(t)
	node := expect.Must(shore.Start(loadForwarder(t, directory), slog.New(slog.DiscardHandler)))
	defer func() { expect.NoError(t, node.Close()) }()
	url, token := twins[3].GetNode().GetAPIURL()+"/metrics", expect.Must(os.ReadFile(directory+"/admin.token"))
	request := expect.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := http.DefaultClient.Do(request)
	expect.NoError(t, err)
	metrics, err := io.ReadAll(response.Body)
	expect.NoError(t, err, response.Body.Close())
	expect.Equal(t, "has the metric", regexp.MustCompile(`\ntwinsync_disk_free_bytes [1-9]`).Match(metrics), true)
	expect.Contains(t, string(metrics), "\ntwinsync_history_sealing_errors_total 0\n")
	expect.Contains(t, string(metrics), "\ntwinsync_history_lost_files 0\n")
}
