// Package relational binds SQL statements and lowers them to operator trees.
package relational
