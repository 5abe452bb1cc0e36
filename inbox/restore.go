package inbox

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/kv"
)

const maxBackupEntry = 32 << 20

var errBadBackup = errors.New("this is not a whole backup from `lanternpost inbox backup`")

// backupReader is always at an entry.
type backupReader struct {
	archive *tar.Reader
	digest  hash.Hash // of the earlier ones
	name    string
	content []byte
}

func (b *backupReader) advance() error {
	if b.name != "" {
		digestOfEntry(b.digest, b.name, b.content)
	}
	header, err := b.archive.Next()
	if err == nil && header.Size > maxBackupEntry {
		return errBadBackup
	} else if err == nil {
		b.name, b.content = header.Name, make([]byte, header.Size)
		_, err = io.ReadFull(b.archive, b.content)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errBadBackup, err)
	}
	return nil
}

// Restore gives the stopped inbox in c.Dir the store in a [Backup], which is then held until [Inbox.Resume]. It returns ErrHasStore
// until any old store has been moved away, and changes nothing until it has read the backup whole. A replicated inbox needs the same
// backup restored on every machine. The keys and settings that the folder has lost come from the backup. If the settings do,
// c must have Alone or Peers, and of the rest only Peer is used.
//
// A lone inbox keeps the bans of later stores among the [Config.StoresAside]. c.Logger is warned of the replies that those show to be lost.
func Restore(ctx context.Context, c Config, from io.Reader) error {
	b, label, files := &backupReader{archive: tar.NewReader(from), digest: sha256.New()}, backupLabel{}, map[string][]byte{}
	if err := b.advance(); err != nil {
		return err
	} else if b.name != labelEntry || json.Unmarshal(b.content, &label) != nil {
		return errBadBackup
	} else if label.Format != backupFormat {
		return errors.New("the backup is from a later release")
	}
	err := b.advance()
	for ; err == nil && slices.Contains(folderFiles, b.name); err = b.advance() {
		files[b.name] = b.content
	}
	if err != nil {
		return err
	}
	draft, err := c.draftStore()
	if err != nil {
		return err
	}
	defer draft.discard()
	if err := draft.refuseAStore(ctx); err != nil {
		return err
	} else if err := draft.atHome().checkPeersArePresent(); err != nil {
		return err
	} else if err := draft.takeFolder(ctx, label, files); err != nil {
		return err
	} else if err := draft.restore(ctx, label, b); err != nil {
		return err
	} else if err := errors.Join(draft.leaveCarries(), draft.learnFromStoresAside(ctx)); err != nil {
		return err
	}
	return draft.putInPlace()
}

func (d *storeDraft) restore(ctx context.Context, label backupLabel, b *backupReader) error {
	if max(1, d.Shards) != label.Shards {
		return fmt.Errorf("the backup needs shards = %d in %s", label.Shards, ConfigFile)
	}
	holds, err := d.heldShards(ctx)
	for shard := 0; shard < label.Shards && err == nil; shard++ {
		err = d.restoreShard(ctx, shard, holds[shard], b)
	}
	if err != nil {
		return err
	} else if b.name != digestEntry || !bytes.Equal(b.content, b.digest.Sum(nil)) {
		return errBadBackup
	}
	if !d.isReplicated() {
		return nil
	}
	// Machines with the same backup agree on the origin, and keep out any that still has the old store.
	// Earlier releases restored other rows, and took the digest's first bytes.
	origin := binary.BigEndian.Uint64(b.content[16:])
	for shard := 0; shard < label.Shards && err == nil; shard++ {
		if holds[shard] {
			err = replica.Convert(vfs.Default, d.shardDir(shard), origin+uint64(shard), d.Logger)
		}
	}
	return errors.Join(err, d.keepLine(restoredFile, origin), d.writeChart(storesMapFile, replica.FirstChart(d.firstMap())), d.agreeOnPeersKey(b.content))
}

// heldShards says which shards this machine has. If that depends on which peer it is, it notes so in the draft.
func (d *storeDraft) heldShards(ctx context.Context) ([]bool, error) {
	holds := slices.Repeat([]bool{true}, max(1, d.Shards))
	if len(d.Peers) <= 3 {
		return holds, nil
	}
	self, err := d.atHome().findPlace(ctx)
	if err != nil {
		return nil, err
	}
	for shard, places := range d.firstMap().Seats {
		holds[shard] = slices.Contains(places[:], self)
	}
	return holds, d.keepPeer(self)
}

func (d *storeDraft) restoreShard(ctx context.Context, shard int, keep bool, b *backupReader) (err error) {
	var page store.BackupPage
	readPages := func(db kv.DB) (err error) {
		for number := 0; err == nil && !page.Last && b.name == fmt.Sprintf(pageEntry, shard+1, number); number++ {
			if page, err = store.ParseBackupPage(b.content); err != nil {
				return errBadBackup
			} else if page.HasGaps() && d.isReplicated() {
				return errors.New("the backup lacks part of a damaged table, so only an inbox without peers can restore it")
			} else if keep {
				d.carries[shard].AddLeftOut(page)
				err = page.Apply(ctx, db)
			}
			if shard == 0 && page.HasMasthead() && !exists(d.home, mastheadFile) {
				err = errors.Join(err, d.keepLine(unconfirmedFile, "unconfirmed"))
			}
			err = errors.Join(err, b.advance())
		}
		return err
	}
	for err == nil && !page.Last {
		switch {
		case b.name != fmt.Sprintf(pageEntry, shard+1, 0):
			err = errBadBackup
		case keep:
			err = d.fill(shard, func(db kv.DB) error {
				return cmp.Or(readPages(db), store.ForgetChart(ctx, db), store.HoldAtStart(ctx, db, Restored))
			})
		default:
			err = readPages(nil)
		}
	}
	return err
}
