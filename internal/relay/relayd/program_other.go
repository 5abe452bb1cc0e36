//go:build !linux

package relayd

func shrinkProgram() {}
