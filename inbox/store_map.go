package inbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
)

// A map of machines belongs to one store, and goes aside and comes back with it. Each start gives the folder a copy.
// A store that restore or grow makes leaves its first map there, which replaces any other wherever the folder is unpacked.

const (
	// storesMapFile is the store's own. An earlier release kept only mapFile.
	storesMapFile = storeDir + "/" + mapFile
	// mapAsidePrefix begins the name of a mapFile that another store's has replaced.
	mapAsidePrefix = mapFile + ".old-"
)

// readChart returns the first map, which the settings give, for a file that has it or is missing.
func (c Config) readChart(name string) (replica.Chart, error) {
	path, first := filepath.Join(c.Dir, name), replica.FirstChart(c.firstMap())
	text, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return first, nil
	} else if err != nil {
		return replica.Chart{}, err
	}
	switch kept, err := replica.ParseChart([]byte(text)); {
	case err != nil:
		return kept, fmt.Errorf("%s: %w; copy that file from another of the inbox's machines", path, err)
	case kept.IsFirst():
		return first, nil
	case len(kept.Seats) != c.Shards:
		return kept, fmt.Errorf("%s has %d shards, and that number cannot change: mend %s", path, len(kept.Seats), ConfigFile)
	default:
		return kept, nil
	}
}

// settleChart is part of a start. It returns the map of the store that is in place, which the folder then has too.
func (c Config) settleChart(last *replica.Restore) (replica.Chart, error) {
	folders, err := c.readChart(mapFile)
	if err != nil {
		return folders, err
	}
	chosen := c.chooseChart(folders, last)
	if err := c.writeChart(storesMapFile, chosen); err != nil { // as on a full disk
		c.Logger.Warn("could not keep the map of machines beside the replicas", "error", err)
	}
	if chosen.IsFirst() && folders.IsFirst() {
		return chosen, nil
	}
	return chosen, c.replaceFoldersChart(chosen)
}

// chooseChart takes the folder's map wherever that can be the store's, since an operator may have copied a later one there.
func (c Config) chooseChart(folders replica.Chart, last *replica.Restore) replica.Chart {
	own, unread := c.readChart(storesMapFile)
	if unread == nil && !own.IsFirst() {
		if folders.NamesSameStore(own) && folders.Version > own.Version {
			return folders
		}
		return own
	}
	chosen, candidates, hasOwn := replica.FirstChart(c.firstMap()), []replica.Chart{folders}, unread == nil && exists(c.Dir, storesMapFile)
	if !hasOwn {
		candidates = append(candidates, c.chartsAside()...)
	}
	if len(candidates) == 1 && folders.IsFirst() {
		return chosen
	}
	held := replica.ReadHoldings(vfs.Default, c.Shards, c.shardDir, last)
	for _, candidate := range candidates {
		if theirs, _ := held.Judge(candidate); theirs && candidate.Version > chosen.Version {
			chosen = candidate
		}
	}
	// Rosters show that the store has changed its map. Its shards may all have begun anew since.
	if _, anothers := held.Judge(folders); chosen.IsFirst() && (!anothers || !hasOwn && exists(c.Dir, rostersFile)) {
		return folders
	}
	return chosen
}

func (c Config) chartsAside() (charts []replica.Chart) {
	names, _ := fs.Glob(os.DirFS(c.Dir), mapAsidePrefix+"*") // the pattern is sound
	for _, name := range names {
		if chart, err := c.readChart(name); err == nil {
			charts = append(charts, chart)
		}
	}
	return charts
}

func (c Config) keepChart(chart replica.Chart) error {
	return errors.Join(c.writeChart(storesMapFile, chart), c.writeChart(mapFile, chart))
}

func (c Config) writeChart(name string, chart replica.Chart) error {
	return c.keepLine(name, string(bytes.TrimSpace(chart.Encode())))
}

// beginChart goes with a new store, whose machines are those of the settings.
func (c Config) beginChart() error {
	if !c.isReplicated() {
		return c.setChartAside(nil)
	}
	return c.replaceFoldersChart(replica.FirstChart(c.firstMap()))
}

func (c Config) replaceFoldersChart(next replica.Chart) error {
	if err := c.setChartAside(&next); err != nil {
		return err
	}
	return c.writeChart(mapFile, next)
}

// setChartAside renames a changed mapFile, unless the next is of the same store. An earlier release's store has no other copy.
func (c Config) setChartAside(next *replica.Chart) error {
	path := filepath.Join(c.Dir, mapFile)
	text, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if old, unread := replica.ParseChart([]byte(text)); unread == nil && (old.IsFirst() || next != nil && next.NamesSameStore(old)) {
		return nil
	}
	digest := sha256.Sum256([]byte(text))
	return errors.Join(os.Rename(path, filepath.Join(c.Dir, fmt.Sprintf("%s%x", mapAsidePrefix, digest[:4]))), config.SyncDir(c.Dir))
}
