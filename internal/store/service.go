package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"time"

	"github.com/stetsync/stet/internal/tcp"
)

// Clients and peers call a node by net/rpc over TLS, with one kind of request and of reply. Those two are aliases
// because net/rpc refuses named types that are not exported.

type op uint8

const (
	opStatus op = iota
	opAppend
	opLast
	opRead
	opTrim
	opList
	opAnnounce
	opHear
	opSurvey
	opHold
	opPeek
)

type request = struct {
	Op      op
	Log     Log
	Pos     Pos            // opRead: from its Number; opTrim: the end
	Keep    uint64         // opTrim
	Message []byte         // opAppend
	News    []announcement // opAnnounce
	Cursor  cursor         // opHear
	Topics  []string       // opHear
	Eager   bool           // opHear: the last poll had news
	Surveys map[int]survey // opHold
}

type reply = struct {
	Error   failure
	Leader  int // the node to ask next time, or -1
	Records []stored
	Head    []byte
	Seq     uint64
	Names   []string
	News    []announcement
	Cursor  cursor
	Index   int // of the node that answers
	Status  status
	Survey  survey
}

// A stored is a record as the stream holds it, so that the client checks what the disk gave.
type stored struct {
	Seq     uint64
	Message []byte
}

// A failure is an error on its way to a caller. Any but a conflict is worth trying on another node.
type failure struct {
	Conflict, Damaged bool
	Text              string
}

func (f failure) err() error {
	switch {
	case f.Conflict:
		return ErrConflict
	case f.Damaged:
		return fmt.Errorf("%w (%s)", ErrDamaged, f.Text)
	case f.Text != "":
		return errors.New(f.Text)
	}
	return nil
}

// service is what net/rpc calls.
type service struct{ node *Node }

func (s service) Do(req *request, rep *reply) error {
	s.node.handle(s.node.ctx, req, rep)
	return nil
}

func (n *Node) accept(l net.Listener) {
	context.AfterFunc(n.ctx, func() { l.Close() })
	server := rpc.NewServer()
	server.RegisterName("Store", service{n})
	for n.ctx.Err() == nil {
		conn, err := l.Accept()
		if err != nil {
			sleep(n.ctx, beat)
			continue
		}
		n.workers.Go(func() {
			defer conn.Close()
			tcp.Hurry(conn)
			defer context.AfterFunc(n.ctx, func() { conn.SetDeadline(time.Now()) })()
			ctx, cancel := context.WithTimeout(n.ctx, 10*time.Second)
			defer cancel()
			if conn.(interface{ HandshakeContext(context.Context) error }).HandshakeContext(ctx) == nil {
				server.ServeConn(&gatherConn{Conn: conn})
			}
		})
	}
}

func (n *Node) handle(ctx context.Context, req *request, rep *reply) {
	var err error
	rep.Index = n.cfg.Index
	switch req.Op {
	case opStatus:
		rep.Status = *n.status.Load()
	case opAnnounce:
		n.board.post(req.News)
	case opHear:
		rep.News, rep.Cursor = n.board.wait(ctx, req)
	case opHold:
		if err = n.hold(req.Surveys); err != nil {
			break
		}
		fallthrough
	case opSurvey:
		rep.Status = *n.status.Load()
		rep.Survey, err = n.answerSurvey()
	default:
		if err = req.Log.Check(); err == nil {
			err = n.handleLog(ctx, req, rep)
			rep.Leader = n.reigns[req.Log.Kind].Load().leader
		}
	}
	if err != nil {
		rep.Error = failure{err == ErrConflict, errors.Is(err, ErrDamaged), err.Error()}
	}
}

func (n *Node) handleLog(ctx context.Context, req *request, rep *reply) (err error) {
	var r *replica
	e := n.engine.Load()
	if e != nil && e.ctx.Err() == nil && (n.damage.Load() == nil || !n.replicated()) {
		r = e.replicas[req.Log.Kind].Load()
	}
	if r == nil || !r.sound.Load() || !r.current.Load() && n.reigns[r.kind].Load().leader != n.cfg.Index {
		if err = n.Health(); err == nil {
			err = errNotReady
		}
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	switch req.Op {
	case opAppend:
		rep.Seq, err = r.append(ctx, req.Message)
	case opLast, opRead:
		rep.Records, err = r.read(ctx, req.Log.Name, req.Pos.Number, req.Op == opLast)
	case opPeek:
		rep.Head, err = r.peek(ctx, req.Log.Name)
	case opTrim:
		err = r.trim(ctx, req.Log.Name, req.Keep, req.Pos)
	case opList:
		rep.Names, err = r.list(ctx)
	default:
		err = fmt.Errorf("unknown request %d", req.Op)
	}
	return err
}
