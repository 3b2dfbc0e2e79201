package api

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RequestIDHeader is on every answer. The server's log has the same id with each change, each failure and each slow call.
const RequestIDHeader = "Stet-Request-Id"

// slowCall is how long a call may take before it is logged for that.
const slowCall = 5 * time.Second

func newRequestID() string { return fmt.Sprintf("%016x", rand.Uint64()) }

func (a *API) registerMetrics() {
	with := promauto.With(a.server.Metrics())
	a.seconds = with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stet_api_seconds", Help: "How long calls of the HTTP API take, by route and by the first digit of their status.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	}, []string{"route", "status"})
	a.seconds.WithLabelValues(statusRoute, "2xx") // so that the metric is there before the first call
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stet_api_warm_bytes", Help: "About how much memory the texts take that are kept for small edits and sections.",
	}, func() float64 { return float64(a.warm.Bytes()) })
}

// observe counts a call that has been answered, with a refusal or else successfully.
func (a *API) observe(route route, r *request, began time.Time, refusal *Error) {
	status, took := http.StatusOK, time.Since(began)
	if refusal != nil {
		status = refusal.Status
	}
	a.seconds.WithLabelValues(route.pattern, strconv.Itoa(status/100)+"xx").Observe(took.Seconds())
	if took > slowCall {
		a.log.Info("slow api call", "method", r.Method, "route", route.pattern, "subject", r.claims.Subject, "took", took, "request", r.id())
	}
}

func (r *request) id() string { return r.w.Header().Get(RequestIDHeader) }
