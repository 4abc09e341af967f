// Package smallfile reads the files that configure a program: settings, rules,
// certificates and keys. A path that names a dump or a device by mistake gets an
// error instead of exhausting the memory.
package smallfile

import (
	"fmt"
	"io"
	"os"
)

// MaxBytes is the size of the largest file that [Read] accepts.
const MaxBytes = 4 << 20

// Read returns the content of the file at path.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	if len(content) > MaxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB", path, MaxBytes>>20)
	}
	return content, err
}
