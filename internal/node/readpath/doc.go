// Package readpath makes the versions of shards. It knows nothing of callers or barriers, and changes nothing in the ledger.
//
// A read has three stages:
//
//  1. The list is copied from the state, whole or as its changes (version.go, follow.go, past_rows.go).
//  2. Its payloads are obtained from this node's store, or from peers (payloads.go).
//  3. They are blended, with the help of an earlier version's sums, or by a peer that is better placed (labels.go, peer_labels.go).
//
// The cache keeps the results (cache.go), and some are made before anybody asks (ahead.go, sweep.go).
// cold.go says what changes where the payloads are not in memory.
package readpath
