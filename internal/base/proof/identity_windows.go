package proof

import (
	"os"
	"syscall"
)

// identify leaves out the birth time, which a copy can keep on Windows.
func identify(path string) (identity, error) {
	file, err := os.Open(path)
	if err != nil {
		return identity{}, err
	}
	defer file.Close()
	var found syscall.ByHandleFileInformation
	err = syscall.GetFileInformationByHandle(syscall.Handle(file.Fd()), &found)
	return identity{inode: uint64(found.FileIndexHigh)<<32 | uint64(found.FileIndexLow)}, err
}
