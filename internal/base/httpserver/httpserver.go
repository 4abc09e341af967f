// Package httpserver listens for HTTP requests with safe defaults: timeouts and
// size limits, TLS 1.2 or later, and no plaintext outside the loopback interface.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/pgland/pgland/internal/base/smallfile"
)

const (
	readHeaderTimeout = 5 * time.Second
	// writeTimeout covers a whole request, so it exceeds the longest long poll.
	writeTimeout   = 2 * time.Minute
	readTimeout    = writeTimeout
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
	// shutdownTimeout is how long requests in flight may take at shutdown.
	shutdownTimeout = 5 * time.Second
)

// Config says where and how to listen.
type Config struct {
	// Listen is the HOST:PORT to listen on.
	Listen string `toml:"listen"`
	// TLSCertFile and TLSKeyFile are PEM files. Setting both enables TLS.
	TLSCertFile string `toml:"tls_cert_file"`
	TLSKeyFile  string `toml:"tls_key_file"`
	// AllowPlaintext permits a non-loopback Listen without TLS. It is off because
	// tokens and production rows would cross the network unencrypted. Turn it on
	// behind a proxy or service mesh that terminates TLS.
	AllowPlaintext bool `toml:"allow_plaintext"`
}

// Validate reports the first invalid setting.
func (c Config) Validate() error {
	host, port, err := net.SplitHostPort(c.Listen)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf(`listen is %q, expected HOST:PORT such as "127.0.0.1:7432"`, c.Listen)
	}
	if (c.TLSCertFile == "") != (c.TLSKeyFile == "") {
		return errors.New("tls_cert_file and tls_key_file must be set together")
	}
	if c.TLSCertFile == "" && !c.AllowPlaintext && !IsLoopback(host) {
		return fmt.Errorf("listen is %q, which is not a loopback address: set tls_cert_file and tls_key_file, or allow_plaintext = true if a proxy terminates TLS", c.Listen)
	}
	return nil
}

// IsLoopback reports whether host is "localhost" or a loopback address.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && address.IsLoopback())
}

// LoadTLSConfig reads the certificate. It returns nil if TLS is not enabled.
func (c Config) LoadTLSConfig() (*tls.Config, error) {
	if c.TLSCertFile == "" {
		return nil, nil
	}
	certificatePEM, err := smallfile.Read(c.TLSCertFile)
	if err != nil {
		return nil, fmt.Errorf("load tls_cert_file: %w", err)
	}
	keyPEM, err := smallfile.Read(c.TLSKeyFile)
	if err != nil {
		return nil, fmt.Errorf("load tls_key_file: %w", err)
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("load tls_cert_file and tls_key_file: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// Listener is an open socket that is not served yet.
type Listener struct {
	net.Listener
	// URL is the base URL of the socket, with the actual port.
	URL string
}

// Listen validates config and opens its socket.
func Listen(ctx context.Context, config Config) (*Listener, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	tlsConfig, err := config.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", config.Listen)
	if err != nil {
		return nil, err
	}
	if tlsConfig == nil {
		return &Listener{Listener: socket, URL: "http://" + socket.Addr().String()}, nil
	}
	return &Listener{Listener: tls.NewListener(socket, tlsConfig), URL: "https://" + socket.Addr().String()}, nil
}

// Serve serves handler until ctx ends, then lets the requests in flight finish.
func (l *Listener) Serve(ctx context.Context, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	serveError := make(chan error, 1)
	go func() { serveError <- server.Serve(l) }()
	select {
	case err := <-serveError:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		logger.Warn("closing connections with unfinished requests", "timeout", shutdownTimeout.String())
		return server.Close()
	}
	return nil
}
