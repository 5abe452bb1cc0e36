package embedded

import (
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func env(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

func tune(o *pebble.Options) {
	if n := env("BLOCK"); n > 0 {
		o.Levels[0].BlockSize = n << 10
	}
	if env("NOCOMP") > 0 {
		o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	if env("NOF") > 0 {
		o.Levels[6].FilterPolicy = pebble.NoFilterPolicy
	}
	if n := env("L0"); n > 0 {
		o.L0CompactionThreshold = 2 * n
		o.L0CompactionFileThreshold = 16 * n
	}
	if n := env("BASE"); n > 0 {
		o.LBaseMaxBytes = int64(n) << 20
	}
	if n := env("MULT"); n > 0 {
		o.Experimental.LevelMultiplier = n
	}
	if n := env("MEM"); n > 0 {
		o.MemTableSize = uint64(n) << 20
	}
	if env("NOREAD") > 0 {
		o.Experimental.ReadSamplingMultiplier = -1
		o.Experimental.TombstoneDenseCompactionThreshold = -1
	}
}

var skipHashes bool
