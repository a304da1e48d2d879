package logbackup

import (
	"context"
	"io"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// writeBackup writes the state, and those payloads of the full backup that it still needs. saved has all of that backup's.
func (r *replay) writeBackup(ctx context.Context, saved map[wire.Digest]struct{}) error {
	// shardsOf has the shard of each live receipt that needs a payload, since a backup has a part for each.
	shardsOf := map[wire.Digest][]uint32{}
	r.Uploads, r.Backup.Replayed = 0, true
	r.Missing = r.state.EndReplay(func(row exchange.Row) bool {
		r.Uploads++
		_, isSaved := saved[row.Digest]
		if isSaved {
			shardsOf[row.Digest] = append(shardsOf[row.Digest], row.Shard)
		}
		return isSaved
	})
	if err := r.saveRows(); err != nil {
		return err
	}
	_, rows, err := r.store.Snapshot()
	if err != nil {
		return err
	}
	defer rows.Close()
	_, err = backup.Create(r.Out, r.Recipients, func(begin func() (io.Writer, error)) error {
		file, err := begin()
		if err != nil {
			return err
		}
		out, err := wire.NewPartWriter(file, wire.MediaBackup, r.Backup)
		if err != nil {
			return err
		}
		if _, err := io.Copy(out.Writer(wire.PartState), rows); err != nil {
			return err
		}
		if err := r.copyPayloads(ctx, out, shardsOf); err != nil {
			return err
		}
		r.Checksum = out.Checksum()
		return out.End(nil)
	})
	return err
}

// copyPayloads reads the full backup to its end, which shows whether all of it was whole.
func (r *replay) copyPayloads(ctx context.Context, out *wire.PartWriter, shardsOf map[wire.Digest][]uint32) error {
	var part []byte
	for ctx.Err() == nil {
		_, data, err := r.parts.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return r.blameBackup(err)
		}
		_, content, err := wire.ParseUpload(data)
		if err != nil {
			return r.blameBackup(err)
		}
		digest := content.Digest()
		for _, shard := range shardsOf[digest] {
			part = wire.AppendUpload(part[:0], shard, content)
			if err := out.Write(wire.PartUpload, part); err != nil {
				return err
			}
		}
		delete(shardsOf, digest)
	}
	return ctx.Err()
}
