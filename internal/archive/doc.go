// Package archive keeps a copy of all that the store holds in a directory or a bucket, about a second behind, and reads it back
// for a restore. It mirrors the present: what the store discards soon leaves the archive too.
//
// Each partition's owner runs a shipper (shipper.go). It copies the partition's log, and every other log that belongs to one of
// the partition's manuscripts, in passes (pass.go). A pass uploads the new records in packs (pack.go), and then a manifest, whose
// index says which pack has which records (manifest.go). Only the highest manifest counts. In the background, packs that hold
// discarded records are emptied and deleted (tidy.go), as are any that have rotted (scrub.go).
//
//	generations/G                  G has begun; see generation.go
//	generations/G.whole            each of its partitions has had a manifest
//	G/3/manifests/…0017            partition 3 after its 17th pass
//	G/3/manifests/draft            how far a long pass has got
//	G/0/manifests/knock            a store that starts asks whether G is still being written; see challenge.go
//	G/0/manifests/answer           it is, though no manifest could say so
//	G/3/copies/…0017               that manifest again, in case it is lost
//	G/3/packs/…0017-HASH           records, or a chapter of the index
//
// The store knows where its archive is (destination.go) and can change that (move.go), and a pass counts only if it has gone there (readback.go).
//
// A restore reads the highest manifests, and puts each log together again (snapshot.go).
//
// journal/archive.md has the reasons, and README.md the bytes.
package archive
