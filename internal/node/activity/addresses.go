package activity

import (
	"hash/crc32"
	"strings"
)

// ToldAddresses notes that a site has been given a list of the nodes' addresses.
func (l *Log) ToldAddresses(exchange, name string, addresses []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	c := l.contact(now, siteKey{exchange, name}, nil)
	c.Told, c.ToldAt = sumOf(addresses), now
}

func sumOf(addresses []string) uint32 {
	return crc32.ChecksumIEEE([]byte(strings.Join(addresses, " ")))
}

// KnowAddresses says, of each site that any run has given a list of addresses, whether the last was this one.
func (l *Log) KnowAddresses(exchange string, addresses []string) map[string]bool {
	know, present := map[string]bool{}, sumOf(addresses)
	for name, c := range l.sum(0, exchange, 0).sites {
		if c.ToldAt != 0 {
			know[name] = c.Told == present
		}
	}
	return know
}
