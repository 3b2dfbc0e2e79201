package versions

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

func TestRestoringASplitBesideARewordedLineDoublesNoWords(t *testing.T) {
	knownbug.Open(t, "YK2", "the half is not there once")
	version := sketch("¶第一章¶老狗在火边睡觉。没有人叫醒它。¶“是的，”她说。¶“不，”他说。“今天不行。”¶一只狐狸跑过谷仓，母鸡四散。下雨了。¶她笑了。他没有。¶完。")
	present := sketch("¶第一章¶老狗在火边睡觉。没有人叫醒它。¶“是的，”¶她说。¶悄悄行。”¶一只狐狸跑过谷仓，母鸡四散。下雨了。¶她笑了。他没有。¶完。")
	for _, c := range Compare(version, present, Orders{}) {
		back := must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}}))
		if got := delta.Compose(present, back.Patch).Text(); strings.Count(got, "她说") != 1 {
			t.Errorf("the half is not there once: %q", got)
		}
	}
}
