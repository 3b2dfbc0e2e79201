//go:build !unix

package main

import "os"

// standIn does nothing where a new file takes its permissions from its folder.
func standIn(*os.File, os.FileInfo) error { return nil }
