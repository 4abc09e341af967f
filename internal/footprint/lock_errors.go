package footprint

// Code that continues after it has failed to get a lock omits rows as SKIP LOCKED does.
// This file finds the EXCEPTION clauses that such a failure can reach.

import (
	"slices"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const (
	lockTimeoutSetting = "lock_timeout"

	ignoredLockErrorMessage = "code that the proposal invokes has NOWAIT or sets lock_timeout, and an EXCEPTION clause continues after lock_not_available, " +
		"so its result depends on open transactions; put those statements in the file"
)

// lockErrorFlow records which sites can raise and catch lock_not_available.
type lockErrorFlow struct {
	// canFailAnywhere is true if a lock_timeout or a cursor with NOWAIT can outlast the code that has it.
	canFailAnywhere bool
	// failingSites can raise the error. So can every site that one of timedSites invokes.
	failingSites, timedSites []*site
	// constraintSites have SET CONSTRAINTS.
	constraintSites []*site
	handlers        []siteHandlers
}

// siteHandlers describes the EXCEPTION clauses of one body in site.
type siteHandlers struct {
	syntax.ErrorHandling
	site *site
}

// addNoWait records a NOWAIT in env.
func (f *lockErrorFlow) addNoWait(env environment) {
	f.canFailAnywhere = f.canFailAnywhere || env.location.Fragment.IsCursor
	f.failingSites = append(f.failingSites, env.site)
}

// addFunction records the SET clauses of function, which apply to body and its callees.
func (f *lockErrorFlow) addFunction(function *functionDefinition, body *site) {
	if slices.Contains(function.SettingNames, lockTimeoutSetting) {
		f.timedSites = append(f.timedSites, body)
	}
}

// addText records a string beside SQL that is computed at run time.
func (f *lockErrorFlow) addText(text string, env environment) {
	f.canFailAnywhere = f.canFailAnywhere || mentionsName(text, lockTimeoutSetting)
	if mentionsName(text, "nowait") {
		f.addNoWait(env)
	}
}

func (f *lockErrorFlow) addHandlers(handling syntax.ErrorHandling, body *site) {
	if handling != (syntax.ErrorHandling{}) {
		f.handlers = append(f.handlers, siteHandlers{ErrorHandling: handling, site: body})
	}
}

// canIgnoreUnseenError is canIgnoreError for a NOWAIT in any opaque site.
func (f *lockErrorFlow) canIgnoreUnseenError(sites []*site) bool {
	unseen := lockErrorFlow{handlers: f.handlers, constraintSites: f.constraintSites}
	unseen.failingSites = slices.DeleteFunc(slices.Clone(sites), func(current *site) bool { return current.opaqueReason == "" })
	return unseen.canIgnoreError(sites)
}

// DescribeIgnoredLockError returns the message that refuses a proposal which can continue without a lock.
func DescribeIgnoredLockError() string { return ignoredLockErrorMessage }

// canIgnoreError reports whether a handler can continue after the error, or after one that another handler raised for it.
func (f *lockErrorFlow) canIgnoreError(sites []*site) bool {
	if !f.canFailAnywhere && len(f.failingSites)+len(f.timedSites) == 0 {
		return false
	}
	// Opaque code can invoke any site, and SET CONSTRAINTS can invoke the deferred ones.
	listInvoked := func(roots ...*site) map[*site]bool {
		isInvoked := map[*site]bool{}
		for queue := slices.Clone(roots); len(queue) > 0; queue = queue[1:] {
			current := queue[0]
			if isInvoked[current] {
				continue
			}
			isInvoked[current] = true
			queue = append(queue, current.callees...)
			if current.opaqueReason != "" || slices.Contains(f.constraintSites, current) {
				queue = append(queue, sites...)
			}
		}
		return isInvoked
	}
	isTimed := listInvoked(f.timedSites...)
	canFail := func(handler *site) bool {
		for invoked := range listInvoked(handler) {
			if f.canFailAnywhere || isTimed[invoked] || slices.Contains(f.failingSites, invoked) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(f.handlers, func(outer siteHandlers) bool {
		isInvoked := listInvoked(outer.site.callees...)
		return outer.IgnoresLockErrors && canFail(outer.site) || slices.ContainsFunc(f.handlers, func(inner siteHandlers) bool {
			return outer.CanSwallow(inner.ErrorHandling) && isInvoked[inner.site] && canFail(inner.site)
		})
	})
}
