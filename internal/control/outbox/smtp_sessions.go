package outbox

import (
	"net"
	"net/smtp"
	"slices"
	"sync"
	"time"
)

const (
	// sessionIdleTimeout is far below the timeouts of servers and firewalls, so an
	// idle session is rarely dead.
	sessionIdleTimeout = 5 * time.Second
	// quitTimeout bounds the QUIT command, whose result does not matter.
	quitTimeout = 250 * time.Millisecond
)

// clientSession is a connection that is past its greeting, TLS and authentication.
type clientSession struct {
	*smtp.Client
	socket net.Conn
	// expiry is set while the session is idle.
	expiry *time.Timer
}

func (s *clientSession) sendQuit() {
	_ = s.socket.SetDeadline(time.Now().Add(quitTimeout))
	_ = s.Quit()
	_ = s.socket.Close()
}

// idleSessions keeps the sessions whose last email was accepted. A new one takes
// three round trips, and seven with STARTTLS and authentication.
type idleSessions struct {
	mutex    sync.Mutex
	sessions []*clientSession
}

func (i *idleSessions) addSession(session *clientSession) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.sessions = append(i.sessions, session)
	session.expiry = time.AfterFunc(sessionIdleTimeout, func() {
		i.mutex.Lock()
		i.sessions = slices.DeleteFunc(i.sessions, func(other *clientSession) bool { return other == session })
		i.mutex.Unlock()
		session.sendQuit()
	})
}

// takeSession returns the newest session, or nil.
func (i *idleSessions) takeSession() *clientSession {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for len(i.sessions) > 0 {
		session := i.sessions[len(i.sessions)-1]
		if i.sessions = i.sessions[:len(i.sessions)-1]; session.expiry.Stop() {
			return session
		}
	}
	return nil
}

func (i *idleSessions) closeIdleConnections() {
	var goroutines sync.WaitGroup
	for session := i.takeSession(); session != nil; session = i.takeSession() {
		goroutines.Go(session.sendQuit)
	}
	goroutines.Wait()
}
