package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
)

// Twins holds the ways to reach some twins. All its lists have one order.
type Twins struct {
	TwinNames []string
	// APIURLs holds the base URLs, and Replicas a client for each.
	APIURLs  []string
	Replicas []twinsyncv1connect.TwinServiceClient
	// ReaderURLs and Readers are APIURLs and Replicas behind the scenario's impairments of clients.
	ReaderURLs []string
	Readers    []twinsyncv1connect.TwinServiceClient
}

func (t *Twins) addTwin(httpClient *http.Client, name, apiURL, readerURL string) {
	// Compression would only cost CPU on loopback.
	noCompression := connect.WithAcceptCompression("gzip", nil, nil)
	t.TwinNames = append(t.TwinNames, name)
	t.APIURLs, t.ReaderURLs = append(t.APIURLs, apiURL), append(t.ReaderURLs, readerURL)
	t.Replicas = append(t.Replicas, twinsyncv1connect.NewTwinServiceClient(httpClient, apiURL, noCompression))
	t.Readers = append(t.Readers, twinsyncv1connect.NewTwinServiceClient(httpClient, readerURL, noCompression))
}

// selectTwins returns those of the cluster's twins that names lists.
func (c *Cluster) selectTwins(names []string) (selected Twins) {
	for index, name := range c.TwinNames {
		if slices.Contains(names, name) {
			selected.addTwin(c.HTTP, name, c.APIURLs[index], c.ReaderURLs[index])
		}
	}
	return selected
}

// tokenTransport adds the bearer token to every request.
type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}

// createHTTPClient sets HTTP from Token and TLSConfig.
func (c *Cluster) createHTTPClient() {
	const connectionsPerReplica = 1024
	c.HTTP = &http.Client{
		Transport: tokenTransport{
			&http.Transport{MaxIdleConnsPerHost: connectionsPerReplica, TLSClientConfig: c.TLSConfig}, c.Token,
		},
	}
}

// CheckServing returns an error unless the twin of APIURLs[index] serves all of its sites.
func (c *Cluster) CheckServing(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.APIURLs[index]+"/servingz", nil)
	if err != nil {
		return err
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		return fmt.Errorf("%s does not serve all of its sites: %s", c.TwinNames[index], response.Status)
	}
	return response.Body.Close()
}

// HasExited reports whether the cluster started the named twin and that process has ended.
func (c *Cluster) HasExited(twinName string) bool {
	return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.name == twinName && n.getCurrent() == nil })
}
