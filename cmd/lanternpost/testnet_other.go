//go:build !unix

package main

type unixCommands struct{}
