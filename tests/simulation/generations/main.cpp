// Runs seeds of the agreement on generations. A single seed is traced.
#include <cstdio>
#include <cstdlib>

#include "simulation/generations/story.hpp"

namespace {

using namespace spikemux::simulation;

Verdict tell_stories(std::uint64_t seed, StackPool& stacks, Detail detail) {
  Verdict all;
  for (MakeStory* make : {story_of_faults, story_of_replacement, story_of_evictions, story_of_giving_up}) {
    Timeline timeline(seed, stacks, detail);
    const Verdict verdict = make(timeline)->tell();
    all = {verdict.violation, all.generations_run + verdict.generations_run};
    if (all.violation) break;
  }
  return all;
}

Verdict tell_large_story(spikemux::Machine count, StackPool& stacks) {
  Timeline timeline(1, stacks, Detail::none);
  return large_story(timeline, count)->tell();
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) {
    fmt::print(stderr, "usage: generation_simulation FIRST_SEED SEEDS | large MACHINES\n");
    return 2;
  }
  const bool is_large = words[1] == std::string_view("large");
  const std::uint64_t first = is_large ? 1 : std::stoull(words[1]);
  const std::uint64_t seeds = is_large ? 1 : std::stoull(words[2]);
  StackPool stacks;
  std::uint64_t failures = 0;
  std::uint64_t generations = 0;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    const Verdict verdict = is_large ? tell_large_story(std::stoul(words[2]), stacks)
                                     : tell_stories(seed, stacks, seeds == 1 ? Detail::events : Detail::none);
    generations += verdict.generations_run;
    if (!verdict.violation) continue;
    ++failures;
    fmt::print("seed {}: {}\n", seed, *verdict.violation);
  }
  fmt::print("{} of {} seeds failed; {} new generations ran\n", failures, seeds, generations);
  std::fflush(stdout);
  std::_Exit(failures == 0 ? 0 : 1);  // What killed launchers had allocated is never freed.
}
