# NAT-203. Sites pile up connections at a late cluster

State: open.

**How it showed.** An independent check played `country.toml` on fifteen machines. With no fault, one node's connections rose from 3,450 to 9,035 in 45 s. At 60,000 uploads a second, one node reached its port's limit of 15,000.

**Cause.** It has not been traced. A site that hears nothing dials another node, and keeps standby connections, so lateness probably adds connections and handshakes. The sites were the Go uploader's, and it is not known whether Python's do the same.

**Test.** There is none, since no mechanism is known that a small test could pin. `country.toml` and `country-unscored.toml` show it on fifteen machines.
