package node

// CountWithABug takes a census on a node that has no state, and returns once those who wait for it are let go.
func (n *Node) CountWithABug() {
	counted := make(chan struct{})
	latest := &latestCensus{counted: counted}
	go latest.renew(&Node{Parts: Parts{Panics: n.Panics}}, exchangeKey{})
	<-counted
}

// HasLeftReadsBehind is true while any of them may still use the state's files.
func (n *Node) HasLeftReadsBehind() bool { return n.hung.leftBehind.Load() > 0 }
