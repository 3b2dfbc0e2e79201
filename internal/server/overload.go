package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/stetsync/stet/internal/overload"
)

// registerOverload adds the metrics that say when the server holds work back or turns it away, and why.
func (m *metrics) registerOverload() {
	s, with := m.server, promauto.With(m.registry)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stet_delay_seconds", Help: "How long work has lately waited for a core. Over 0.1, fewer new connections are taken.",
	}, func() float64 { return s.Meter.Delay(s.Env.Now()).Seconds() })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stet_waiting_connections", Help: "New connections that wait until the server has time for them.",
	}, func() float64 { return float64(s.Door.Waiting()) })
	waited := with.NewCounterVec(prometheus.CounterOpts{
		Name: "stet_held_connections_total", Help: "New connections that were not taken at once, by what became of them.",
	}, []string{"outcome"})
	for _, outcome := range []overload.Outcome{overload.Admitted, overload.Left, overload.Expired, overload.Crowded} {
		waited.WithLabelValues(string(outcome))
	}
	m.socket.Waited = func(outcome overload.Outcome) { waited.WithLabelValues(string(outcome)).Inc() }
	m.socket.Flooded = waited.WithLabelValues("flooded")
}
