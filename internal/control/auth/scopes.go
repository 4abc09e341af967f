package auth

import (
	"fmt"
	"slices"
)

// Scope is a group of operations that a token may call.
type Scope string

// The scopes. Every token has ScopeRead, because each operation returns a record.
const (
	ScopeRead    Scope = "read"
	ScopeSubmit  Scope = "submit"
	ScopeLand    Scope = "land"
	ScopeCancel  Scope = "cancel"
	ScopeApprove Scope = "approve"
	ScopeResolve Scope = "resolve"
	ScopeForget  Scope = "forget"
	// ScopeFreeze and ScopeOverride can lift a restriction for others, so no token has them by default.
	ScopeFreeze   Scope = "freeze"
	ScopeOverride Scope = "override"
)

var (
	allScopes           = append(slices.Clone(defaultPersonScopes), ScopeFreeze, ScopeOverride)
	defaultPersonScopes = []Scope{ScopeRead, ScopeSubmit, ScopeLand, ScopeCancel, ScopeApprove, ScopeResolve, ScopeForget}
	defaultAgentScopes  = []Scope{ScopeRead, ScopeSubmit, ScopeLand, ScopeCancel}
)

// ListScopes returns the names of all scopes.
func ListScopes() (names []string) {
	for _, scope := range allScopes {
		names = append(names, string(scope))
	}
	return names
}

// HasScope reports whether the principal's token has scope.
func (p *Principal) HasScope(scope Scope) bool { return slices.Contains(p.Scopes, string(scope)) }

func validateScopes(kind Kind, scopes []string) error {
	for _, scope := range scopes {
		if !slices.Contains(allScopes, Scope(scope)) {
			return fmt.Errorf("scope is %q, expected one of %q", scope, allScopes)
		}
		if kind == KindAgent && (Scope(scope) == ScopeApprove || Scope(scope) == ScopeOverride) {
			return fmt.Errorf("an agent cannot have the scope %q", scope)
		}
	}
	return nil
}

// resolveScopes returns the scopes to store for a token, in a fixed order.
func resolveScopes(kind Kind, requested []string) []Scope {
	switch {
	case len(requested) > 0:
		return slices.DeleteFunc(slices.Clone(allScopes), func(scope Scope) bool {
			return scope != ScopeRead && !slices.Contains(requested, string(scope))
		})
	case kind == KindAgent:
		return defaultAgentScopes
	}
	return defaultPersonScopes
}
