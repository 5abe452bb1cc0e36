package config

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// maxName is the most bytes that the usual file systems take in a name.
	maxName = 255
	// standIn starts what a hidden file has in place of a name that leaves it no room.
	standIn = ".long-name-"
)

// Hidden returns the path of a hidden file that serves the one at path, and whose name has that ending.
func Hidden(path, ending string) string {
	prefixes := hiddenPrefixes(path)
	whole := filepath.Join(filepath.Dir(path), prefixes[0]+ending)
	if len(filepath.Base(whole)) <= maxName {
		return whole
	} else if _, err := os.Lstat(whole); err == nil { // an earlier release made it, on a disk that counts letters and not bytes
		return whole
	}
	return filepath.Join(filepath.Dir(path), prefixes[1]+ending)
}

// hiddenPrefixes returns the two ways in which such a name can start.
func hiddenPrefixes(path string) []string {
	name := filepath.Base(path)
	digest := sha256.Sum256([]byte(name))
	return []string{"." + name + ".", fmt.Sprintf("%s%x.", standIn, digest[:16])}
}

// hiddenFiles lists those whose ending is one word and suffix.
func hiddenFiles(path, suffix string) ([]string, error) {
	names, err := namesIn(filepath.Dir(path))
	return hiddenAmong(names, path, suffix), err
}

func namesIn(dir string) ([]string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return folder.Readdirnames(0)
}

func hiddenAmong(names []string, path, suffix string) (paths []string) {
	prefixes := hiddenPrefixes(path)
	for _, name := range names {
		if prefix, _ := splitHidden(name, suffix); strings.HasSuffix(name, suffix) && slices.Contains(prefixes, prefix) {
			paths = append(paths, filepath.Join(filepath.Dir(path), name))
		}
	}
	return paths
}

func splitHidden(name, suffix string) (prefix, word string) {
	name = strings.TrimSuffix(name, suffix)
	at := strings.LastIndex(name, ".") + 1
	return name[:at], name[at:]
}
