// Package simulation runs the ledger's real replica, with its fence and with Raft, on
// a simulated clock, network and disk. The rules, the accounting of payloads and the
// rounds that declare them lost are the real ones too. A seed decides everything, so a failure
// can be replayed. It has only tests:
//
//	go test ./test/simulation                              # what make test runs
//	go test ./test/simulation -run Random -seeds 100000    # a long search
//	go test ./test/simulation -run Random -first 7 -seeds 1 -narrate
package simulation
