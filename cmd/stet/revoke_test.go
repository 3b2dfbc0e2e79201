package main

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
)

func TestRevokingASubjectReachesAMinuteAheadUnlessItIsExact(t *testing.T) {
	d := newDesk(t)
	before := time.Now().Truncate(time.Second)
	d.expect("revoke --subject ann", "ann")
	d.expect("revoke --subject ben --exact", "ben")
	all := apitest.JSON[api.Revocations](d.Do(200, d.Admin, "GET", "revocations", "")).All
	if len(all) != 2 || all[0].Time.Before(before.Add(time.Minute)) || all[1].Time.After(time.Now()) {
		t.Errorf("at %v, the revocations are %v", before, all)
	}
}
