// Package library holds the tests that use the public library through whole networks.
package library
