//go:build js && wasm

package main

import (
	"encoding/base64"
	"syscall/js"

	"github.com/stetsync/stet/internal/replica"
)

// serveProofs takes the place of an engine for web/src/worker/proofs.ts.
func serveProofs(started js.Value) {
	started.Invoke(js.FuncOf(func(_ js.Value, a []js.Value) any {
		proof, ok := replica.ProofOf(a[0].String(), writesOf(a[1]))
		if !ok {
			return ""
		}
		return base64.StdEncoding.EncodeToString(proof.Encode())
	}))
	select {}
}
