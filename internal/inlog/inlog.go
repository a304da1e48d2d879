// Package inlog is the other design, for measuring: records carry their payloads through the Raft log.
// LOGITX_IN_LOG switches it on, and must be the same on all nodes for the cluster's whole life.
package inlog

import (
	"encoding/binary"
	"os"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
)

var (
	// Twice syncs payloads in the log, and writes them to the store once they are applied, which no receipt waits for.
	Twice = os.Getenv("LOGITX_IN_LOG") == "twice"
	// Once sends them in the log, but each node syncs them in its store and keeps only the record in the log's file.
	Once = os.Getenv("LOGITX_IN_LOG") == "once"
	// On is either.
	On = Twice || Once
)

// KeepLogBytes is some seconds of uploads, so that checkpoints are no more frequent than that.
const KeepLogBytes = 512 << 20

// format is none of the exchange's. The record follows, and then each payload, all behind their lengths.
const format = 0xf0

// Parts, joined, are the command for a record and its payloads.
func Parts(record []byte, items []payload.Item) [][]byte {
	parts, lengths := append(make([][]byte, 0, 3+2*len(items)), []byte{format}), make([]byte, 0, 4+4*len(items))
	add := func(data []byte) {
		lengths = binary.LittleEndian.AppendUint32(lengths, uint32(len(data)))
		parts = append(parts, lengths[len(lengths)-4:], data)
	}
	add(record)
	for _, item := range items {
		add(item.Data)
	}
	return parts
}

func cut(b []byte) (first, rest []byte) {
	end := 4 + binary.LittleEndian.Uint32(b)
	return b[4:end:end], b[end:]
}

// Split returns a command without its payloads, and those. Any other command comes back as it is.
func Split(command []byte) (plain []byte, items []payload.Item, stampMs uint64) {
	if len(command) == 0 || command[0] != format {
		return command, nil, 0
	}
	plain, rest := cut(command[1:])
	items, stampMs = named(plain)
	for i := range items {
		items[i].Data, rest = cut(rest)
	}
	return plain, items, stampMs
}

// named lists the payloads that a command names, without their bytes.
func named(plain []byte) (items []payload.Item, stampMs uint64) {
	c, err := exchange.Decode(plain)
	if err != nil || c.Record == nil {
		return nil, 0
	}
	items = make([]payload.Item, len(c.Record.Uploads))
	for i := range items {
		items[i].Digest, items[i].Group = c.Record.Uploads[i].Digest, c.Record.Uploads[i].Shard
	}
	return items, c.Record.StampMs
}
