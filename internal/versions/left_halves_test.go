package versions

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// restoresOf returns what restoring each change alone makes of a text.
func restoresOf(version, present delta.Delta) (texts []string) {
	for _, c := range Compare(version, present, Orders{}) {
		back := must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{c.ID}}))
		texts = append(texts, delta.Compose(present, back.Patch).Text())
	}
	return texts
}

func TestRestoringASplitBesideARewordedLineDoublesNoWords(t *testing.T) {
	version := sketch("¶第一章¶老狗在火边睡觉。没有人叫醒它。¶“是的，”她说。¶“不，”他说。“今天不行。”¶一只狐狸跑过谷仓，母鸡四散。下雨了。¶她笑了。他没有。¶完。")
	present := sketch("¶第一章¶老狗在火边睡觉。没有人叫醒它。¶“是的，”¶她说。¶悄悄行。”¶一只狐狸跑过谷仓，母鸡四散。下雨了。¶她笑了。他没有。¶完。")
	for _, got := range restoresOf(version, present) {
		if strings.Count(got, "她说") != 1 {
			t.Errorf("the half is not there once: %q", got)
		}
	}
}

// Ann splits a line anywhere, or joins its halves, and Ben replaces the start or the end of a line beside it. No word here is unique.
func TestAnySplitOrJoinIsRestoredWholeBesideARewordedLine(t *testing.T) {
	t.Parallel()
	for space, book := range map[string]string{
		" ": "Yes, she said.¶No, he said. Not today.¶Yes, today, she said again.¶The dog slept. No one woke it.¶She woke the dog. He slept again.¶Not one did, did it?",
		"":  "是 的， 她 说。¶不， 他 说。 今 天 不 行。¶是 的， 今 天， 她 又 说。¶老 狗 睡 了。 没 人 叫 它。¶她 叫 老 狗。 他 又 睡 了。¶没 人 行， 它 呢？",
	} {
		var lines [][]string
		for line := range strings.SplitSeq(book, "¶") {
			lines = append(lines, strings.Fields(line))
		}
		typed := map[string][]string{" ": {"Very", "quietly"}, "": {"悄", "声"}}[space]
		written := func(lines [][]string) (s string) {
			for _, words := range lines {
				s += "\n" + strings.Join(words, space)
			}
			return s
		}
		letters := strings.NewReplacer("\n", "", " ", "").Replace
		for hers, line := range lines {
			for _, his := range []int{hers - 1, hers + 1} {
				if his < 0 || his == len(lines) {
					continue
				}
				for _, reworded := range rewordings(lines[his], typed) {
					bens := slices.Replace(slices.Clone(lines), his, his+1, reworded)
					right := []string{letters(written(lines)), letters(written(bens))}
					if slices.Equal(reworded, typed) { // Nothing ties his line to the old one, so each is a change of its own.
						right = append(right, letters(written(slices.Insert(slices.Clone(lines), his+1, typed))),
							letters(written(slices.Delete(slices.Clone(lines), his, his+1))))
					}
					for at := 1; at < len(line); at++ {
						split := func(all [][]string) [][]string {
							return slices.Replace(slices.Clone(all), hers, hers+1, line[:at], line[at:])
						}
						for _, texts := range [][2]string{{written(lines), written(split(bens))}, {written(split(lines)), written(bens)}} {
							for _, got := range restoresOf(sketch(texts[0]), sketch(texts[1])) {
								if !slices.Contains(right, letters(got)) {
									t.Errorf("a change from %q\nto %q\nis restored as %q", texts[0], texts[1], got)
								}
							}
						}
					}
				}
			}
		}
	}
}

// rewordings returns a line with each of its starts and ends replaced.
func rewordings(line, typed []string) (all [][]string) {
	for n := range len(line) + 1 {
		all = append(all, slices.Concat(typed, line[n:]), slices.Concat(line[:n], typed))
	}
	return all
}
