# Answers for many sites

## Problem

With 500 sites, `status` took 8 to 12 s and printed 6,950 lines, and PromQL failed. A subscription passed ten barriers and
sent ten heartbeats a second per site, and the Go client opened a connection for each.

## Changes

| Cost | Change |
| --- | --- |
| `status` opened a client per site, in turn | One request for all devices' health. Equal faults are printed once, with their sites. |
| The check that a pattern matches somewhere passed a barrier per site, in turn | A match on a ready local replica needs none, and the other sites are asked at once. |
| PromQL called a few sites at a time, each with a barrier | Calls are weighted by the rollups that they read, so up to 240 small ones share a round. |
| A barrier and a heartbeat per site | One site of a stream has both. The others check their replica's readiness, which is local. |
| A connection per site | Sites with the same twins share a stream, if they are more than 8. |
| A request's memory was a list that each message searched | A map. |

An idle site still sends its cursor every 3 s. Without that, a resume would find the position older than the 10 s that
replicas hold, and report a gap that does not exist. `WatchCondition` keeps a stream per site in the Go client, because
a result holds only while its own site's heartbeats arrive.

When a shared stream reports one site unavailable, the client tries each other node once, and stays for 5 s. Moving that
site to a stream of its own was the first idea. After an outage of all sites it would have left a stream per site for good.

A unary request still passes each site's own barrier, concurrently, in shared messages. One barrier per pair of nodes
was not built, because the figures below did not need it.

## Figures

1,000 sites on three twins, 20 of them with 3 simulated devices, on one LAN; the median of three runs each, on a machine at three
times its capacity. The changes were measured only together, and with sleeping sites.

| Request | Seconds |
| --- | --- |
| `status` (28 lines) | 0.47 |
| `get` | 0.14 |
| `aggregate` | 0.14 |
| `alarm list` (3,080 lines) | 0.18 |
| PromQL | 0.10 |
