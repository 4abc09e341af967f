package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/pgland/pgland/internal/base/postgres"
)

const proxyBufferBytes = 64 << 10

// Partition stops all traffic between the processes named in one side and those
// named in another. A process on no side reaches all, and so do the caller's own
// connections. The call replaces any earlier partition. Data is delayed, not
// lost, and no connection is reset: that is how TCP shows a partition.
//
// Three kinds of links are less exact. etcd members always reach each other. A
// branch host's API is cut off only when every server is on another side, and a
// Patroni REST API only when every other node is.
func (c *Cluster) Partition(sides ...[]string) error {
	if c.network == nil {
		return errors.New("a partition needs the handle that Up returned for the option Partitionable")
	}
	sideIndexes := map[string]int{}
	for index, names := range sides {
		for _, name := range names {
			if c.GetProcess(name) == nil {
				return fmt.Errorf("the cluster has no process %q", name)
			}
			sideIndexes[name] = index
		}
	}
	c.network.update(func() { c.network.sideIndexes = sideIndexes })
	return nil
}

// Isolate partitions the named processes from all others.
func (c *Cluster) Isolate(names ...string) error {
	others := slices.DeleteFunc(getNames(c.ListProcesses()), func(name string) bool { return slices.Contains(names, name) })
	return c.Partition(names, others)
}

// Heal ends the partition, if there is one.
func (c *Cluster) Heal() {
	if c.network != nil {
		c.network.update(func() { c.network.sideIndexes = nil })
	}
}

// ResetConnections ends every connection that the named process has opened with a TCP reset, at
// both ends. It needs the option Partitionable.
func (c *Cluster) ResetConnections(name string) {
	c.network.update(func() {
		for connection, sourceNames := range c.network.connections {
			if socket, isTCP := connection.(*net.TCPConn); isTCP && slices.Equal(sourceNames, []string{name}) {
				_ = socket.SetLinger(0) // This fails only if it is closed.
				defer connection.Close()
			}
		}
	})
}

// network is the set of proxies. A nil network connects processes directly.
type network struct {
	ctx   context.Context
	close context.CancelFunc

	mutex       sync.Mutex
	changed     *sync.Cond
	sideIndexes map[string]int
	// addresses maps a link's description to the address of its proxy.
	addresses map[string]string
	// connections has the source's names for both ends of each open connection.
	connections map[net.Conn][]string
	// err is the first failure to create a proxy.
	err error
}

func newNetwork() *network {
	n := &network{addresses: map[string]string{}, connections: map[net.Conn][]string{}}
	n.changed = sync.NewCond(&n.mutex)
	n.ctx, n.close = context.WithCancel(context.Background())
	context.AfterFunc(n.ctx, func() { n.update(func() { n.sideIndexes = nil }) })
	return n
}

func (n *network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.Broadcast()
}

// getAddress returns the address at which source reaches target.
func (n *network) getAddress(source, target *Process, portIndex int) string {
	if source == nil {
		return target.getAddress(portIndex)
	}
	return n.getSharedAddress([]*Process{source}, target, portIndex)
}

// getSharedAddress returns one address for several sources, for a target that
// advertises its own.
func (n *network) getSharedAddress(sources []*Process, target *Process, portIndex int) string {
	targetAddress := target.getAddress(portIndex)
	if n == nil {
		return targetAddress
	}
	sourceNames := slices.DeleteFunc(getNames(sources), func(name string) bool { return name == target.Name })
	key := fmt.Sprint(sourceNames, targetAddress)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if address, found := n.addresses[key]; found {
		return address
	}
	port, err := postgres.ReservePort()
	var listener net.Listener
	if err == nil {
		listener, err = net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
	}
	if err != nil {
		n.err = errors.Join(n.err, err)
		return targetAddress
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close(); postgres.ReleasePort(port) })
	go func() {
		for {
			client, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil {
				go n.serve(client, sourceNames, target.Name, targetAddress)
			}
		}
	}()
	n.addresses[key] = listener.Addr().String()
	return n.addresses[key]
}

func (n *network) serve(client net.Conn, sourceNames []string, targetName, targetAddress string) {
	defer client.Close()
	defer context.AfterFunc(n.ctx, func() { _ = client.Close() })()
	var firstMessage []byte
	if len(sourceNames) > 1 {
		// A standby names itself in its startup message.
		firstMessage = make([]byte, proxyBufferBytes)
		byteCount, _ := client.Read(firstMessage)
		firstMessage = firstMessage[:byteCount]
		for _, name := range sourceNames {
			if bytes.Contains(firstMessage, []byte("application_name\x00"+name+"\x00")) {
				sourceNames = []string{name}
			}
		}
	}
	n.waitForLink(sourceNames, targetName)
	server, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer server.Close()
	for _, connection := range []net.Conn{client, server} {
		n.update(func() { n.connections[connection] = sourceNames })
		defer n.update(func() { delete(n.connections, connection) })
	}
	_, _ = server.Write(firstMessage)
	done := make(chan struct{}, 2)
	forward := func(destination, source net.Conn) {
		defer func() { done <- struct{}{} }()
		buffer := make([]byte, proxyBufferBytes)
		for {
			byteCount, readErr := source.Read(buffer)
			n.waitForLink(sourceNames, targetName)
			if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
				return
			}
		}
	}
	go forward(server, client)
	go forward(client, server)
	<-done
}

// waitForLink waits until the target is connected to at least one of the sources.
func (n *network) waitForLink(sourceNames []string, targetName string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isConnected := func(sourceName string) bool {
		sourceIndex, isSourceOnSide := n.sideIndexes[sourceName]
		targetIndex, isTargetOnSide := n.sideIndexes[targetName]
		return !isSourceOnSide || !isTargetOnSide || sourceIndex == targetIndex
	}
	for len(sourceNames) > 0 && !slices.ContainsFunc(sourceNames, isConnected) {
		n.changed.Wait()
	}
}
