package storage

import (
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/pgland/pgland/internal/branch/pagestore"
)

// PagesName is the entry of a driver's directory that holds the page store.
const PagesName = "pages"

// pageDriver makes each volume a symbolic link into a page store.
type pageDriver struct {
	directory string
	client    *pagestore.Client
}

func openPageDriver(ctx context.Context, directory string) (Driver, error) {
	client, err := pagestore.Start(ctx, filepath.Join(directory, PagesName))
	if err != nil {
		return nil, err
	}
	for _, name := range client.RecoveredNames {
		// A power loss can keep a volume and lose its link.
		relativePath, _ := url.PathUnescape(name)
		if _, err := os.Readlink(filepath.Join(directory, relativePath)); err == nil {
			continue
		}
		if err := client.Remove(name); err != nil {
			client.Close()
			return nil, err
		}
	}
	return pageDriver{directory: directory, client: client}, nil
}

func (d pageDriver) getVolumeName(path string) string {
	return url.PathEscape(strings.TrimPrefix(path, d.directory+"/"))
}

func (pageDriver) GetKind() string { return Pages }

func (d pageDriver) Create(path string) error { return d.createVolume(path, "") }

func (d pageDriver) Clone(_ context.Context, source, target string) error {
	return d.createVolume(target, d.getVolumeName(source))
}

func (d pageDriver) createVolume(path, sourceName string) error {
	if err := d.client.Create(d.getVolumeName(path), sourceName); err != nil {
		return err
	}
	return d.linkVolume(path, pagestore.DefaultQueue)
}

func (d pageDriver) ExpectHeavyWrites(path string) error {
	return errors.Join(os.Remove(path), d.linkVolume(path, pagestore.BulkQueue))
}

func (d pageDriver) StartWriteback(path string) (trigger, stop func()) {
	return d.client.StartWriteback(pagestore.BulkQueue, d.getVolumeName(path))
}

func (d pageDriver) linkVolume(path string, queue pagestore.Queue) error {
	target, err := filepath.Rel(filepath.Dir(path), d.client.GetPath(queue, d.getVolumeName(path)))
	if err != nil {
		return err
	}
	return os.Symlink(target, path)
}

func (d pageDriver) Sync(_ context.Context, path string) error {
	return d.client.Sync(d.getVolumeName(path))
}

func (d pageDriver) GetSize(path string) int64 {
	byteCount, _ := d.client.GetSize(d.getVolumeName(path), path) // The volume may have been removed.
	return byteCount
}

func (d pageDriver) Remove(path string) error {
	return errors.Join(d.client.Remove(d.getVolumeName(path)), os.RemoveAll(path))
}

func (d pageDriver) GetReusableBytes() int64 { return d.client.GetReusableBytes() }

func (d pageDriver) Failed() <-chan struct{} { return d.client.Exited() }

func (d pageDriver) Close() { d.client.Close() }
