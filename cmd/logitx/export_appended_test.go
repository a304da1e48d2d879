package main

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnExportedUploadKeepsItsDigestAfterAClassIsAppended(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("exchange create x --classes a,b,c --shards 1 --items-per-shard 50")
	d.run("site add ann --exchange x --out ann.json")
	var receipt *wire.Receipt
	await(t, "a receipt", func() bool {
		receipt, _ = d.uploadAt(d.client("ann.json"), 0, 0, 1)
		return receipt != nil
	})
	d.run("exchange set x --add-class d")
	d.run("export --exchange x --uploads monday")
	d.run("verify monday")

	const sentBytes = 4 + 3*51
	_, row, _ := strings.Cut(d.read("monday/"+export.UploadsFile), " \n")
	if wire.Content(row[:sentBytes]).Digest() != receipt.Digest {
		t.Error("the row does not begin with the upload as it was sent")
	}
	if !strings.HasSuffix(d.read("monday/"+export.UploadLengthsFile), string(binary.LittleEndian.AppendUint32(nil, sentBytes))) {
		t.Error("the export does not give the upload's length")
	}
}
