package postgres

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
)

const (
	minPort, defaultMaxPort = 12000, 32000
	maxPortAttemptCount     = 1000
)

// getMaxPort keeps ports below the machine's ephemeral range if that leaves
// enough, so an outgoing connection never takes the port of a server that is starting.
var getMaxPort = sync.OnceValue(func() int {
	var firstEphemeralPort int
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(content), &firstEphemeralPort); err != nil || firstEphemeralPort < minPort+maxPortAttemptCount {
		return defaultMaxPort
	}
	return min(firstEphemeralPort, defaultMaxPort)
})

// reservations maps a port to the UDP socket that reserves it.
var reservations sync.Map

// ReservePort returns a free loopback TCP port. No other caller on the machine
// gets the same port until [ReleasePort] or the exit of this process, because
// each first binds the UDP port of that number.
func ReservePort() (int, error) {
	var lastErr error
	maxPort := getMaxPort()
	for range maxPortAttemptCount {
		port := minPort + rand.IntN(maxPort-minPort)
		if lastErr = ReserveExactPort(port); lastErr == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("no free loopback port from %d to %d: %w", minPort, maxPort, lastErr)
}

// ReserveExactPort is [ReservePort] for a given port.
func ReserveExactPort(port int) error {
	reservation, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return fmt.Errorf("reserve port %d: %w", port, err)
	}
	if err := checkPortIsFree(port); err != nil {
		return errors.Join(fmt.Errorf("reserve port %d: %w", port, err), reservation.Close())
	}
	reservations.Store(port, reservation)
	return nil
}

// checkPortIsFree binds without listening. A concurrent fork keeps the socket
// open until its exec, and only a listening one would make the real bind fail.
func checkPortIsFree(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}

// ReleasePort ends this process's reservation of port, if it has one.
func ReleasePort(port int) {
	value, _ := reservations.LoadAndDelete(port)
	if reservation, ok := value.(*net.UDPConn); ok {
		_ = reservation.Close()
	}
}
