package api_test

import (
	"testing"

	"github.com/stetsync/stet/client"
)

func TestADeletedThreadsMarkDoesNotComeBack(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "The red fox.")
	s.Do(201, s.Admin, "POST", novelThreads, `{"id":"t","at":5,"quote":"red fox","text":"Why?"}`)
	novel := s.Synced(s.Laptop(client.Options{}), "novel")
	check(t, novel.Delete(8, 4), novel.WaitSaved(s.Ctx))
	s.Do(204, s.Admin, "DELETE", novelThreads+"/t", "")
	_, err := novel.Undo()
	check(t, err, novel.WaitSynced(s.Ctx))
	if novel.Text() != "\nThe red fox." || len(novel.Marks()) > 0 {
		t.Errorf("the text is %v", novel.Delta())
	}
}
