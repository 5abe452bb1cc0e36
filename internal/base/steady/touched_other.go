//go:build !unix

package steady

import (
	"io/fs"
	"os"
)

// inodeOf returns nothing, since without touchedAt no number shows that a file is the same.
func inodeOf(fs.FileInfo) string { return "" }

// touchedAt returns zero, since this system gives only the times that a program can set.
func touchedAt(*os.File) int64 { return 0 }
