//go:build !unix

package config

import (
	"io/fs"
	"os"
)

// copyOwner has nothing to do where a new file takes its folder's rights.
func copyOwner(string, fs.FileInfo) error { return nil }

func hasMoreNames(fs.FileInfo, int) bool { return false }

// holdOpen holds nothing, since Windows cannot replace an open file.
func holdOpen(string) (*os.File, error) { return nil, nil }

// AreOnTwoDisks reports false, since a disk that is out takes its letter along.
func AreOnTwoDisks(string, string) bool { return false }
