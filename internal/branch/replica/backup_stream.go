package replica

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/branch/wal"
)

// backupStream reads the response to BASE_BACKUP: a row with the start position,
// a row per tablespace, one COPY with a tar archive per tablespace, and a row
// with the end position.
type backupStream struct {
	connection     *pgconn.PgConn
	timeout        time.Duration
	reportProgress func(byteCount int64)
	byteCount      int64
	// data is the unread part of the current message of the current archive.
	data []byte
	// nextArchive is the name that ended the current archive, and isDone is set after the last.
	nextArchive string
	isDone      bool
}

func (s *backupStream) receiveMessage() (pgproto3.BackendMessage, error) {
	if err := s.connection.Conn().SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return nil, err
	}
	message, err := s.connection.ReceiveMessage(context.Background()) // copyServer closes the socket.
	if failure, isError := message.(*pgproto3.ErrorResponse); isError {
		return nil, pgconn.ErrorResponseToPgError(failure)
	}
	return message, err
}

func (s *backupStream) receivePosition() (wal.LSN, error) {
	for {
		message, err := s.receiveMessage()
		if err != nil {
			return 0, err
		}
		if row, isRow := message.(*pgproto3.DataRow); isRow && len(row.Values) > 0 {
			return pglogrepl.ParseLSN(string(row.Values[0]))
		}
	}
}

// Read returns the bytes of the current archive.
func (s *backupStream) Read(buffer []byte) (int, error) {
	for len(s.data) == 0 {
		if s.nextArchive != "" || s.isDone {
			return 0, io.EOF
		}
		message, err := s.receiveMessage()
		if err != nil {
			return 0, err
		}
		_, s.isDone = message.(*pgproto3.CopyDone)
		if copyData, isData := message.(*pgproto3.CopyData); isData && len(copyData.Data) > 0 {
			switch payload := copyData.Data[1:]; copyData.Data[0] {
			case 'n':
				name, _, _ := bytes.Cut(payload, []byte{0})
				s.nextArchive = string(name)
			case 'd':
				s.data = payload
				s.byteCount += int64(len(payload))
			case 'p':
				s.reportProgress(s.byteCount)
			}
		}
	}
	length := copy(buffer, s.data)
	s.data = s.data[length:]
	return length, nil
}

// extractArchives puts each tablespace inside pg_tblspc, where a clone includes it.
func (s *backupStream) extractArchives(directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	for {
		if _, err := io.Copy(io.Discard, s); err != nil || s.isDone {
			return err
		}
		prefix, archive := ".", io.Reader(s)
		name, extension, _ := strings.Cut(s.nextArchive, ".")
		if name != "base" {
			prefix = filepath.Join("pg_tblspc", name)
		}
		if s.nextArchive = ""; extension == "tar.zst" {
			archive, err = decoder, decoder.Reset(s)
		}
		if err == nil {
			err = extractArchive(root, prefix, tar.NewReader(archive))
		}
		if err != nil {
			return err
		}
	}
}

// extractArchive omits symbolic links, which point at the source's own files.
func extractArchive(root *os.Root, prefix string, archive *tar.Reader) error {
	buffer := make([]byte, 1<<20)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		path := filepath.Join(prefix, header.Name)
		switch header.Typeflag {
		case tar.TypeDir:
			err = root.MkdirAll(path, 0o700)
		case tar.TypeReg:
			var file *os.File
			if file, err = root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
				err = errors.Join(copyUncached(file, archive, buffer), file.Close())
			}
		}
		if err != nil {
			return err
		}
	}
}

// copyUncached keeps a large file out of the kernel's cache. It would displace
// everything else, and allocating its memory can be slower than the network.
func copyUncached(target *os.File, source io.Reader, buffer []byte) error {
	const chunkBytes = 4 << 20
	for {
		byteCount, err := io.CopyBuffer(struct{ io.Writer }{target}, io.LimitReader(source, chunkBytes), buffer)
		if err != nil || byteCount < chunkBytes {
			return err
		}
		// This starts to write the new pages, and drops those that are written.
		_ = unix.Fadvise(int(target.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}
