package inbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
)

const (
	joinFormat   = 1
	maxJoinBytes = 4 << 20
)

var errBadJoinFile = errors.New("this is not a whole file from `lanternpost inbox peer add`")

// joinFile is all that a new machine needs, as JSON.
type joinFile struct {
	Format int               `json:"lanternpost_join"`
	Peer   string            `json:"peer"`
	Files  map[string][]byte `json:"files"`
}

// joinedFiles are a new machine's. The settings come last, since they show that the folder is whole.
var joinedFiles = append([]string{mapFile}, folderFiles...)

// InvitePeer makes [Inbox.AddPeer]'s call to the inbox whose folder c describes, and writes what [Join] reads. That holds all the inbox's keys.
func InvitePeer(ctx context.Context, c Config, peer, zone string, to io.Writer) error {
	remote, err := Connect(c)
	if err != nil {
		return err
	}
	defer remote.Close()
	file, err := c.joinFileFor(peer)
	if err != nil && c.isReplicated() { // first, so that a folder which cannot be read adds nothing
		return err
	} else if file.Files[mapFile], err = remote.addPeer(ctx, peer, zone); err != nil {
		return err
	}
	return json.NewEncoder(to).Encode(file)
}

func (c Config) joinFileFor(peer string) (joinFile, error) {
	file := joinFile{joinFormat, withPeerPort(peer), map[string][]byte{}}
	for _, name := range slices.Backward(joinedFiles) { // as for a backup
		if content, err := config.ReadFile(filepath.Join(c.Dir, name)); err == nil {
			file.Files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) || name == keyFile || name == peersKeyFile {
			return file, err
		}
	}
	return file, nil
}

func parseJoinFile(text string) (file joinFile, _ error) {
	if json.Unmarshal([]byte(strings.TrimPrefix(text, "\ufeff")), &file) != nil || file.Format < 1 {
		return file, errBadJoinFile
	} else if file.Format != joinFormat {
		return file, errors.New("the file is from a later release")
	}
	for _, name := range []string{keyFile, peersKeyFile, tokenFile, ConfigFile} {
		if len(file.Files[name]) == 0 {
			return file, errBadJoinFile
		}
	}
	_, err := file.number()
	return file, err
}

func (f joinFile) number() (int, error) {
	chart, err := replica.ParseChart(f.Files[mapFile])
	number, found := chart.Find(f.Peer)
	if err != nil || !found {
		return 0, errBadJoinFile
	}
	return number, nil
}

// JoinOptions are the settings in which a new machine differs from the one that invited it. All may be left out.
type JoinOptions struct {
	Listen, OwnAddress, API string
	// BehindNAT sets Peer, for a machine that cannot listen at the address by which the others reach it.
	BehindNAT bool
}

// Join makes dir the folder of the machine for which [InvitePeer] wrote a file, and returns its address among the peers.
// Once it runs, the others give it its share of the store.
func Join(dir string, from io.Reader, options JoinOptions) (peer string, _ error) {
	text, err := io.ReadAll(io.LimitReader(from, maxJoinBytes))
	if err != nil {
		return "", err
	}
	file, err := parseJoinFile(string(text))
	if err != nil {
		return "", err
	}
	c, err := file.settle(dir, options)
	if err != nil {
		return "", err
	} else if err := file.checkFolder(c); err != nil {
		return "", err
	}
	number, _ := file.number() // parsing has checked it
	if err := errors.Join(config.MakeDir(dir), c.prepareStoreDir(), c.keepPeer(number)); err != nil {
		return "", err
	}
	for _, name := range joinedFiles {
		if content, found := file.Files[name]; found {
			if err := config.WriteAtomic(filepath.Join(dir, name), content, 0o600); err != nil {
				return "", err
			}
		}
	}
	return file.Peer, nil
}

// settle replaces the inviting machine's own settings in the file, and returns the result.
func (f joinFile) settle(dir string, options JoinOptions) (Config, error) {
	own, dropped := map[string]string{"listen": options.Listen, "own_address": options.OwnAddress, "api": options.API}, []string{"peer", "own_address"}
	if options.BehindNAT {
		own["peer"] = f.Peer
	}
	maps.DeleteFunc(own, func(_, value string) bool { return value == "" })
	lines, _ := toml.Marshal(own) // text always encodes
	kept := withoutSettings(strings.TrimPrefix(string(f.Files[ConfigFile]), "\ufeff"), append(dropped, slices.Collect(maps.Keys(own))...))
	f.Files[ConfigFile] = slices.Concat(kept, []byte("\n"), lines)
	c := Config{Dir: dir}
	if err := config.Decode(string(f.Files[ConfigFile]), &c); err != nil {
		return c, err
	}
	c, err := c.complete()
	if err = cmp.Or(err, c.checkAPI()); err == nil && !c.isReplicated() {
		err = errBadJoinFile
	}
	return c, err
}

// checkFolder allows only what an interrupted Join with the same file has left.
func (f joinFile) checkFolder(c Config) error {
	shards, _ := os.ReadDir(filepath.Join(c.Dir, storeDir)) // it need not exist
	used := slices.ContainsFunc(shards, func(entry fs.DirEntry) bool { return entry.IsDir() && entry.Name() != "lost+found" })
	for _, name := range folderFiles {
		content, err := config.ReadFile(filepath.Join(c.Dir, name))
		used = used || !errors.Is(err, fs.ErrNotExist) && (name == ConfigFile || !slices.Equal(content, f.Files[name]))
	}
	if used {
		return fmt.Errorf("%s has an inbox's files already, and a machine joins with an empty folder: move it away, or name another", c.Dir)
	}
	return nil
}
