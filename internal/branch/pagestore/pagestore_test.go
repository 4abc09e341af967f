package pagestore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/branch/pagestore"
)

const pageSize = 8192

func startStore(t *testing.T, directory string) *pagestore.Client {
	client, err := pagestore.Start(t.Context(), directory)
	if err != nil {
		if device, openErr := os.OpenFile("/dev/fuse", os.O_RDWR, 0); errors.Join(openErr, device.Close()) != nil || os.Geteuid() != 0 {
			t.Skipf("FUSE is not available: %v", err)
		}
	}
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// generateBytes returns zeros, compressible text or random bytes, depending on seed.
func generateBytes(seed uint64, length int) []byte {
	content := make([]byte, length)
	switch seed % 4 {
	case 0:
	case 1:
		copy(content, bytes.Repeat([]byte(strconv.FormatUint(seed, 10)), length))
	default:
		_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	}
	return content
}

// files is the model of a volume. Its contents are never changed in place.
type files map[string][]byte

func resizeContent(content []byte, size int) []byte {
	resized := make([]byte, size)
	copy(resized, content)
	return resized
}

// readVolume returns the files of a volume as the store has them, not the kernel's cache.
func readVolume(t require.TestingT, directory string) files {
	actual := files{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(filepath.Join(directory, path))
		if err == nil {
			err = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
		if err == nil {
			actual[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return actual
}

// machine applies each action to a store and to its model.
type machine struct {
	t                *testing.T
	directory        string
	client           *pagestore.Client
	volumes, durable map[string]files
	volumeCount      int
}

var (
	fileNames = rapid.SampledFrom([]string{"a", "b", "base/a", "base/c"})
	// Positions cluster at page boundaries, on both sides of the first leaf's end.
	positions = rapid.Custom(func(t *rapid.T) int {
		return max(0, rapid.SampledFrom([]int{0, 1, 2, 5, 63, 64, 65, 130}).Draw(t, "page")*pageSize+rapid.SampledFrom([]int{0, 0, -1, 1, 700, 4096}).Draw(t, "shift"))
	})
)

// getPath uses the two queues alternately.
func (m *machine) getPath(name string) string {
	return m.client.GetPath(pagestore.Queue(name[len(name)-1]%2), name)
}

func (m *machine) drawVolume(t *rapid.T) string {
	if len(m.volumes) == 0 {
		m.createVolume(t, "")
	}
	return rapid.SampledFrom(slices.Sorted(maps.Keys(m.volumes))).Draw(t, "volume")
}

func (m *machine) createVolume(t *rapid.T, source string) {
	m.volumeCount++
	name := strconv.Itoa(m.volumeCount)
	require.NoError(t, m.client.Create(name, source))
	require.NoError(t, os.MkdirAll(filepath.Join(m.getPath(name), "base"), 0o700))
	m.volumes[name] = files{}
	maps.Copy(m.volumes[name], m.volumes[source])
}

// changeFile makes several changes through one descriptor, so that they meet in the kernel's cache.
func (m *machine) changeFile(t *rapid.T) {
	volume, name := m.drawVolume(t), fileNames.Draw(t, "file")
	file, err := os.OpenFile(filepath.Join(m.getPath(volume), name), os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	content := resizeContent(m.volumes[volume][name], len(m.volumes[volume][name]))
	for range rapid.IntRange(1, 4).Draw(t, "change_count") {
		switch position := positions.Draw(t, "position"); rapid.IntRange(0, 5).Draw(t, "change") {
		case 4:
			require.NoError(t, file.Truncate(int64(position)))
			content = resizeContent(content, position)
		case 5:
			require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, int64(position+1)))
			content = resizeContent(content, max(len(content), position+1))
		default:
			data := generateBytes(rapid.Uint64().Draw(t, "seed"), 1+positions.Draw(t, "length"))
			_, err = file.WriteAt(data, int64(position))
			require.NoError(t, err)
			content = resizeContent(content, max(len(content), position+len(data)))
			copy(content[position:], data)
		}
	}
	m.volumes[volume][name] = content
	var expectedSize int64
	for _, content := range m.volumes[volume] {
		expectedSize += int64(len(content))
	}
	actualSize, err := m.client.GetSize(volume, m.getPath(volume))
	require.NoError(t, err)
	require.Equal(t, expectedSize, actualSize)
}

func (m *machine) renameOrUnlink(t *rapid.T) {
	volume, source, target := m.drawVolume(t), fileNames.Draw(t, "source"), fileNames.Draw(t, "target")
	directory := m.getPath(volume)
	content, exists := m.volumes[volume][source]
	delete(m.volumes[volume], source)
	if source == target {
		require.Equal(t, exists, os.Remove(filepath.Join(directory, source)) == nil)
	} else if require.Equal(t, exists, os.Rename(filepath.Join(directory, source), filepath.Join(directory, target)) == nil); exists {
		m.volumes[volume][target] = content
	}
}

func (m *machine) checkVolume(t *rapid.T, name string) {
	actual := readVolume(t, m.getPath(name))
	require.ElementsMatch(t, slices.Collect(maps.Keys(m.volumes[name])), slices.Collect(maps.Keys(actual)))
	for path, content := range m.volumes[name] {
		require.True(t, bytes.Equal(content, actual[path]), "file %s of volume %s", path, name)
	}
}

func (m *machine) getActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"change": m.changeFile, "change again": m.changeFile, "change once more": m.changeFile, "rename or unlink": m.renameOrUnlink,
		"clone": func(t *rapid.T) { m.createVolume(t, m.drawVolume(t)) },
		"check": func(t *rapid.T) { m.checkVolume(t, m.drawVolume(t)) },
		"remove": func(t *rapid.T) {
			name := m.drawVolume(t)
			require.NoError(t, m.client.Remove(name))
			require.NoDirExists(t, m.getPath(name))
			delete(m.volumes, name)
			delete(m.durable, name)
		},
		"sync": func(t *rapid.T) {
			name := m.drawVolume(t)
			if require.NoError(t, m.client.Sync(name)); m.durable[name] == nil {
				m.durable[name] = maps.Clone(m.volumes[name])
			}
		},
		"kill": func(t *rapid.T) {
			if rapid.IntRange(0, 2).Draw(t, "skip") > 0 {
				t.Skip()
			}
			m.client.Close()
			m.client, m.volumes = startStore(m.t, m.directory), map[string]files{}
			for name, synced := range m.durable {
				m.volumes[name] = maps.Clone(synced)
			}
			require.ElementsMatch(t, slices.Collect(maps.Keys(m.durable)), m.client.RecoveredNames)
		},
	}
}

func TestStoreMatchesItsModel(t *testing.T) {
	t.Parallel()
	startStore(t, t.TempDir()).Close()
	rapid.Check(t, func(run *rapid.T) {
		m := &machine{t: t, directory: t.TempDir(), volumes: map[string]files{}, durable: map[string]files{}}
		m.client = startStore(t, m.directory)
		defer func() { m.client.Close(); _ = os.RemoveAll(m.directory) }()
		run.Repeat(m.getActions())
		for name := range m.volumes {
			m.checkVolume(run, name)
		}
	})
}

// Direct I/O bypasses the kernel's cache, so both halves of a page reach the store concurrently.
func TestConcurrentWritesToOnePageAreAllKept(t *testing.T) {
	t.Parallel()
	const partSize, pageCount = pageSize / 2, 4200 // The page map gets three levels.
	client := startStore(t, t.TempDir())
	require.NoError(t, client.Create("source", ""))
	file, err := os.OpenFile(filepath.Join(client.GetPath(pagestore.DefaultQueue, "source"), "file"), os.O_RDWR|os.O_CREATE|syscall.O_DIRECT, 0o600)
	require.NoError(t, err)
	expected := generateBytes(2, pageCount*pageSize)
	require.NoError(t, file.Truncate(int64(len(expected))))
	var writers sync.WaitGroup
	for part := range 2 {
		writers.Go(func() {
			for offset := part * partSize; offset < len(expected); offset += pageSize {
				_, err := file.WriteAt(expected[offset:offset+partSize], int64(offset))
				assert.NoError(t, err)
			}
		})
	}
	for range 50 {
		require.NoError(t, errors.Join(client.Create("clone", "source"), client.Remove("clone")))
	}
	writers.Wait()
	require.NoError(t, errors.Join(file.Close(), client.Create("clone", "source")))
	assert.True(t, bytes.Equal(expected, readVolume(t, client.GetPath(pagestore.DefaultQueue, "clone"))["file"]))
}

// A clone relies on close to wait for the kernel's writeback, whoever has started it.
func TestCloneHasEveryWriteOfAClosedFile(t *testing.T) {
	t.Parallel()
	client := startStore(t, t.TempDir())
	require.NoError(t, client.Create("source", ""))
	directory := client.GetPath(pagestore.BulkQueue, "source")
	handle, err := os.Open(directory)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var flusher sync.WaitGroup
	defer func() { cancel(); flusher.Wait(); _ = handle.Close() }()
	flusher.Go(func() {
		for ctx.Err() == nil {
			// A child also closes each open file of this process.
			assert.NoError(t, errors.Join(unix.Syncfs(int(handle.Fd())), exec.Command("true").Run()))
		}
	})
	for round := range uint64(100) {
		expected := generateBytes(4*round+2, 2<<20+int(round))
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(directory, "file"), expected, 0o600), client.Create("clone", "source")))
		require.True(t, bytes.Equal(expected, readVolume(t, client.GetPath(pagestore.DefaultQueue, "clone"))["file"]), "round %d", round)
		require.NoError(t, client.Remove("clone"))
	}
}

func TestDamagedFilesGiveErrorsAndNoWrongData(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"slots-8192-0", "slots-256-0", "*.manifest"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			client := startStore(t, directory)
			require.NoError(t, client.Create("volume", ""))
			path := filepath.Join(client.GetPath(pagestore.DefaultQueue, "volume"), "file")
			require.NoError(t, os.WriteFile(path, append(generateBytes(12345, pageSize), generateBytes(2, pageSize)...), 0o600))
			require.NoError(t, client.Sync("volume"))
			client.Close()

			paths, _ := filepath.Glob(filepath.Join(directory, pattern))
			require.Len(t, paths, 1)
			content, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			content[len(content)-20] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))
			client = startStore(t, directory)
			_, err = os.ReadFile(path)
			assert.True(t, errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist), "error: %v", err)
			assert.Error(t, client.Create("clone", "volume"), "the owner must learn that its copy is lost")
		})
	}
}

func mountSmallDisk(t *testing.T) string {
	directory := t.TempDir()
	if output, err := exec.Command("mount", "--types", "tmpfs", "--options", "size=8M", "tmpfs", directory).CombinedOutput(); err != nil {
		t.Skipf("cannot mount tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

func TestScarceSpaceCompressesEveryVolume(t *testing.T) {
	t.Parallel()
	client := startStore(t, mountSmallDisk(t))
	require.NoError(t, errors.Join(client.Create("source", ""), client.Create("clone", "source")))
	directory, expected := client.GetPath(pagestore.DefaultQueue, "clone"), files{"random": generateBytes(2, 3<<20)}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "random"), expected["random"], 0o600))
	// The store checks the space ten times a second, and these 10 MB fit only if they are compressed.
	for index := range 40 {
		time.Sleep(50 * time.Millisecond)
		name := strconv.Itoa(index)
		expected[name] = generateBytes(uint64(4*index+1), 256<<10)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), expected[name], 0o600))
	}
	assert.True(t, maps.EqualFunc(expected, readVolume(t, directory), bytes.Equal))
}

func TestScatteredFreeSlotsCountAsReusable(t *testing.T) {
	t.Parallel()
	client := startStore(t, mountSmallDisk(t))
	require.NoError(t, client.Create("volume", ""))
	// Each page takes a slot of 2.25 KB, so no block is free after every second one is erased.
	var content []byte
	for index := range uint64(1000) {
		content = append(content, resizeContent(generateBytes(4*index+2, 2100), pageSize)...)
	}
	path := filepath.Join(client.GetPath(pagestore.DefaultQueue, "volume"), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	for offset := 0; offset < len(content); offset += 2 * pageSize {
		_, err = file.WriteAt(make([]byte, pageSize), int64(offset))
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	assert.InEpsilon(t, 500*2304, client.GetReusableBytes(), 0.05)
}

func TestFullDiskFailsOnlyTheVolumeThatLostAWrite(t *testing.T) {
	t.Parallel()
	directory := mountSmallDisk(t)
	client := startStore(t, directory)
	expected := generateBytes(2, 1<<20)
	require.NoError(t, client.Create("source", ""))
	require.NoError(t, os.WriteFile(filepath.Join(client.GetPath(pagestore.DefaultQueue, "source"), "file"), expected, 0o600))

	// Each round fits only if the one before has returned its space.
	for round := range 20 {
		name := fmt.Sprint("clone", round)
		require.NoError(t, client.Create(name, "source"))
		require.NoError(t, os.WriteFile(filepath.Join(client.GetPath(pagestore.DefaultQueue, name), "file"), generateBytes(3, 5<<20), 0o600))
		// Only one close gets the error, and it can be that of a child of a parallel test.
		_ = os.WriteFile(filepath.Join(client.GetPath(pagestore.DefaultQueue, name), "other"), generateBytes(3, 5<<20), 0o600)
		assert.ErrorContains(t, client.Create("snapshot", name), "no space left on device")
		require.NoError(t, client.Remove(name))
	}
	assert.True(t, bytes.Equal(expected, readVolume(t, client.GetPath(pagestore.DefaultQueue, "source"))["file"]))
	require.Eventually(t, func() bool {
		var status unix.Statfs_t
		return unix.Statfs(directory, &status) == nil && int64(status.Bavail)*status.Bsize > 4<<20
	}, time.Minute, 10*time.Millisecond, "free slots must return their space to a full disk")
}

func TestLinkCanLeadOnlyToADescriptor(t *testing.T) {
	t.Parallel()
	client := startStore(t, t.TempDir())
	require.NoError(t, client.Create("volume", ""))
	link := filepath.Join(client.GetPath(pagestore.DefaultQueue, "volume"), "link")
	assert.ErrorIs(t, os.Symlink(t.TempDir(), link), syscall.EPERM)
	require.NoError(t, os.Symlink("/proc/self/fd/3/pg_wal", link))
	target, err := os.Readlink(link)
	require.NoError(t, err)
	assert.Equal(t, "/proc/self/fd/3/pg_wal", target)
}
