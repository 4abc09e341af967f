package pagestore

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const (
	manifestSuffix = ".manifest"
	temporaryName  = "manifest.tmp"
)

// manifestEntry describes one inode. A manifest is a gob stream of entries,
// parents first, then an entry with no Path, then the CRC-32C of all of those.
type manifestEntry struct {
	Path       string
	Attributes attributes
	Pages      []address
}

// openStore loads the volumes in directory that have a manifest.
func openStore(directory string) (*store, error) {
	pool, err := openPagePool(directory)
	if err != nil {
		return nil, err
	}
	s := &store{pool: pool, lastID: 1} // The root of the mount has the ID 1.
	s.parent = s.newInode(nil, getDirectoryAttributes(0o111))
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, isManifest := strings.CutSuffix(entry.Name(), manifestSuffix)
		if !isManifest {
			continue
		}
		if err := s.loadManifest(name); err != nil {
			log.Printf("discarding the volume %s: %v", name, err)
			if err := errors.Join(os.Remove(s.getManifestPath(name)), s.syncDirectory()); err != nil {
				return nil, err
			}
		}
	}
	pool.collectGarbage()
	return s, nil
}

func (s *store) getManifestPath(name string) string {
	return filepath.Join(s.pool.directory, name+manifestSuffix)
}

func (s *store) loadManifest(name string) error {
	entries, err := readManifest(s.getManifestPath(name))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if slices.ContainsFunc(entry.Pages, func(page address) bool { return !s.pool.contains(page) }) {
			return fmt.Errorf("a page of %s is missing", entry.Path)
		}
	}
	loaded, inodes := &volume{}, map[string]*inode{}
	for _, entry := range entries {
		created := s.newInode(loaded, entry.Attributes)
		s.pool.retain(entry.Pages...)
		for index, page := range entry.Pages {
			created.pages.setPage(s.pool, int64(index), page)
		}
		if inodes[entry.Path] = created; entry.Path != "." {
			inodes[path.Dir(entry.Path)].setChild(path.Base(entry.Path), created)
		}
	}
	loaded.root, loaded.durableCopy = inodes["."], s.copyTree(inodes["."], nil)
	s.parent.setChild(name, loaded.root)
	return nil
}

// checksumReader is an io.ByteReader, so that gob does not read ahead of it.
type checksumReader struct {
	*bufio.Reader
	checksum uint32
}

func (r *checksumReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	r.checksum = crc32.Update(r.checksum, castagnoli, buffer[:byteCount])
	return byteCount, err
}

func readManifest(manifestPath string) (entries []manifestEntry, err error) {
	file, err := os.Open(manifestPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := &checksumReader{Reader: bufio.NewReader(file)}
	decoder := gob.NewDecoder(reader)
	for {
		var entry manifestEntry
		if err := decoder.Decode(&entry); err != nil {
			return nil, err
		}
		if entry.Path == "" {
			break
		}
		entries = append(entries, entry)
	}
	actual, expected := reader.checksum, uint32(0)
	if err := decoder.Decode(&expected); err != nil || actual != expected {
		return nil, errors.Join(errors.New("the manifest's checksum is wrong"), err)
	}
	return entries, nil
}

// syncVolume makes a volume durable, with its contents at the first successful call.
func (s *store) syncVolume(name string) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	synced, err := s.findVolume(name)
	if err != nil || synced.durableCopy != nil {
		s.mutex.Unlock()
		return errors.Join(err, s.syncDirectory()) // That step of the first call may have failed.
	}
	// Nothing changes a shared node, so the copy is read without the mutex.
	durableCopy := s.copyTree(synced.root, nil)
	synced.durableCopy = durableCopy
	s.mutex.Unlock()

	temporaryPath := filepath.Join(s.pool.directory, temporaryName)
	if err = errors.Join(s.pool.syncFiles(), writeManifest(temporaryPath, durableCopy), s.syncDirectory()); err == nil {
		err = os.Rename(temporaryPath, s.getManifestPath(name))
	}
	if err != nil {
		s.releaseDurableCopy(synced)
		return errors.Join(err, os.RemoveAll(temporaryPath))
	}
	return s.syncDirectory()
}

func writeManifest(manifestPath string, root *inode) error {
	file, err := os.OpenFile(manifestPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer, checksum := bufio.NewWriter(file), crc32.New(castagnoli)
	encoder := gob.NewEncoder(io.MultiWriter(writer, checksum))
	var pages []address
	root.visitTree(".", func(name string, visited *inode) {
		pages = pages[:0]
		for index := range countPages(visited.Size) {
			pages = append(pages, visited.pages.getPage(index))
		}
		if err == nil {
			err = encoder.Encode(manifestEntry{Path: name, Attributes: visited.attributes, Pages: pages})
		}
	})
	err = errors.Join(err, encoder.Encode(manifestEntry{}))
	return errors.Join(err, encoder.Encode(checksum.Sum32()), writer.Flush(), file.Sync(), file.Close())
}

// removeManifest keeps the manifest's pages unless its deletion is durable.
func (s *store) removeManifest(name string, removed *volume) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := errors.Join(os.RemoveAll(s.getManifestPath(name)), s.syncDirectory()); err != nil {
		return err
	}
	s.releaseDurableCopy(removed)
	return nil
}

func (s *store) releaseDurableCopy(owner *volume) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if owner.durableCopy != nil {
		s.releaseTree(owner.durableCopy)
		owner.durableCopy = nil
	}
}

func (s *store) syncDirectory() error {
	directory, err := os.Open(s.pool.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
