package inbox

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/kv"
)

// A backup is a tar file: its label, the folder's small files, each shard's pages, and the SHA-256 of all those entries.
// A shard's page 0 takes the place of any earlier pages of that shard.
const (
	backupFormat = 1
	labelEntry   = "backup.json"
	pageEntry    = "pages/%d/%d" // the shard from 1, and the page from 0
	digestEntry  = "backup.sha256"

	backupAttempts = 5
)

// folderFiles are what a lost folder needs beside its store. The settings come last, since they show that it is whole.
var folderFiles = []string{storeKeyFile, successionFile, keyFile, peersKeyFile, tokenFile, ConfigFile}

type backupLabel struct {
	Format int    `json:"format"`
	Inbox  string `json:"inbox"`
	Shards int    `json:"shards"`
	Peer   string `json:"peer,omitzero"` // whose settings it has
}

// backupLabel names the inbox by its store's key, which outlasts rotations.
func (c Config) backupLabel() (backupLabel, error) {
	if !c.hasIdentity() {
		return backupLabel{}, fmt.Errorf("%s is missing: use the inbox's own folder", filepath.Join(c.Dir, keyFile))
	}
	identity, _, err := c.identity()
	if err != nil {
		return backupLabel{}, err
	}
	key, err := c.storeKey(identity)
	name := crypt.Secret(key).Derive("lanternpost backup label 1")
	label := backupLabel{Format: backupFormat, Inbox: fmt.Sprintf("%x", name[:16]), Shards: max(1, c.Shards)}
	m := c.machines()
	if numbers, _ := c.possiblePeers(m); len(numbers) == 1 { // or else it is not known
		label.Peer = m.Machines[numbers[0]].Address
	}
	return label, err
}

// ErrDamageLeftOut comes with a backup that is whole and can be restored, but for the damaged parts that the error names.
var ErrDamageLeftOut = errors.New("the backup is written, and has all but what is damaged")

// Backup writes a backup of the running inbox whose folder c describes, with its keys and texts in the clear. It holds
// each shard as it was at one moment during the call. A later backup makes it fail.
func Backup(ctx context.Context, c Config, to io.Writer) error {
	c, err := c.complete()
	if err != nil {
		return err
	}
	label, err := c.backupLabel()
	if err != nil {
		return err
	}
	remote, err := Connect(c)
	if err != nil {
		return err
	}
	defer remote.Close()
	if status, err := remote.Status(ctx); err != nil {
		return err
	} else if status.Shards != label.Shards {
		return fmt.Errorf("the running inbox has %d shards, but %s says %d", status.Shards, ConfigFile, label.Shards)
	}
	return c.writeBackup(label, to, func(shard int, add addEntry) ([]string, error) { return remote.backUpShard(ctx, shard, add) })
}

// BackupStopped is [Backup], of what one stopped machine of a replicated inbox has on its disk, which may be old or what the others lack.
// The shards that it does not have, or cannot open for damage, are empty in the backup.
func BackupStopped(ctx context.Context, c Config, to io.Writer) error {
	c, err := c.complete()
	if err != nil {
		return err
	} else if !c.isReplicated() {
		return errors.New("only a replicated inbox's machine is backed up while it is stopped: start this inbox, and back it up as usual")
	} else if parts, _ := partsOfStore(filepath.Join(c.Dir, storeDir)); len(parts) == 0 {
		return fmt.Errorf("%w in %s", ErrNoStore, c.Dir)
	}
	label, err := c.backupLabel()
	if err != nil {
		return err
	}
	return c.writeBackup(label, to, func(shard int, add addEntry) ([]string, error) {
		number := -1
		addPage := func(page []byte) error {
			number++
			return add(fmt.Sprintf(pageEntry, shard, number), page)
		}
		var leftOut []string
		err := replica.ReadStopped(vfs.Default, c.shardDir(shard-1), c.budget().store, c.Logger, func(rows kv.Reader) (err error) {
			leftOut, err = store.BackUpRows(ctx, rows, shard-1, addPage)
			return err
		})
		if errors.Is(err, kv.ErrDamaged) {
			leftOut = []string{fmt.Sprintf("shard %d is empty in the backup: %v", shard, err)}
		} else if !errors.Is(err, replica.ErrNoStore) {
			return leftOut, err
		}
		number = -1
		return leftOut, addPage(store.EmptyPage())
	})
}

type addEntry = func(name string, content []byte) error

// writeBackup has backUpShard add the pages of each shard, from 1.
func (c Config) writeBackup(label backupLabel, to io.Writer, backUpShard func(shard int, add addEntry) (leftOut []string, _ error)) error {
	archive, digest := tar.NewWriter(to), sha256.New()
	add := func(name string, content []byte) error {
		digestOfEntry(digest, name, content)
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content)), Mode: 0o600, ModTime: time.Unix(1e9, 0)}); err != nil {
			return err
		}
		_, err := archive.Write(content)
		return err
	}
	if err := c.backUpFolder(label, add); err != nil {
		return err
	}
	var damaged []string
	for shard := 1; shard <= label.Shards; shard++ {
		leftOut, err := backUpShard(shard, add)
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		damaged = append(damaged, leftOut...)
	}
	if err := errors.Join(add(digestEntry, digest.Sum(nil)), archive.Close()); err != nil || damaged == nil {
		return err
	}
	return fmt.Errorf("%w:\n%s", ErrDamageLeftOut, strings.Join(slices.Compact(damaged), "\n"))
}

func digestOfEntry(digest io.Writer, name string, content []byte) {
	_, _ = fmt.Fprintln(digest, name, len(content)) // a hash refuses nothing
	_, _ = digest.Write(content)
}

func (c Config) backUpFolder(label backupLabel, add addEntry) error {
	text, _ := json.Marshal(label) // it has only numbers and text
	files := map[string][]byte{labelEntry: text}
	for _, name := range slices.Backward(folderFiles) { // so that a key which has just been rotated comes with the files written before it
		if content, unread := config.ReadFile(filepath.Join(c.Dir, name)); unread == nil {
			files[name] = content
		} else if !errors.Is(unread, fs.ErrNotExist) {
			return unread
		}
	}
	var err error
	for _, name := range append([]string{labelEntry}, folderFiles...) {
		if content, found := files[name]; found {
			err = errors.Join(err, add(name, content))
		}
	}
	return err
}

func (r *Remote) backUpShard(ctx context.Context, shard int, add addEntry) (leftOut []string, _ error) {
	id := rand.Int64()
	for number, attempts := 0, 1; ; number++ {
		page, err := r.backupPage(ctx, shard, id, number)
		switch {
		case errors.Is(err, ErrNotFound) && attempts < backupAttempts:
			id, number, attempts, leftOut = rand.Int64(), -1, attempts+1, nil
			continue
		case errors.Is(err, ErrNotFound):
			return nil, errors.New("its leader keeps changing, or it is written faster than the backup can be")
		case errors.Is(err, ErrConflict):
			return nil, errors.New("another backup has begun, and only one can run at a time")
		case err != nil:
			return nil, err
		}
		parsed, err := store.ParseBackupPage(page)
		if err == nil {
			err = add(fmt.Sprintf(pageEntry, shard, number), page)
		}
		if leftOut = append(leftOut, parsed.LeftOut...); err != nil || parsed.Last {
			return leftOut, err
		}
	}
}

func (r *Remote) backupPage(ctx context.Context, shard int, id int64, number int) ([]byte, error) {
	answer, err := r.open(ctx, http.MethodPost, fmt.Sprintf("backup?id=%d&shard=%d&page=%d", id, shard, number), nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(answer.Body)
}

func (in *Inbox) serveBackup(r *request) (any, error) {
	id, shard, number := r.number("id"), int(min(r.number("shard"), store.MaxShards+1)), r.number("page")
	return in.withPage(r, shard, func(ctx context.Context) (any, error) {
		page, err := using(ctx, in, func(ctx context.Context) ([]byte, error) { return in.store.Backup(ctx, shard-1, id, number) })
		if number == 0 {
			err = in.logged(ctx, "began to back up a shard", err)
		}
		return page, err
	})
}
