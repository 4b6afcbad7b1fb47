// Runs seeds of the agreement on generations. A single seed is traced.
#include <cstdio>
#include <cstdlib>

#include "simulation/generations/story.hpp"

int main(int count, char** words) {
  using namespace spikemux::simulation;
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
    const Detail detail = seeds == 1 ? Detail::events : Detail::none;
    Verdict verdict =
        is_large ? tell_large_story(std::stoul(words[2]), stacks) : tell_story(seed, stacks, detail);
    if (!is_large && !verdict.violation)
      verdict.violation = tell_story_of_replacement(seed, stacks, detail).violation;
    generations += verdict.generations_run;
    if (!verdict.violation) continue;
    ++failures;
    fmt::print("seed {}: {}\n", seed, *verdict.violation);
  }
  fmt::print("{} of {} seeds failed; {} new generations ran\n", failures, seeds, generations);
  std::fflush(stdout);
  std::_Exit(failures == 0 ? 0 : 1);  // What killed launchers had allocated is never freed.
}
