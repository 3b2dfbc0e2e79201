package importer

import (
	"context"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
)

// An Export is a manuscript on its way to a file.
type Export struct {
	*document.Document
	ETag string

	reading versions.Reading
	order   versions.Order
	ledger  *manuscriptlog.Ledger
	file    versions.File
}

// Export reads a manuscript, with every edit that has been saved.
func (im *Importer) Export(ctx context.Context, r *Request, format *convert.Format) (*Export, error) {
	v, err := im.follow(ctx, r)
	if err != nil {
		return nil, err
	}
	l := v.Ledger()
	reading, err := conversion.Read(v.Doc(), conversion.ToRender)
	if err != nil {
		return nil, err
	}
	e := &Export{Document: conversion.FileOf(reading, format), ETag: reading.Text.Digest(), reading: reading, order: v.Doc().StoredOrder(), ledger: l}
	e.file = versions.File{Digest: e.ETag, Imports: l.Imports}
	if bare := stamp(e.ETag); len(bare.receipts(l)) > 0 || l.Forgotten() > 0 || l.HasUnknownImport() || l.HasImportOfRelease1() {
		e.ETag = string(bare.afresh(e.ETag, l))
	}
	if format == convert.Plain {
		e.ETag = "text-" + e.file.Digest // which no import takes for a version
	}
	return e, nil
}

// Revision is that of the text.
func (e *Export) Revision() uint64 { return e.ledger.Revision() }

// FollowsFromTag reports whether all exports with this ETag give the same file. A reply to a comment changes no tag, and
// neither does an image that arrives late.
func (e *Export) FollowsFromTag(format *convert.Format) bool {
	return !format.HoldsThreads && len(e.reading.Long) == 0 && (!format.HoldsImages || len(blocks.Images(e.Text)) == 0)
}

// Stamp has a file say where it started. Call Keep once it has been rendered. The same state of a manuscript gets the same stamp,
// so that exporting it again gives the same file, and stores nothing more.
func (im *Importer) Stamp(ctx context.Context, r *Request, e *Export, format *convert.Format) error {
	// A Word file says itself which comments it has seen. One that has no record counts as having seen none.
	if !format.HoldsThreads && len(document.CommentsIn(e.reading.Text)) > 0 && r.Slot.ThreadsTooHeavy == nil {
		threads, err := im.ReadThreads(ctx, r)
		if err != nil {
			return err
		}
		e.file.Comments = document.ExportedCommentsOf(r.Name, document.Anchored(threads, e.reading.Text)).Encode()
	}
	e.file.ID = exportID(r.Name, e.file)
	e.Version = string(stampOf(e.file))
	return nil
}

func exportID(name string, f versions.File) uint64 {
	return hashOf(name, f.Digest, f.Imports, f.Comments)
}

// Keep stores what an import of the file will need. It adds to the file's Lost if it cannot.
func (im *Importer) Keep(ctx context.Context, r *Request, e *Export) error {
	var file []versions.File
	if e.file.Comments != "" {
		file = append(file, e.file)
	}
	return im.keepBase(ctx, r, e.reading.Text, r.source(e.ledger, e.order), &e.Lost, file...)
}
