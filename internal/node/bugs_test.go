package node

import "github.com/lanternway/logitx/internal/exchange"

// PlantBugInCache has every pass over the cache panic.
func (n *Node) PlantBugInCache() {
	n.reads.cache.mu.Lock()
	defer n.reads.cache.mu.Unlock()
	n.reads.cache.byKey[cacheKey{exchange: exchange.MaxShards}] = nil
}

// CountWithABug takes a census on a node that has no state, and returns once those who wait for it are let go.
func (n *Node) CountWithABug() {
	counted := make(chan struct{})
	latest := &latestCensus{counted: counted}
	go latest.renew(&Node{Parts: Parts{Panics: n.Panics}}, exchangeKey{})
	<-counted
}

// HasLeftReadsBehind is true while any of them may still use the state's files.
func (n *Node) HasLeftReadsBehind() bool { return n.reads.hung.leftBehind.Load() > 0 }
