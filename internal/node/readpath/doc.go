// Package readpath makes the versions of shards. It knows nothing of callers or barriers, and changes nothing in the ledger.
//
// A read of labels that a peer is better placed to make is passed there whole, and its answer is relayed (route.go).
// Any other goes one way, through three stages. It ends early wherever the cache of labels has its answer.
//
//  1. Take the list. It is copied under the state's lock, whole or as its changes (version.go, follow.go), or an earlier one
//     is rebuilt from the archive (earlier.go, past_rows.go). From then on the read needs nothing more of the state.
//  2. Obtain the payloads, a batch at a time, from this node's store or from peers (payloads.go).
//  3. Blend each batch as it comes, onto an earlier version's sums if there are any (labels.go).
//
// These hold throughout:
//
//   - Labels are a pure function of the list. The caches, the peers and the state of the store change only what they cost.
//   - Nothing waits under the state's lock or the caches' lock.
//   - A read holds at most one permit, and none while it waits for a peer or for a turn. Only lease.run ends its use (permit.go).
//   - A blend waits until the node's budget has the memory for it (budget.go).
//   - Turns are taken in one order (turn.go). A read that a peer has passed here is never passed on.
//   - Sums are kept only together with the version that they gave. A blend takes them out of the cache, and returns them only
//     if it succeeds (cache.go).
//   - No peer checks a node's labels, so the node looks for flipped bits itself. It tests what was kept before each use,
//     blends twice, and tests the list and the payloads afterwards. If kept sums or a kept list prove wrong, it makes one
//     more attempt without them.
//
// Exports (cut.go) bring their own lists, and join at the second stage. Some sums are made before anybody
// asks (ahead.go). cold.go and resident.go say what changes where the payloads are not in memory.
package readpath
