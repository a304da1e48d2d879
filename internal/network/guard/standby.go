package guard

// A client may keep an idle connection in case its node fails, and marks it with wire.StandbyHeader. Such connections are
// the first to go when descriptors run short, so they never keep a site out. Only a connection's own goroutine calls
// beginStandby and endStandby.

func (c *Conn) beginStandby() {
	p := c.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if !c.forgotten && c.standbyPlace == nil {
		c.standbyPlace = p.standbys.PushBack(c)
	}
}

func (c *Conn) endStandby() {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	c.port.removeStandby(c)
}

func (p *Port) removeStandby(c *Conn) {
	if c.standbyPlace != nil {
		p.standbys.Remove(c.standbyPlace)
		c.standbyPlace = nil
	}
}

// dropStandbys forgets as many as the port lacks descriptors. The caller closes them.
func (p *Port) dropStandbys() (dropped []*Conn) {
	for p.open > p.limits.Connections && p.standbys.Len() > 0 {
		oldest := p.standbys.Front().Value.(*Conn)
		p.forget(oldest)
		dropped = append(dropped, oldest)
	}
	return dropped
}
