package server

import (
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/partition"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/transport"
)

// These names have moved. They stay until their callers have.

type (
	Catalog   = catalog.Catalog
	Copy      = catalog.Copy
	Note      = catalog.Note
	Recovery  = catalog.Recovery
	Restore   = catalog.Restore
	Watch     = catalog.Watch
	Witnesses = catalog.Witnesses
)

type (
	Op     = link.Op
	Report = link.Report
)

const (
	CheckEvery      = catalog.CheckEvery
	DefaultRecovery = catalog.DefaultRecovery
)

const (
	Stat             = link.Stat
	Create           = link.Create
	Cut              = link.Cut
	Retire           = link.Retire
	Erase            = link.Erase
	BackupBegin      = link.BackupBegin
	BackupEnd        = link.BackupEnd
	EndRecovery      = link.EndRecovery
	Discard          = link.Discard
	HoldCuts         = link.HoldCuts
	BackupKeep       = link.BackupKeep
	MayHaveSeenMarks = link.MayHaveSeenMarks
	Farewell         = link.Farewell
	RetireAbsent     = link.RetireAbsent
	StillHere        = link.StillHere
	LogRestore       = link.LogRestore
)

var (
	AwaitLayout    = catalog.AwaitLayout
	BackupsLog     = catalog.BackupsLog
	BeginRestore   = catalog.BeginRestore
	ChangeRecovery = catalog.ChangeRecovery
	CheckLayout    = catalog.CheckLayout
	CheckUsed      = catalog.CheckUsed
	DecodeRecovery = catalog.DecodeRecovery
	EachNote       = catalog.EachNote
	ErrDamagedFile = catalog.ErrDamagedFile
	ErrErased      = catalog.ErrErased
	ErrIncomplete  = catalog.ErrIncomplete
	ErrNotEmpty    = catalog.ErrNotEmpty
	ErrWentBack    = catalog.ErrWentBack
	IsPortable     = catalog.IsPortable
	NewWitnesses   = catalog.NewWitnesses
	PartitionOf    = catalog.PartitionOf
	ReadFile       = catalog.ReadFile
	ReadOwnIDs     = catalog.ReadOwnIDs
	ReadRecovery   = catalog.ReadRecovery
	ReadWitnesses  = catalog.ReadWitnesses
	RecoveryLog    = catalog.RecoveryLog
	ReportLoss     = catalog.ReportLoss
)

var (
	OpenCatalog   = catalog.Open
	OpenCatalogOf = catalog.OpenOf
)

type (
	Conn    = transport.Conn
	Handler = transport.Handler
	Outbox  = partition.Outbox
	Stuck   = partition.Stuck
	Wait    = partition.Wait
)

var ErrTooHeavy = compactor.ErrTooHeavy
var (
	Listener    = socket.Listener
	ConnContext = socket.ConnContext
)
