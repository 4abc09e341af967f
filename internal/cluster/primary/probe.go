package primary

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
)

const (
	probeInterval = 200 * time.Millisecond
	// probeTimeout bounds one probe. A host is unavailable after a failure on
	// its established connection and another on a new one, so a pause of this
	// process never makes a healthy host look unavailable.
	probeTimeout = 2 * time.Second

	classInvalidAuthorization = "28"
)

// The first 8 digits of a WAL file name are the timeline. Unlike the control
// file, they are current immediately after a promotion.
const probeQuery = `
SELECT CASE WHEN pg_is_in_recovery() THEN 0 ELSE ` + TimelineSQL + ` END,
       pg_postmaster_start_time(),
       EXISTS (SELECT FROM pg_stat_get_wal_senders() WHERE sync_priority > 0 AND replay_lsn IS NOT NULL),
       pg_backend_pid(),
       convert_to(coalesce(conninfo, ''), 'SQL_ASCII'), coalesce(pid, 0), coalesce(received_tli, 0), coalesce(flushed_lsn, '0/0'),
       convert_to(coalesce(sender_host, ''), 'SQL_ASCII'), coalesce(sender_port, 0), coalesce(host(inet_server_addr()), ''), coalesce(inet_server_port(), 0)
FROM (SELECT) AS node LEFT JOIN pg_stat_wal_receiver ON status = 'streaming'`

// hostState is the answer to one probe.
type hostState struct {
	// timeline is 0 on a standby.
	timeline              uint32
	startedAt             time.Time
	hasSynchronousStandby bool
	// streamingName is the application_name under which the node receives WAL, or empty.
	streamingName string
	// receiverID is the process ID of that WAL receiver.
	receiverID int32
	// receivedTimeline and receivedLSN are the flush position of that WAL receiver.
	receivedTimeline uint32
	receivedLSN      LSN
	// upstreamAddress is the address to which that WAL receiver has connected.
	upstreamAddress string
	// serverAddress is the address at which the node accepted the probe's connection.
	serverAddress string
	// restoreCause is empty unless the node must be adopted before its use.
	restoreCause string
}

// prober keeps one connection to a host.
type prober struct {
	config           *pgx.ConnConfig
	conn             *pgx.Conn
	findRestoreCause restoreCauseFinder
}

func (p *Pool) runProbes(ctx context.Context, host *host) {
	prober := prober{config: host.config.ConnConfig.Copy(), findRestoreCause: p.findRestoreCause}
	maps.Copy(prober.config.RuntimeParams, serviceSettings)
	prober.config.RuntimeParams["application_name"] = applicationNamePrefix + "probe"
	prober.config.DialFunc = bindDialer(ctx, prober.config.DialFunc)
	for ctx.Err() == nil {
		wasConnected := prober.conn != nil
		state, err := prober.probeHost(ctx)
		if err != nil && wasConnected {
			state, err = prober.probeHost(ctx)
		}
		p.recordProbe(host, state, err)
		select {
		case <-ctx.Done():
		case <-host.probeRequests:
		case <-time.After(probeInterval):
		}
	}
}

// requestReceiverProbes starts the next probe of each streaming host without waiting for probeInterval.
func (p *Pool) requestReceiverProbes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, host := range p.hosts {
		if host.state.streamingName == "" {
			continue
		}
		select {
		case host.probeRequests <- struct{}{}:
		default:
		}
	}
}

func (p *prober) probeHost(ctx context.Context) (state hostState, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if p.conn == nil {
		if p.conn, err = pgx.ConnectConfig(ctx, p.config); err != nil {
			return hostState{}, identifyPoolerError(err)
		}
	}
	var backendPID uint32
	var conninfo, upstreamHost []byte
	var server pgconn.FallbackConfig
	var upstreamPort uint16
	err = p.conn.QueryRow(ctx, probeQuery).Scan(&state.timeline, &state.startedAt, &state.hasSynchronousStandby, &backendPID,
		&conninfo, &state.receiverID, &state.receivedTimeline, &state.receivedLSN, &upstreamHost, &upstreamPort, &server.Host, &server.Port)
	state.streamingName = parseStreamingName(conninfo)
	state.upstreamAddress = formatAddress(&pgconn.FallbackConfig{Host: string(upstreamHost), Port: upstreamPort})
	state.serverAddress = formatAddress(&server)
	if err == nil && backendPID != p.conn.PgConn().PID() {
		err = ErrPooler // A pooler sends a process ID of its own at startup.
	}
	if err == nil {
		_, err = postgres.ParseSupportedVersion(p.conn.PgConn().ParameterStatus("server_version"))
	}
	if err == nil && state.timeline != 0 && p.findRestoreCause != nil {
		state.restoreCause, err = p.findRestoreCause(ctx, p.conn, state.startedAt)
	}
	if err != nil {
		_ = p.conn.Close(ctx)
		p.conn = nil
		return hostState{}, err
	}
	return state, nil
}

// identifyPoolerError returns ErrPooler for an error that only PgBouncer sends,
// and otherwise connectError.
func identifyPoolerError(connectError error) error {
	if pgError, isPgError := errors.AsType[*pgconn.PgError](connectError); isPgError && strings.HasPrefix(pgError.Message, "unsupported startup parameter") {
		return ErrPooler
	}
	return connectError
}

// recordProbe stores a probe's result and changes the epoch if it must.
func (p *Pool) recordProbe(probedHost *host, state hostState, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.probed)
	p.probed = make(chan struct{})
	probedHost.isProbed, probedHost.state, probedHost.err = true, state, err
	p.highestTimeline = max(p.highestTimeline, state.timeline)
	if p.isClosed || !p.hasProbedAllHosts() {
		return
	}

	selected := p.selectPrimary()
	if current := p.current; current != nil {
		if selected == current.host && selected.state.timeline == current.timeline &&
			selected.state.startedAt.Equal(current.startedAt) {
			return
		}
		p.logger.Warn("primary lost", "address", current.host.address, "timeline", current.timeline, "error", current.host.err)
		p.endEpoch(ErrPrimaryLost)
	}
	if selected == nil {
		return
	}
	if p.current, selected.err = newEpoch(selected); selected.err == nil {
		p.logger.Info("primary selected", "address", selected.address, "timeline", selected.state.timeline)
	}
}

// selectPrimary returns the writable host on the highest timeline, or nil.
//
// A host below the highest timeline ever seen is a former primary. It is
// eligible only while a synchronous standby follows it, which means that an
// operator has undone the promotion, and never if that discarded a confirmed
// commit: its proposal would land and release its effects again. Two promotions can also produce the same
// timeline number: then a synchronous standby decides, and else nothing changes.
func (p *Pool) selectPrimary() *host {
	var selected *host
	var selectedRank uint64
	for _, host := range p.hosts {
		state := host.state
		if state.timeline == 0 || state.restoreCause != "" || state.timeline < p.confirmedTimeline || p.isAbandoned(state) {
			continue
		}
		rank := uint64(state.timeline) << 2
		if state.hasSynchronousStandby {
			rank |= 2
		}
		if p.current != nil && p.current.host == host {
			rank |= 1
		}
		if rank > selectedRank {
			selected, selectedRank = host, rank
		}
	}
	return selected
}

func (p *Pool) isAbandoned(state hostState) bool {
	return state.timeline < p.highestTimeline && !state.hasSynchronousStandby
}

func (p *Pool) endEpoch(cause error) {
	if p.current != nil {
		p.current.end(cause)
		p.current = nil
		p.cipher.Store(nil) // pgland may be installed again before the next epoch.
	}
}

func (p *Pool) hasProbedAllHosts() bool {
	return !slices.ContainsFunc(p.hosts, func(host *host) bool { return !host.isProbed })
}

// describeMissingPrimary returns ErrNoPrimary with the state of every host.
func (p *Pool) describeMissingPrimary() error {
	states := make([]string, len(p.hosts))
	for index, host := range p.hosts {
		confirmedTimeline := max(p.confirmedTimeline, parseConfirmedTimeline(host.state.restoreCause))
		// Another host may be the primary of that timeline, and only be unreachable.
		isFormerPrimary := len(p.hosts) > 1 && (host.state.timeline < parseConfirmedTimeline(host.state.restoreCause) || p.isAbandoned(host.state))
		switch {
		case host.err != nil:
			states[index] = fmt.Sprintf("%s: %s", host.address, strings.Join(strings.Fields(host.err.Error()), " "))
		case host.state.timeline == 0:
			states[index] = host.address + " is a standby"
		case host.state.restoreCause != "" && !isFormerPrimary:
			return fmt.Errorf("%w: %s: %w (%s)", ErrNoPrimary, host.address, install.ErrRestored, host.state.restoreCause)
		case host.state.timeline < confirmedTimeline:
			states[index] = fmt.Sprintf("%s is on timeline %d, and lacks the commits that were confirmed on timeline %d; if they are lost for good, run `pgland init` and restart this process",
				host.address, host.state.timeline, confirmedTimeline)
		default:
			states[index] = fmt.Sprintf("%s is on timeline %d, but timeline %d exists",
				host.address, host.state.timeline, p.highestTimeline)
		}
	}
	return fmt.Errorf("%w (%s)", ErrNoPrimary, strings.Join(states, "; "))
}

// getPermanentError returns nil unless probeError shows that the connection
// string cannot work.
func getPermanentError(probeError error) error {
	pgError, isPgError := errors.AsType[*pgconn.PgError](probeError)
	switch {
	case errors.Is(probeError, ErrPooler):
		return probeError
	case errors.Is(probeError, postgres.ErrUnsupportedVersion):
		return probeError
	case !isPgError:
		return nil
	case pgError.Code == pgerrcode.UndefinedObject && strings.Contains(pgError.Message, "transaction_timeout"):
		return postgres.ErrUnsupportedVersion // This setting is new in version 17.
	case strings.HasPrefix(pgError.Code, classInvalidAuthorization), pgError.Code == pgerrcode.InvalidCatalogName, pgError.Code == pgerrcode.InsufficientPrivilege:
		return probeError
	}
	return nil
}
